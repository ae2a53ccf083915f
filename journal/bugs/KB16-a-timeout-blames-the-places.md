# KB16. `backup --timeout` blames places when the store has stalled

**How it showed.** The message listed every place that had not been copied yet.

**Found by** an independent tester (a model).

**Cause.** The command did not know what its copies were waiting for.

**Fix.** If a call to the store is under way when time runs out, the message names the store, and only those places that do not serve. The night's part of KB16 is in [UR5](UR5-the-night-writes-into-a-real-cluster.md).

**Test.** `buckets::a_slow_line_makes_nothing_begin_again_and_is_named_if_time_runs_out`.

**Cost.** None.
