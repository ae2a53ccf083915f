# P2b. A launch that had ended lost its arguments with its registrar

**How it showed.** A registrar was lost, and later every replica of the home. The `PlaceLost` reports of the launches that had ended had no arguments (`known:arguments-after-two-losses-in-turn`).

Who found it was not recorded.

**Cause.** A home dropped the arguments when a launch ended, so it could restore only the launch's name to the registrar's stand-in.

**Fix.** When a launch ends, its home keeps a copy of the claim, in the same way as a witness does.

**Test.** `the_arguments_of_a_launch_that_has_ended_outlast_its_registrar`, in `transcripts/launches.rs`.

**Cost.** A home keeps each launch's arguments and about 70 bytes more until the batch is forgotten. They count towards its memory, and towards what it must hand over when it retires.
This is why a night of 500,000 agents in one batch [takes 1.3 times as long](../decisions/111-checking-the-promises.md#what-the-fixes-cost-the-night).
