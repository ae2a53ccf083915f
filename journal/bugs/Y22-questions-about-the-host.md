# Y22. Questions about the host got a false answer

**How it showed.** `find_spec` found a package that was not installed. `sys.path.insert` was ignored. `os.environ` was empty in the program's own packages. `gettext` found no catalogue, and
hidden files and tests were absent from `importlib.resources`.

An independent review of the language reported this bug before the round of fixes.

**The cause.** Each stand-in gave a default where it did not know.

**The fix.** A program that mentions `find_spec` ships the list of what was installed. An import asks the build whether a directory that was added to `sys.path` has the module, and is `Unsupported` if it has,
or if the build was never asked. A module now records whether it is one of the program's own files, and for those `os.environ` is `Unsupported`. So are looking for a catalogue in a
directory and a language that the program names, and reading a resource that was left out.

**The test.** `a_question_about_the_host_gets_the_true_answer_or_none` in `crates/compiler/tests/build.rs`.

**What it cost.** A package of the program's own that reads a variable which is not set, or a package that asks for a language that it has no catalogue for, now stops. The format of modules changed.
