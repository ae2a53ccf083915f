# UR5. The README's benchmark writes made-up stock into a real cluster

**How it showed.** With `WAYPOINT_CLUSTER` set, `waypoint night` added 1,000 rows to each depot's `inventory`. With `--crash-every` it would have killed that cluster's nodes. Beside another batch, it refused to begin or reported a violation (KB16).

**Found by** an independent tester (a model).

**Cause.** The option `--cluster` falls back on the variable, the night used the examples' tables, and a place counts its agents without regard to their batches.

**Fix.** Only the option names a cluster for the night. Its tables begin with `waypoint_night`. It refuses to begin only beside another night's agents. If other batches ran while it waited for the depots to empty, it counts only the agents that `stuck` shows to be its own.

**Test.** `night::a_night_meets_a_cluster_only_by_its_option_and_leaves_its_rows_and_agents_alone`, and `tables::tests`. The tests of nights on a named cluster now give `--cluster`.

**Cost.** Scripts that relied on the variable need the option. An owner's night needs the operator to have made the table. Beside other agents the night waits 10 s at each end, and its check for agents left behind sees only the examples that `stuck` gives.
