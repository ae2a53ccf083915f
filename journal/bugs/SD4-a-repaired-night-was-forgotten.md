# SD4. `--keep` forgot a repaired night as soon as it ended

**How it showed.** Launches that repaired a night were forgotten seconds after their end.

An independent tester (a model) found it.

**The cause.** The expiry was fixed when the tick was first seen to have ended.

**The fix.** Each look at an expiry counts the batch's launches, and begins the time again if another has ended. The last look is made while launches are held back. A first fix compared the homes' times of day, and left a launch room to join after the look.

**The tests.** `a_launch_that_joins_a_tick_s_batch_is_kept_for_as_long`, in `crates/cli/tests/cluster/schedules.rs`. The model in `crates/model/src/schedule/` fails without the rule.

**What it cost.** A recent batch is counted up to eight times during its `--keep`.
