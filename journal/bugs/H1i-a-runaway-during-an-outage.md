# H1i. During an outage, a runaway launch holds up its owner's other launches

**How it showed.** A review of [H1g's fix](H1g-an-outage-failed-agents.md), which caused it, found it. On hosts of 1 GB, one agent was bound for a dead place, and another launch of its owner spawned without end. The owner's other launches at that place waited. The larger ones went on only after the runaway was forgotten.

**The cause.** No launch is stopped for memory while its owner waits for a silent place.

**What was tried.** We excused only the launches that have an agent or a letter on offer to the silent place. In a transcript, the runaway was then stopped during the outage. But two correct programs failed with `BudgetExceeded` again:

- One of H1g's own tests failed, in which a launch sends messages to a receiver at that place. The letter that wakes an agent names its owner, but not its launch. One more field could cure that.
- A launch gathered parcels until it heard from a child that was asleep at that place. Nothing of it was on offer, so its home could not tell it from a runaway. Today it is excused if any other launch of its owner
  is bound for that place, as is likely when one owner runs a night's work. `a_launch_that_waits_for_a_silent_place_without_an_offer_is_not_stopped`, in `crates/place/tests/transcripts/room.rs`, shows this.

**Why it is not fixed.** A home does not know where its running agents are, so to excuse fewer launches is to fail more correct ones, as in H1h. We kept H1g's fix, because the old bug failed correct programs, and this one needs a runaway.

**The test** is the case `runaway:runaway_during_an_outage`, which is expected to fail.

**Since then.** A runaway now waits within its share, which leaves its owner room: see [145](../decisions/145-senders-wait.md).
