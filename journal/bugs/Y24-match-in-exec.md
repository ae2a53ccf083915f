# Y24. A `match` that binds a name, in text given to `exec`, panicked the compiler

**How it showed.** `waypoint run` exited 101 in `generate/pattern.rs`.

An independent review of the language reported this bug before the round of fixes.

**The cause.** A capture waits in a hidden slot. The two parameters of evaluated text replaced the top level's list of slots, and so dropped those.

**The fix.** The parameters now go in front of the list. They are named after keywords, so that a capture called `globals` cannot take their slots.

**The test.** `tests/language/match/in_exec.py`.

**What it cost.** Nothing.
