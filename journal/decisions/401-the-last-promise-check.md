# 401. Checking every promise on the final code

## The problem

[The promise check](243-checking-the-new-promises.md) knew nothing of swapping, registries or replicas that follow the load. Its nodes were never distant, so it met no compression, chunk or abridged entry.
It was extended and run by a model that had written none of those parts. That model did write the three small fixes of [400](400-what-the-first-whole-ci-found.md), and the night's below.

## That it can fail

The judge catches all 94 falsified histories. Each of the 22 planted bugs in `hunts.py` has been caught on real processes, with at most three runs to a try. Five needed a second try.

| part | planted bug | caught in run |
|---|---|---|
| Swapping, registries, spreading | One each | 1, 1, 1 |
| Followers on standby, and other followers | An acknowledgement before the sync | **Never under random power cuts,** because the leader's disk survives those. Then 1 and 1, in the new profile `syncs`, which takes that disk too. |
| Backups | Each place cuts by itself | **Never in storms,** where the places hear within milliseconds. Then 2, in the new profile `uneven-backups`. |
| Sorted files under power cuts | A file is not synced | 1 |
| | The manifest is not synced | **Never with 25 s of faults,** and 3 with 50 s. The check is weak here. |
| Distant peers | An abridged entry is stored | 1. At first we had expected lost data of it, and it crashes nodes. |
| Tables and snapshots | A deleted row stays, the log is trimmed early, a table outgrows memory, a repeated page | 1, 1, 3, 3 |
| Parallel steps, unwinding, holds, retries, sends | One each | 1, 1, 1, 1, 1 |
| HTTP calls, PostgreSQL, the upgrade, roles | One each | 2, 1, 1, 1 |

## What it found on the way

| run | violation | cause |
|---|---|---|
| `nights`, 623166 | The second and third nights with money had about 300 violations each. | A bug in the night, and not in the runtime. Aisles' lengths depend on the seed, so an earlier night's rows were scanned too. A night now deletes them. |
| `nights`, 474668 | The check itself failed. | It read the night's inventory as its own. |
| `growing`, 264987 | A write's answer seemed stale. | The check left out a try that met the replacement of its token, although such a try may apply. The history cannot prove that, since the try is what it lacks. |
| `registries`, 954738 | A batch did not end while a region was cut off. | The new episode was wrong. All its agents had ended in 2 s, but `results` waits for every place. |
| `swapping`, 954737 | An agent was refused as full. | The new profile was wrong: that is how a lack of memory is meant to show. |

An independent reading agreed with the four corrections of the check, and named two gaps. The profile `swapping` cannot catch a false refusal. And nothing reads a night's rows again after the last kill of all nodes.

## The nine fault tests

None was restored beyond [241](241-restoring-the-fault-tests.md). The causes in [320](320-verdicts-that-depended-on-the-machine.md) remain: the strict tests of K2, K2c and R14d still fail as expected.

## The final code

The code of 7a5d5bab, built with the profile `quick`, ran each of the 42 profiles once: `tests/promises/run --minutes 0 --seconds 30`, with the new seeds 130302 to 130343.
Two runs at a time shared eight cores of a machine that also ran CI. That is 30 s of faults in a run, where the default is 75.

| launches | hops | HTTP requests | faults and changes | promises judged | lost data or wrong answers |
|--:|--:|--:|--:|--:|--:|
| 52,621 | 969,924 | 150,792 | 1,154 | 66 | 0 |

41 runs broke no promise. In `rollout`, seed 130322, the judge took two calls of `upgrade finalize` for early successes. No node was new at either, and both left the format at 13.
The judge now allows just that. With the correction, that seed and one other passed. The planted bugs were hunted on builds from before the last merges.
