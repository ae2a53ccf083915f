# EL1. One owner's wide steps delayed another's, even once they were killed.

A step that reads the time over 64 times, and must run again, [waits for its turn](../decisions/1165-wide-steps-take-turns.md). A thousand steps with a million readings each took all the turns of the next 23 minutes.

**Found by** an independent tester (a model), who read the code.

**Cause.** Turns were given out at once, in one line for all owners, and none was ever given back.

**Fix.** `leader/reruns.rs` gives out turns only 250 ms in advance, to each tenant in turn, and passes over steps that no longer wait.

**Test.** `a_crowd_of_wide_steps_hardly_delays_another_owners_and_not_at_all_once_it_is_killed` in `transcripts/readings.rs`.

**Cost.** One look at an empty queue in each turn of a leader.
