# TF2. An agent of ca691e6b could not take new code inside `items()` or `travel`

**How it showed.** `retry --code` refused it, naming a line of `waypoint.py`.

An independent tester (a model) found it, before any release had it.

**The cause.** The library's frames are translated like the program's. `Table.items` was no longer a generator, and `_keep_trying` read a new variable.

**The fix.** `_keep_trying` is as it was, and its caller has the new variable. `Table` keeps the old generator before the new `items`, since routines that share a name are paired by their code.

**The tests.** `crates/cli/tests/cluster/rolling/from_its_library.rs`.

**What it cost.** A generator that nothing calls. A loop that had been made goes on reading as ca691e6b did.
