# H8e. One owner's steps with many rows, or its large scans from another place, stopped other owners for as long as they went on.

**How it showed.** Twelve agents each wrote 300,000 rows a step, on nodes with two cores. Another owner finished nothing for 61 s, until they were cancelled.
A hundred agents that kept scanning 45 MB from another place paused it for 14 s, and after a `cancel` it took 52 s until the batch could be forgotten.

Who found it was not recorded.

**Cause.** Steps were shared out, but the time to apply their records was not. One thread applies the records of all a node's places, and it always had another large one to do.
A place ran four long scans at once and stored every answer, even for a launch that was cancelled.

**Fix.** An owner that has caused a heavy record starts no long step and no long scan at that place until it is committed, and then for six times whatever the commit took beyond 0.3 s (`place/src/leader/rest.rs`). Its remote scans run one at a time.
A cancelled launch's long scan is not run. The scans then paused the other owner for 4 s, and `forget` took 1 s. The rows paused it for 9 s. Each figure is from one run on an overloaded machine.

Steps that were already running were still recorded as they ended, up to four at each place. Now a heavy step that ends during a rest is discarded, once, and its owner's long steps run one at a time until it is recorded.
In runs side by side on an overloaded machine, that cut the pause from 21 s to 6 s with 48 such agents. It cut it from 11 s to 5 s with 600 agents that each sent 90,000 messages a step, which are heavy records too.

**Still open.** Each place rests an owner by itself, so one heavy record at each of a node's places can still come in a burst. And one record is applied all at once, however many rows it has.

**Tests.** `an_owner_rests_after_a_heavy_step_for_longer_than_its_commit_took` and `an_owners_long_remote_scans_run_one_at_a_time_and_not_at_all_once_cancelled`, in `crates/place/tests/transcripts/sharing.rs`.
So is `an_owners_heavy_steps_that_end_together_are_recorded_one_at_a_time`. `an_owners_heavy_steps_at_two_places_of_a_node_are_recorded_one_at_a_time` is expected to fail.

**Cost.** An owner's heavy steps and large remote scans go several times more slowly while their commits take seconds, even if nobody else is waiting. On that machine its valid jobs with many rows took 1.6 to 1.9 times as long. A heavy step may run twice. The operator's are not limited.
