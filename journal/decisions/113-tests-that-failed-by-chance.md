# 113. Tests that failed by chance

CI failed once on code that had passed it. So we ran the tests that use real processes many times over, mostly on a machine with three to ten times more work than cores.

| test | how often | cause | what changed |
|---|---|---|---|
| `launches_that_the_replicas_of_a_lost_place_acknowledge_get_outcomes_later` | 12 of 80 | The test was wrong. A node still held requests for a registrar that was down. Those launches had never been acknowledged or claimed, and were rightly `Refused` when it returned. | It works out which of the two outcomes each launch must get. It then passed 100 of 100 runs. |
| `writes_apply_once_while_their_node_freezes_and_dies` | 1 of about 70 | [K2c](../bugs/K2c-a-death-during-an-exclusion.md). The second node was killed within 0.3 s of the first one's waking, before that had been readmitted. No protocol can bear that and K2 as well. | The kill waits until the cluster is healthy. The writers now go on until 500 writes after it, so each fault always meets writes, and a hang fails the test. K2c keeps its own failing tests. |
| `disks:failed-sync-then-reboot` | once | Its set-up measured a pool's free space and then allocated exactly that, while a node could take a block. | It writes until the pool is full. |
| `every_promise_is_kept_while_an_operator_changes_the_cluster` | 2 of about 100, and once in CI | [C22](../bugs/C22-a-refusal-that-nobody-was-told-of.md). A launcher and its script waited for each other after a refusal. | The launcher tells of the refusal, and the script goes on. It then passed over 200 runs, four of which met a refusal. |
| Seed 7501038 of the simulator | once in 600 seeds | See [K8g](../bugs/K8g-wiped-before-salvage.md). | |

**What we left.** Under a load average of 240 to 380 on 32 cores, the harness broke `DoubtResolves` (10.6 to 21 s, where 10 s are allowed), and two tests ran into their time limits while they were still making progress:
`a_night_of_talkers_round_a_hub_is_right_while_nodes_are_frozen` and `a_step_that_hangs_its_nodes_own_thread_fails_only_its_agent`. At that load the night took 78 to 116 s before this round's fixes,
and 80 to 114 s after them, on the same eight seeds. We take all of these for lack of CPU, and changed no limit.

## A second search

After CI had failed by chance again, we read the tests that were new since the first search, and repeated them under a load average of 80 to 320 on 32 cores.
The new cases ran 12 to 50 times each, the changed tests of real clusters 20 times, most older cases one to three times, and the Python tests three times.

| test | how often | cause | what changed |
|---|---|---|---|
| `clients:lease-outlasts-an-outage-of-all-its-places` | 0 of 12 as it was, and 4 of 4 when its launcher could reach only n2. We reckon up to 2 in 100 on a quiet machine. | The test was wrong. It assumes that the node which the launcher writes through stays up, but a launcher chooses a node at random for each write. If all five or so stored writes go through the two nodes that are killed, the case meets the open bug [K3q](../bugs/K3q-a-lease-with-one-copy.md). | The launcher can reach only n0. Without the fix of [K3y](../bugs/K3y-a-lost-renewal-ended-the-repeats.md), the case fails 3 of 3 times. |
| `clients:python-slow-top-level` | It took 29 and 40 s of its 80 s in CI, and ran out of them under load. | The Python client had one node build a program, and then sent the launches to a node chosen afresh, which had to build it again. | Launches go first to the node that has built the program, so the case takes about 20 s. The test is `test_launches_go_first_to_the_node_that_has_built_their_program`. |

**What we left.** Three cases that need much CPU ran out of time while about 35 tests shared eight cores with other work: `places:large-step-commits` and `places:failover-to-a-smaller-node` once each,
and `clients:python-slow-top-level` once more after its fix. We take these for lack of CPU too, and changed no limit.
