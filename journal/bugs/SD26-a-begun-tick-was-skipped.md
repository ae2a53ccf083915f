# SD26. A tick that had begun was skipped after a loss, and its readers hung

**How it showed.** The keeper was lost just after a tick's start. The stand-in missed that tick for its age, and nobody read its plan.

An independent tester (a model) found it.

**The cause.** The driver acted before any copy knew of the tick.

**The fix.** Every decision is stored at a second place before the driver acts on it.

**The tests.** The model in `crates/model/src/schedule/` fails without the rule. Its flaw is `NoCopy`.

**What it cost.** About three more round trips for each tick.
