# Y22d. An import stopped after a function had added a harmless directory to `sys.path`

**How it showed.** `main` called `sys.path.insert(0, "lib")` and then imported a module that `lib` does not have. It was `Unsupported`, and had worked before the fix of Y22.

Who found it was not recorded.

**The cause.** Only the build can look into a directory, and it had been asked only about those that a top level adds.

**The fix.** The build also looks for the program's modules in the directories that are spelled out in a function or class that uses `sys.path`, or in a global that this reads.

**The test.** Two rows of `a_question_about_the_host_gets_the_true_answer_or_none`.

**What it cost.** Such a program ships up to 1,000 answers, and from Python it is built once more.

**The second fix.** Such a build also lists the directories beside the main file whose names have no dot, and looks into those. So a computed path is harmless if it is one of them that lacks the module, or if its first part does not exist.
The program's hash then depends on those names. The tests are five more rows, and the case `computed-search-path`.

**What is left.** Any other computed path is still `Unsupported` (`computed-absolute-search-path`). It could be anywhere on the launcher's machine, and ignoring it would bring Y22 back.
