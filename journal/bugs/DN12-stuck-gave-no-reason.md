# DN12. `stuck` did not say why a call at another place waited

**How it showed.** It showed neither the status nor the last error for a call through `resource(name, at=place)`.

An independent tester (a model) found it.

**The cause.** Only the place of the waiting agent was asked.

**The fix.** The server asks the resource's place.

**The tests.** `stuck_says_why_a_call_at_another_place_waits`, in `crates/cli/tests/cluster/deadlines.rs`.

**What it cost.** One more question for each such group.
