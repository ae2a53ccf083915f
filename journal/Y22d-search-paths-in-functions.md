# Y22d. An import stopped after a function had added a harmless directory to `sys.path`

**How it showed.** `main` called `sys.path.insert(0, "lib")` and then imported a module that `lib` does not have. It was `Unsupported`, and had worked before the fix of Y22.

**The cause.** Only the build can look into a directory, and it had been asked only about those that a top level adds.

**The fix.** The build also looks for the program's modules in the directories that are spelled out in a function or class that uses `sys.path`, or in a global that this reads.

**The test.** Two rows of `a_question_about_the_host_gets_the_true_answer_or_none`.

**What it cost.** Such a program ships up to 1,000 answers, and from Python it is built once more.

**What is left.** A directory whose name the agent computes in any other way is still `Unsupported` (`computed-search-path`). Ignoring it would bring Y22 back.
