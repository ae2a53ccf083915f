# Changing the cluster under faults

Outside testing of 6868646 found lost data and wrong answers where the [fault harness](21-fault-harness.md) had never gone: removing nodes,
and adding, retiring and losing places. The harness now does all of that under load and together with its other faults. It also sends SIGTERM,
and fills and hangs disks. It was extended independently of the fixes.

All figures are from a 32-core machine that others were using too, at load averages of 80 to 200.

## Cutting links while the map changes

Each node used to get its own `cluster.json`, with a proxy's address for each peer. Any new version of the map replaced those addresses, which
is why the harness never changed the cluster.

| option | |
|---|---|
| A network namespace for each node | Needs root for every partition, which `cargo test` had not needed. Not tried. |
| A setting in the product that overrides addresses | The harness would test a path that no user runs. Not tried. |
| One proxy for each node, listed in the map that all nodes share | Chosen. A node listens on its `host` and is dialled at its `peer_address`, so two loopback addresses are enough. |

That proxy must find out who dialled it. The first version searched `/proc/net/tcp`. The harness then used 70 to 140% of a core and up to
170 MB, apparently because nodes redial a broken link all the time and the searches piled up. Four of six runs had hops that stayed in doubt for 12 to 50 s
after a healing. With one `sock_diag` query for the exact socket it used 17 to 56% and 25 MB, and no later run against that binary had such a hop.
The machine's load varied too, so the proxy may not have been the only cause. The price is that the harness runs only on Linux.

## Filling and hanging disks

A small tmpfs can be filled, but not frozen, so each node gets an ext4 loop file system. `fallocate` fills one without writing to the
real disk. A shell that waits on a pipe thaws and unmounts them all, however the harness ends. That was checked by sending the harness SIGKILL
while a disk was frozen: 5 s later no mount, loop device, process or file was left. Run as `nobody`, the harness said that it could not mount, and went on.

At first the images of removed nodes were kept until the end, and one run held 866 MB. They are now deleted at once.

## What the checker may excuse

A checker that excuses every failure after a loss would pass a loss that harms unrelated launches. So the load has two parts. The old
load never goes near a place that may be retired or lost, and all of its checks still apply. The new *trips* go everywhere. Half of them name all
their stops in advance, so the checker knows whether they can have met a lost place. The other half go to places that `places()` has just listed.

A forgotten batch has no outcomes, and so a second run of it would leave no trace in `results`. Each trip therefore first counts itself
in a table at a place that stays, and that table is dumped at the end.

The scripts and the operator run the binary, and not the Rust client. Exit statuses are part of the promises, and a new process
starts from the map in its directory, which may be stale.

## Finding the defects of 6868646

The defects were: (1) two removals without `--force` destroy places, (2) a retiring place does not hand over forgotten and cancelled names,
and (3) a node with a stale map gives final answers.

The first version dealt commands and faults from two decks, and aimed half of the faults at the replicas of one place. **In six runs of 120 s
it found neither 1 nor 2.** One run hung in `results --wait` after a `cancel` during a `place add`, which looks like 3. The guess that a few dozen removals
among random faults would be enough was wrong. Two removals must meet a fault of both nodes, and that was rare. Four general changes followed:

- Half of the episodes with a command also kill, pause or cut off several replicas of the place in focus.
- The operator adds nodes when the cluster is two short, so that two can be removed again.
- The oldest batches are launched once more at the end, because they have been through the most changes.
- The faults of an episode with commands more often last longer than a command's timeouts.

Then, with `--nodes 6 --seconds 120 --except lose-place,mistype`, each of six seeds found at least one defect. A time is that of the first
failing command that the report shows.

| seed | defect 1 (`Changes`) | defect 2 (`ClosedBatches`) | defect 3 (`KnownPlaces`, `Dumps`) | whole run |
|---|---|---|---|---|
| 1 | | 124 s | 80 s | 134 s |
| 2 | | 80 s | 36 s | 133 s |
| 3 | 52 s | | | 160 s |
| 4 | | 173 s | | 183 s |
| 5 | | 118 s | | 143 s |
| 6 | 19 s | | | 116 s |

So three runs, or about seven minutes, found all three. Defects 1 and 3 showed in only a third of the runs, so one clean run proves little.
One run of 20 s with `lose-place` and `mistype` also found the outcomes that were lost with unrelated places, `PlaceLost` reports without a
state, and commands that succeed on a batch that never existed.

It also found one defect that nobody had listed, in two of seven runs with `lose-place`. `place add` exited 2, as for bad input, if the
census of a lost place was under way. It now waits.

## A check that was wrong

After removals had become safe, two of three runs had hops in doubt for 11.4 and 14.0 s after a healing, against a limit of 10 s. In both, a node was dead for good
and was being removed without `--force`, and a second replica of its places had restarted. Such a place is stalled until the removal takes
effect, which now takes 10 s of silence. The check had taken the healing for the end of all faults. It now starts its 10 s after that wait, in
that one case. The wait itself is a real cost of the safer removal: 6868646 gave up the disk at once.

## Planted bugs in CI

CI used to check only that each of the simulator's planted bugs compiles. It now checks that each is caught. The script used to guard against
false catches with a clean survey of seeds 0 to 199, but two bugs start from other seeds. It now replays the very seed that
caught a bug on a build without it. The bugs are built one after another, incrementally, in one directory. A directory for each would build in parallel, but would
compile the dependencies again each time, and was not needed: all 15 bugs were caught in 362 s, each within 86 seeds. That run found the
dependencies already built. A run that had to build them, and stopped short of two bugs, took 512 s.
