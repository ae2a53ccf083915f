# C8d. Some programs still meant one thing under `waypoint launch`, and another under the Python client or CPython.

**How it showed.** We compared the three on 51 layouts of files. From Python, a data file whose name had a wide or no-break space was `FileNotFoundError`. The client also refused
programs that the command ran: a main file in Latin-1, a package with 17,000 files, 45 MB of them or a name that is not UTF-8 (none of them imported), and a top level that needed the launch's raised
budget. Both clients silently differed from CPython if the main file was a symbolic link, or a line of a `.pth` file ended with a space.

Who found it was not recorded.

**Cause.** The Python client listed only printable names, sent every guess however large, and could not send the main file as bytes. `/v1/sources` had no budget. Both clients took paths too literally.

**Fix.** The client lists every name that is UTF-8, bounds its guesses, and leaves any file that is not UTF-8 for the node to ask for. It sends the launch's limits with the source, and the node applies
them as the command does. Both clients follow a link, and strip the lines of `.pth` files. They also agree on a file named just `.pth`, and on lines that end with a bare carriage return (`a_path_file_is_read_as_the_python_client_reads_it`, in `cli/src/program.rs`).

**Test.** `test_odd_files_are_found_as_cpython_finds_them` and `test_a_raised_budget_is_the_top_levels_too` in `python/tests/test_client.py`, and
`test_it_leaves_most_of_a_huge_package_for_the_node_to_ask_for` in `python/tests/test_program.py`.

**Cost.** `POST /v1/sources` has one more field. A main file that is a link no longer finds modules beside the link. An owner's top level keeps the default budget when a node builds it, because a node
builds one program at a time. Such a program is refused with `BudgetExceeded`, and the owner can launch it with the command.
