# 113. Tests that failed by chance

CI failed once on code that had passed it. So we ran the tests that use real processes many times over, mostly on a machine with three to ten times more work than cores.

| test | how often | cause | what changed |
|---|---|---|---|
| `launches_that_the_replicas_of_a_lost_place_acknowledge_get_outcomes_later` | 12 of 80 | The test was wrong. A node still held requests for a registrar that was down. Those launches had never been acknowledged or claimed, and were rightly `Refused` when it returned. | It works out which of the two outcomes each launch must get. It then passed 100 of 100 runs. |
| `writes_apply_once_while_their_node_freezes_and_dies` | 1 of about 70 | [K2c](K2c-a-death-during-an-exclusion.md). The second node was killed within 0.3 s of the first one's waking, before that had been readmitted. No protocol can bear that and K2 as well. | The kill waits until the cluster is healthy. The writers now go on until 500 writes after it, so each fault always meets writes, and a hang fails the test. K2c keeps its own failing tests. |
| `disks:failed-sync-then-reboot` | once | Its set-up measured a pool's free space and then allocated exactly that, while a node could take a block. | It writes until the pool is full. |
| Seed 7501038 of the simulator | once in 600 seeds | See [K8g](K8g-wiped-before-salvage.md). | |

**What we left.** Under a load average of 240 to 380 on 32 cores, the harness broke `DoubtResolves` (10.6 to 21 s, where 10 s are allowed), and two tests ran into their time limits while they were still making progress:
`a_night_of_talkers_round_a_hub_is_right_while_nodes_are_frozen` and `a_step_that_hangs_its_nodes_own_thread_fails_only_its_agent`. At that load the night took 78 to 116 s before this round's fixes,
and 80 to 114 s after them, on the same eight seeds. We take all of these for lack of CPU, and changed no limit.
