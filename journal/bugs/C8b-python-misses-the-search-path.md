# C8b. From Python, a program that adds a directory to `sys.path` ran without the module that is there.

**How it showed.** A program added `../lib`, or an absolute path, to `sys.path`, and fell back on a default after `ImportError`. CPython found the module,
and `waypoint run` refused the import. Launched from Python, the program was `done` with the default. The Python client also refused a package that has a
file that is not UTF-8, although nothing imported that file and `waypoint run` ran the program.

Who found it was not recorded.

**Cause.** The node knew only the directories that the client had offered, and took any other for empty. The client failed on a file that it had only
guessed to be needed.

**Fix.** The node asks the client whether such a directory has the module. The client answers yes or no, and sends nothing from there. A guessed file that
cannot be read is left for the node to ask for.

**Test.** `test_a_module_in_a_directory_added_to_the_path_is_not_missed` and `test_a_file_that_is_never_imported_need_not_be_text` in
`python/tests/test_client.py`.

**Cost.** A program that adds to `sys.path` is built once more. `POST /v1/sources` and its answer each have one more field.
