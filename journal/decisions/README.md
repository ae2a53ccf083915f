# Decisions

## The language and its interpreter

| entry | subject | superseded? |
|---|---|---|
| [01](01-heap-layout.md) | Heap objects stay in their encoded form until they are used, so saving and restoring are cheap. | |
| [02](02-images.md) | The image format, garbage collection, and modules that are shipped by hash. | In part by [82](82-module-state.md): an agent may now change top-level values. |
| [03](03-floats.md) | Which math library gives the same floats on every host, and stays closest to CPython. | |
| [04](04-interpreter.md) | Making the interpreter fast without defining the language twice. | |
| [05](05-callbacks.md) | How a built-in function calls back into the program, so that `go` works inside a sort key. | |
| [06](06-text.md) | Strings are UTF-8 with an index, and use Unicode 14. | |
| [07](07-compiler.md) | What gets an instruction of its own, and how the compiler is checked. | |
| [09](09-library-modules.md) | Which parts of each library module are Rust, and which are Python. | |
| [10](10-conformance.md) | Measuring conformance with CPython's own test suite. | |
| [36](36-the-cost-of-a-visit.md) | The CPU cost of restoring, running and saving an agent. | |
| [73](73-keys-that-change.md) | A dict key that changed after it was inserted let a program observe a hop. | Extended in [84](84-custom-hashes.md). |
| [82](82-module-state.md) | Each agent has its own module state, which is copied on write. | The order of top levels, by [100](100-top-levels-in-one-machine.md). |
| [83](83-multiple-inheritance-and-metaclasses.md) | Multiple inheritance, metaclasses and `__getattribute__`. | |
| [84](84-custom-hashes.md) | Dict keys whose class defines `__hash__`. | `id` was added in [105](105-ids-and-buffers.md). |
| [100](100-top-levels-in-one-machine.md) | Packages: all top levels run in one machine, and its heap is divided among the modules. | |
| [101](101-the-standard-library.md) | The standard library is CPython's own source, from a dependency. | |
| [102](102-regular-expressions.md) | Why `re` has a matcher of our own. | |
| [105](105-ids-and-buffers.md) | Ids that survive a hop, and views of a buffer without reference counts. | |
| [106](106-the-order-of-sets.md) | Sets of numbers iterate in CPython's order. | |
| [107](107-decimal.md) | `decimal` is `_pydecimal` with a native fast path. | |
| [108](108-modules-that-cpython-writes-in-c.md) | `struct`, `zlib`, `hashlib` and other modules that CPython writes in C. | |
| [109](109-slow-spots-in-the-library.md) | Making `itertools`, `deque`, named tuples and caches faster. | |

## Places, hops and messages

| entry | subject | superseded? |
|---|---|---|
| [13](13-place.md) | The leader runs ahead of its commits, and one protocol carries everything between places. | In part by [80](80-launch-homes.md): a launch now waits at the place where it starts. |
| [44](44-fused-records.md) | One record for each hop was measured against two, and won. | |
| [23](23-mailboxes.md) | Mailboxes stay at the launch's home instead of moving with their agents. | |
| [55](55-talk.md) | The home runs the steps of agents that only exchange messages. | By [89](89-letters-to-the-same-place.md). |
| [89](89-letters-to-the-same-place.md) | An agent at its home needs no letters, and agents are no longer lent. | |
| [24](24-revisions-and-backlogs.md) | Storing an image as a delta, backpressure on letters, long scans, and how modules name each other. | |
| [34](34-a-places-structures.md) | A place's data structures, chosen for CPU caches that are always cold. | |
| [35](35-large-states.md) | Holding millions of rows and results in a place. | |
| [72](72-a-steady-clock.md) | Waits are timed by a monotonic clock, and `now()` gives the time of day. | |

## Launches, results and failures

| entry | subject | superseded? |
|---|---|---|
| [80](80-launch-homes.md) | A launch's record lives where it starts, and its id is claimed at a second place. | |
| [79](79-leases.md) | Leases let `results --wait` wait for a launcher that is still sending. | |
| [81](81-cancelling-one-launch.md) | Cancelling one launch without a commit at every place. | |
| [62](62-paths-and-memory-reports.md) | Failure reports show the agent's path, and which variables held its memory. | |
| [76](76-the-whole-state-of-a-failed-agent.md) | Keeping the whole state of a failed agent. | |
| [77](77-waiting-for-a-lost-child.md) | What happens to a parent that waits for a child that was lost. | |

## Replication and storage

| entry | subject | superseded? |
|---|---|---|
| [11](11-node.md) | Raft without ticks, recovery from an old or empty disk, flow control and routing. | |
| [12](12-log.md) | One log for all of a node's replicas, built on `raft-engine`. | **Yes,** by [25](25-segments.md). |
| [25](25-segments.md) | Our own segmented log. | Tuned in [30](30-log-under-load.md). |
| [30](30-log-under-load.md) | Why that log was slower under load at first, and the fix. | |
| [32](32-the-third-copy.md) | The lazy follower: the third replica does not store agents that only pass through. | |
| [38](38-compression.md) | Compressing images was tried, and not kept. | |
| [39](39-skipping-what-is-there.md) | Deduplication pays in the log, but not on the network. | Measured again in [95](95-deduplication-again.md). |
| [95](95-deduplication-again.md) | What the disk can take, and why deduplication stays, with a lower threshold on large nodes. | |
| [96](96-preparing-batches.md) | Other threads prepare the log's next batches while it syncs. | |
| [41](41-failover.md) | Failing over within a second under load. | |
| [69](69-hung-disks.md) | A node whose disk hangs counts as down. | |
| [87](87-configuration.md) | The few settings that an operator can change, and why the ping interval is not one. | |
| [70](70-lost-transfers.md) | Finding out that a snapshot was lost, without a timeout. | |
| [71](71-empty-probes.md) | Raft's probes sent a large entry again and again over a slow link. | |

## Changing the cluster

| entry | subject | superseded? |
|---|---|---|
| [26](26-seats.md) | Replicas move between nodes through replica slots, not through Raft's membership changes. | **Yes,** by [97](97-copy-first.md), except for forced removal. |
| [97](97-copy-first.md) | A replica is copied to a learner first, and gets its slot through a joint configuration that the map names. | |
| [98](98-replacing-a-node-that-stays-down.md) | Rebuilding the replicas of a node that stays down, without an operator. | |
| [66](66-removing-a-silent-node.md) | Removing a node safely when it may be dead or only paused. | In part by [97](97-copy-first.md): a barrier has replaced the comparison of logs. |
| [67](67-a-new-place-with-a-node-down.md) | Adding a place while a node is down. | |
| [68](68-stale-maps.md) | A node with an old cluster map must not say that a place does not exist. | |
| [22](22-retirement.md) | Retiring a place, and handing its records to a successor. | |
| [27](27-losing-a-place.md) | Finding out which agents were lost with a place. | In part by [80](80-launch-homes.md): launches now survive the loss of other places. |
| [47](47-regions.md) | Regions keep a place's replicas near each other. | |
| [51](51-upgrades.md) | Rolling upgrades and planned stops. | |

## Networking

| entry | subject | superseded? |
|---|---|---|
| [16](16-transport.md) | Connections between nodes. | For large clusters, by [45](45-relays.md). |
| [45](45-relays.md) | Relays limit the number of connections in a large cluster. | In part by [91](91-one-overlay.md). |
| [54](54-slow-and-silent-relays.md) | Avoiding slow or frozen relays. | By [91](91-one-overlay.md). |
| [56](56-detours.md) | Detours around a network that has failed in part. | In part by [91](91-one-overlay.md). |
| [91](91-one-overlay.md) | One overlay in place of relays and detours. | |
| [48](48-wide-area.md) | Pacing over a wide area, and with one slow machine. | |

## Load, speed and scale

| entry | subject | superseded? |
|---|---|---|
| [15](15-baseline.md) | The first measurements, against which later ones are compared. | |
| [37](37-the-cost-around-a-place.md) | The CPU cost of the network, the log and the allocator. | The allocator, by [94](94-jemalloc.md). |
| [110](110-replicas-on-any-thread.md) | A node runs its replicas on any of its threads. Fixing each to one thread was tried and removed. | |
| [112](112-auditing-the-tests.md) | What became of each test that had been eased to fit a bug. | |
| [113](113-tests-that-failed-by-chance.md) | Tests that failed only now and then, and why. | |
| [114](114-how-the-fault-tests-differ.md) | How each fault test differs from what it was before the round of fixes, and which are less strict. | |
| [90](90-what-a-hop-costs-its-places.md) | Where a hop's CPU goes within the places, and what did not reduce it. | |
| [40](40-balance.md) | Moving leaders away from busy nodes. | In part by [50](50-separate-machines.md): slow machines now get less work. |
| [93](93-one-health-tracker.md) | One tracker says whether a node is healthy, slow or overloaded. | |
| [53](53-leads-and-clocks-that-keep-moving.md) | Slowing down leadership that moves back and forth, and a place's clock that runs ahead. | The part about clocks, by [72](72-a-steady-clock.md). |
| [42](42-overload.md) | Admission control: under overload, launches wait and running agents do not. | In part by [80](80-launch-homes.md): launches wait where they start. Simplified in [88](88-one-admission-control.md). |
| [88](88-one-admission-control.md) | One rule for admission: a gap between starts that grows with the load. | |
| [43](43-cliffs.md) | A search for workloads that are much slower than the usual one. | Its figures for messages, by [55](55-talk.md). |
| [46](46-six-hundred-processes.md) | Running 600 node processes on one machine. | |
| [49](49-a-long-night.md) | Memory during and after a long batch. | Its figures for idle nodes, by [52](52-back-to-baseline.md). |
| [52](52-back-to-baseline.md) | How an idle node gives its memory back. | In part by [94](94-jemalloc.md): the allocator now does the trimming. |
| [94](94-jemalloc.md) | `jemalloc` replaces our own allocator code. | |
| [50](50-separate-machines.md) | What separate machines showed that one machine did not. | |
| [57](57-six-hundred-machines.md) | A run on 600 machines. Longer rounds of work were tried, and not kept. | By [92](92-slowing-down.md). |
| [92](92-slowing-down.md) | A node that is short of CPU stretches its timeouts, and idle nodes ping less often. | |
| [64](64-what-the-features-cost.md) | What metrics, paths and logging cost in throughput. | |
| [65](65-too-little-cpu.md) | Longer timeouts for nodes that are short of CPU were tried, and not kept. | By [92](92-slowing-down.md). |
| [92](92-slowing-down.md) | A node that is short of CPU stretches its timeouts, and idle nodes ping less often. | |

## Clients, security and operating

| entry | subject | superseded? |
|---|---|---|
| [14](14-api.md) | The HTTP API and its client. | In part by [79](79-leases.md) and [80](80-launch-homes.md): waiting for results, and where launches go. |
| [63](63-openapi.md) | The OpenAPI document is generated from the code. | |
| [61](61-python.md) | The Python client and the pytest fixture. | |
| [28](28-owners-and-fuzzing.md) | Owners' tokens, and what fuzzing found. | |
| [74](74-a-backstop-for-steps.md) | Protecting a node from a step that hangs or crashes it. | |
| [75](75-charges-and-ceilings.md) | Work that used no fuel, huge allocations, and ceilings on budgets. | |
| [58](58-looking.md) | Inspecting agents without tracking where they are. | |
| [59](59-watching.md) | Metrics, their history, and logs. | |
| [60](60-the-console.md) | The web console. | |

## Testing and readability

| entry | subject | superseded? |
|---|---|---|
| [20](20-simulator.md) | The deterministic simulator. | |
| [31](31-the-long-survey.md) | 100,000 simulator seeds, and real power loss. | |
| [86](86-seeds-into-scenarios.md) | Named tests instead of the seeds that once failed, and flags instead of ranges of seeds. | |
| [29](29-models.md) | Model checks of the handoff and of replica recovery. | |
| [21](21-fault-harness.md) | The fault harness for real processes. | Extended in [78](78-changing-the-cluster-under-faults.md). |
| [78](78-changing-the-cluster-under-faults.md) | The harness also adds and removes nodes and places. | |
| [19](19-night.md) | The main benchmark and its checker. | |
| [18](18-local-clusters.md) | Local clusters that leave no process or file behind. | |
| [85](85-standard-names.md) | Renaming the code to the field's standard terms. | |

## Releases, the store, and redesigns that removed bugs

| entry | subject |
|---|---|
| [111](111-checking-the-promises.md) | Checking the promises |
| [115](115-what-was-tried-for-the-open-bugs.md) | What was tried for the bugs that were open at f37bc3b1 |
| [120](120-quick-ci.md) | CI runs its stages side by side |
| [121](121-the-promise-check.md) | The promise check is part of the project |
| [125](125-opening-released-data.md) | Old records are applied by frozen code, and the state is converted once |
| [126](126-reads-by-heartbeats.md) | Reads are confirmed by heartbeats |
| [127](127-reports-of-the-dead.md) | A voter that has stopped answering does not vouch for a copy |
| [130](130-backups.md) | Backups: the cut travels in the map |
| [131](131-founding.md) | Founding: the map names the disks |
| [132](132-tokens-on-growth.md) | Growing from one node replaces every token |
| [133](133-the-audit-after-accept-loss.md) | An audit after `accept-loss`, and no new era |
| [135](135-one-gate-for-steps.md) | One gate for steps, and what a stop drops |
| [136](136-cancelling-unwinds.md) | Cancelling unwinds |
| [137](137-conditional-writes.md) | Conditional writes, and writes whose outcome is unknown |
| [140](140-what-an-ended-launch-costs.md) | What an ended launch costs |
| [141](141-two-copies-of-an-outcome.md) | An outcome has two copies, and is final |
| [142](142-three-stalls-for-room.md) | Three stalls for room |
| [144](144-measurements-before-the-first-release.md) | Measurements before the first release |
| [145](145-senders-wait.md) | Senders wait, and only a standstill fails a launch |
| [146](146-causal-stamps.md) | Output is sorted by causal stamps |
| [150](150-stored-programs.md) | The interface beneath stored programs only grows |
| [151](151-digits-of-floats.md) | A float keeps the digits that it had in JSON |
| [152](152-operators-follow-cpythons-structure.md) | Binary operators follow CPython's structure |
| [153](153-lending.md) | The interpreter stops instead of guessing |
| [154](154-waits-use-uptimes.md) | Waits use uptimes, and never the time of day |
| [155](155-launchers-and-attempts.md) | Launchers and attempts replace leases |
| [156](156-fingerprints-of-launches.md) | A different launch of a used id is a conflict |
| [157](157-forgotten-names-as-ranges.md) | Forgotten names are kept as ranges |
| [158](158-what-the-console-does-not-know.md) | The console says when it does not know |
| [160](160-saving-before-dropping.md) | Saving a place's tables before they are dropped (N4) |
| [161](161-tokens-and-removed-nodes.md) | Showing no token to a removed node (N20), and names that look alike (N17) |
| [162](162-the-engine.md) | The engine: `lsm-tree`, read through its files |
| [163](163-tables-above-a-base.md) | A table is an overlay above a base |
| [164](164-the-full-night-again.md) | Does the full night end again? |
| [165](165-the-real-night.md) | The variants of the real night, and how each is checked |
| [166](166-shards.md) | The engine compacts shard by shard |
| [167](167-credentials.md) | Credentials: nodes hold only hashes |
| [168](168-rolling-upgrades.md) | Rolling upgrades, and a version that is only for tests |
| [169](169-the-night-on-the-store.md) | The full night on the store |
| [170](170-everything-that-grows-is-a-map.md) | Everything that grows is a map above the base |
| [171](171-waking-a-few-at-a-time.md) | Overdue agents are woken a few at a time |
| [172](172-a-handover-in-parts.md) | A handover goes in parts |
| [180](180-flushes.md) | A checkpoint is a flush to the store |
| [181](181-room-with-a-store.md) | Room, now that states are on disk |
| [190](190-bookmarks.md) | Bookmarks: a restarted process may trust its disk |
| [191](191-pages.md) | Snapshots, backups and restores in pages |
| [192](192-wide-areas.md) | Distant peers, and large agents between them |
| [200](200-parallel-steps.md) | Steps that run side by side |
| [201](201-admission-by-delay.md) | Admitting launches by delay, and by owner |
| [202](202-joining-in-bulk.md) | Joining many children |
| [210](210-packed-values-and-shortcuts.md) | Packed values, and shortcuts through the library |
| [211](211-rows-as-slices.md) | Rows as slices, and why they are still JSON |
| [212](212-a-register-form.md) | A register form beneath the stack machine |
| [213](213-encodings-and-xml.md) | Encodings, XML and compressed streams |
| [220](220-messages-from-outside.md) | Messages from outside |
| [221](221-outside-calls.md) | One wait for calls that leave the cluster |
| [222](222-transactions-in-postgresql.md) | Transactions in PostgreSQL |
| [230](230-holding-a-failed-agent.md) | Holding a failed agent |
| [231](231-tables-as-files.md) | Tables as files |
| [232](232-corrected-code.md) | Giving a held agent corrected code |
| [241](241-restoring-the-fault-tests.md) | Restoring the fault tests |
| [242](242-failures-now-and-then.md) | Failures that come only now and then |
| [240](240-cheaper-ci.md) | The simulator links each program once |
| [243](243-checking-the-new-promises.md) | Checking the promises of the store, holds and outside calls |

## The real night, and finishing the features

| entry | subject |
|---|---|
| [250](250-routine-changes.md) | Routine changes |
| [260](260-followers-on-standby.md) | Followers on standby, and fewer runs of a replica |
| [261](261-rounds-threads-and-the-allocator.md) | Rounds, threads and the allocator |
| [262](262-lineages.md) | Lineages: a bookmark that another machine has outdated |
| [270](270-one-record-for-a-working-visit.md) | One record for a working visit, and no wasted attempt |
| [271](271-owners-share-the-cores.md) | Owners share the cores |
| [272](272-clerks-beside-a-night.md) | Clerks beside a night |
| [280](280-sorted-files.md) | The engine has its own sorted files |
| [281](281-deleting-ranges.md) | A flush can delete a range |
| [282](282-the-path-of-a-row.md) | The path of a row |
| [290](290-the-parts-of-a-launch.md) | A launch record's parts have keys of their own |
| [291](291-swapping.md) | Agents that wait for memory are swapped out |
| [300](300-registries.md) | Claims that no single region holds |
| [301](301-parcels-and-chunks.md) | Sending less over a wide area |
| [302](302-slow-links.md) | Small hops on slow links |
| [310](310-common-cases.md) | One table of common cases, run inside the inner loop |
| [311](311-files-groups-and-document-types.md) | A package's files, exception groups and document types |
| [320](320-verdicts-that-depended-on-the-machine.md) | Tests whose verdicts depended on the machine |
| [330](330-replicas-follow-load.md) | Replicas follow the load |
| [331](331-the-real-night-again.md) | The real night, with cheaper hops and visits |
| [332](332-the-wheel.md) | A wheel with the binary |
| [340](340-one-pool.md) | One pool for replicas and short steps |
| [341](341-stalls-at-the-busiest-place.md) | Stalls at the busiest place |
| [350](350-lineages-and-preloads.md) | Three stuck seeds, and a lost write |
| [351](351-fewer-packets.md) | Fewer packets, and why a hop still costs what it did |
| [360](360-rows-in-a-long-night.md) | Rows in a long night |
| [361](361-figures-of-large-tables.md) | What large tables were measured to do |
| [370](370-leaks-in-the-ceiling.md) | Three leaks in an owner's ceiling |
| [371](371-room-measured.md) | Sleepers, long batches, large agents and joins, measured |
| [380](380-the-machines-share-of-a-money-visit.md) | The machine's share of a money visit |
| [381](381-unseen-programs-and-corners.md) | Unseen programs, and the last corners of the library |
| [390](390-a-hung-cluster-directory.md) | A hung cluster directory |
| [391](391-guarding-the-slots.md) | Keeping agents' SQL from the slots |
| [392](392-the-speed-of-transactions.md) | Where a transaction's time goes |
| [393](393-a-users-walk.md) | Trying everything as a user |
| [400](400-what-the-first-whole-ci-found.md) | Three faults of replicas that CI found |
| [401](401-the-last-promise-check.md) | Checking every promise on the final code |
| [410](410-the-wide-area-again.md) | The wide area again, with bytes that no node has seen |
| [411](411-the-manual.md) | The documents as a manual |
| [420](420-the-real-night-at-full-size.md) | The real night at full size |
| [421](421-scale.md) | A thousand nodes, and 160 cores |

## Making the real night end

| entry | subject |
|---|---|
| [430](430-a-store-that-works-for-its-readers.md) | A store that works for its readers |
| [440](440-direct-writes-from-a-ring.md) | The log writes directly, from a ring of huge pages |
| [441](441-deltas-between-nodes.md) | Nearby nodes are sent only what has changed |
| [450](450-only-leaders-keep-rows-in-order.md) | Only leaders keep rows in order |
| [460](460-measured-capacity.md) | Balancing by measured capacity |
| [461](461-convoys.md) | Convoys |
| [470](470-reads-at-the-node.md) | Reads at the node |
| [471](471-what-a-commit-waits-for.md) | What a commit waits for |
| [472](472-backlogs.md) | Overload that other nodes cannot see |
| [480](480-waking-in-turn.md) | Places take turns to wake their sleepers |
| [481](481-whose-memory.md) | Nodes divide only the memory that they share |
| [482](482-what-grew.md) | What grew in a long night |
| [483](483-bulky-steps.md) | Bulky steps |
| [490](490-rows-that-stay-text.md) | Rows that stay text until they are used |
| [491](491-remainders-steps-and-records.md) | Remainders, plain steps and dataclasses |
| [500](500-the-fault-tests-since-the-release.md) | The fault tests since the release |
| [501](501-the-promise-check-after-the-deep-changes.md) | The promise check after the changes to the store, the log and reads |
| [510](510-the-real-night-to-its-end.md) | The real night to its end |

## Fixing what ca691e6b got wrong

| entry | subject |
|---|---|
| [511](511-cleanup-is-not-interrupted.md) | Cleanup is not interrupted |
| [512](512-format-14.md) | Format 14 |
| [513](513-what-the-testers-checked.md) | What the testers checked, and what they left |
| [520](520-the-clock-is-a-read.md) | The clock is a read |
| [521](521-pages-that-no-program-sees.md) | Pages that no program sees |
| [522](522-strict-csv.md) | Strict CSV |
| [530](530-clean-sessions-and-fresh-statements.md) | Clean sessions and fresh statements |
| [531](531-asking-what-a-transaction-did.md) | Asking the server what a transaction did |
| [532](532-which-failures-can-pass.md) | Which failures can pass |
| [533](533-values-that-go-back-unchanged.md) | Values that go back unchanged |
| [534](534-passwords-and-unproven-servers.md) | Passwords and unproven servers |
| [540](540-the-leader-owns-every-attempt.md) | The leader owns every attempt |
| [541](541-noticing-that-a-database-went-back.md) | Noticing that a database went back |
| [542](542-one-identity-for-a-resource.md) | One identity for a resource |
| [550](550-pairing-old-and-new.md) | Pairing an agent's state with corrected code |
| [560](560-closing-dropped-streams.md) | An open stream is watched as a generator is |
| [570](570-late-requests.md) | A late try undoes nothing |
| [571](571-attempts-count-launches.md) | A launcher's attempt counts its launches |
| [600](600-milestones-again.md) | Milestones again |
| [601](601-a-disk-with-a-write-cache.md) | A disk with a write cache, for tests |
| [610](610-an-audit-in-both-directions.md) | An audit in both directions, and no skipping |
| [611](611-every-route-and-a-late-try.md) | What a late or repeated try does, for every route |
| [620](620-blank-bindings.md) | Blank bindings in backups (KN28) |
| [621](621-two-nodes-must-answer.md) | Two nodes must answer before a token is shown (KN30) |
| [622](622-what-a-browser-is-given.md) | What a browser is given (KN27) |
| [623](623-a-lone-node-is-trusted-in-the-end.md) | A lone node is trusted in the end (TO1, TO2) |
| [630](630-one-check-for-loads.md) | One check for what comes from disk |
| [640](640-what-an-agent-may-have-stored.md) | What an agent may have stored |
| [641](641-cancelling-a-loop-of-cleanups.md) | Cancelling a loop that waits only in cleanups |
| [650](650-a-night-with-two-nodes-down.md) | Long stalls in a night that kills a node every 4 s |
| [651](651-allowances-by-cause.md) | The simulator excuses a stall only for its known cause |
| [660](660-json-values-with-two-meanings.md) | JSON values with two meanings |
| [661](661-intents-for-foreign-writes.md) | Intents for foreign writes |
| [662](662-whose-database-is-empty.md) | Whose database is empty |
| [670](670-comparing-whole-runs.md) | Comparing a correction across functions |
| [700](700-a-step-takes-effect-at-the-times-it-has-seen.md) | A step takes effect at the times that its agent has seen |
| [701](701-the-end-of-a-block-comes-first.md) | In a loop of cleanups, the end of a block comes first |
| [710](710-many-places-on-one-disk.md) | Many places on one small disk |
| [711](711-weighing-what-a-change-fetches.md) | Weighing what a change fetches |
| [720](720-fingerprints-of-inputs.md) | A repeat must begin with the same ids |
| [730](730-asking-for-a-statements-kind.md) | Asking the server for a statement's kind |
| [731](731-when-only-time-can-tell.md) | When only time can tell |
| [732](732-rows-remember-their-nulls.md) | Rows remember their JSON nulls |
| [733](733-what-the-drivers-assume.md) | What the drivers assume |
| [735](735-transaction-control-goes-by-words.md) | Transaction control goes by words |
| [740](740-the-check-reads-its-list.md) | The promise check reads its list, and runs in CI |
| [750](750-sealed-files.md) | A clean stop seals a node's files |
| [760](760-writes-that-leave-no-trace.md) | Writes that leave no trace |
| [761](761-what-shows-a-renaming.md) | What shows a renaming |

## Release 0.4: rules in place of guesses

| entry | decision |
|---|---|
| [820](820-cancelled-only-outside-cleanups.md) | `Cancelled` is raised only at a wait outside every cleanup |
| [821](821-cleanups-of-stored-agents.md) | The cleanups of stored agents |
| [825](825-counting-edits.md) | Counting edits |
| [830](830-no-foreign-write-commits.md) | No foreign write commits |
| [831](831-json-parameters-have-one-meaning.md) | JSON parameters have one meaning |
| [832](832-no-lock-timeout-for-agents.md) | No lock timeout for agents |
| [833](833-sessions-owners-and-poolers.md) | Sessions, owners and poolers |
| [840](840-responses-to-a-repeat.md) | A refusal of our own repeat is not an answer |
| [841](841-bodies-charsets-and-certificates.md) | Nothing in a response stops an agent |
| [842](842-csv-with-two-readings.md) | A file with two readings is refused, and a flag settles it |
| [843](843-replace-only-what-was-compared.md) | A launcher is replaced only as far as it was compared |
| [850](850-a-milestone-from-each-leader.md) | A milestone from each leader |
| [851](851-a-stub-for-the-ticket.md) | A stub for the ticket |
| [852](852-unconfirmed-states.md) | Unconfirmed states |
| [860](860-the-console-holds-only-a-pass.md) | The console holds only a pass (KN34) |
| [861](861-a-node-proves-that-it-knows-the-token.md) | A node proves that it knows the token (KN30) |
| [870](870-eased-tests-restored.md) | The eased tests are restored |
| [800](800-pinning-0-3.md) | Pinning release 0.3, and opening format 15 |
| [801](801-old-clusters-stop.md) | A cluster from before format 14 upgrades with its nodes stopped |
| [802](802-converting-at-the-switch.md) | The switch to a format converts the state that exists |
| [803](803-forgetting-tokens.md) | Old tokens are forgotten |
| [804](804-a-crate-for-the-first-release.md) | A crate for the first release's state |
| [810](810-tickets.md) | Tickets put steps in the order of their times |
| [811](811-a-clock-that-stands-still.md) | A clock that stands still, and one that counts fuel |
| [812](812-clients-go-first.md) | Clients go first |
| [871](871-what-ci-waits-for.md) | What CI waits for |
| [900](900-luggage.md) | Luggage: an image names the bytes that it only carries |
| [901](901-one-budget.md) | One budget for a node's memory and disk |

## Release 0.4: features, and the night

| entry | decision |
|---|---|
| [880](880-what-packages-need.md) | What ordinary packages need |
| [881](881-one-upload-of-a-program.md) | One upload of a program |
| [882](882-trials.md) | Text that packages compile |
| [883](883-packages-that-need-c.md) | Packages that need C |
| [910](910-schedules.md) | Schedules: a document, and a driver that may run twice |
| [911](911-how-a-plan-s-lines-leave.md) | How a plan's lines leave it |
| [912](912-forgotten-ticks.md) | The names of forgotten ticks |
| [915](915-labels-travel-with-the-arguments.md) | Labels travel with the arguments |
| [916](916-visits-in-the-trail.md) | An agent carries its visits in its trail |
| [917](917-list-scans-on-workers.md) | `list` scans on worker threads, and has no index |
| [918](918-traces-from-the-committing-leader.md) | The leader that commits a launch's end sends its trace |
| [920](920-deadlines.md) | A deadline is kept by the resource's place, and `TimeoutError` means "no effect" |
| [921](921-a-services-rate.md) | A rate is a number of turns, which are not replicated |
| [922](922-cancelling-one-agent.md) | `handle.cancel()` uses the announcements of a launch's cancellation |
| [923](923-asking-again.md) | `--ask-again` finds the request in the waiting frame |
| [925](925-backups-in-a-bucket.md) | Backups in a bucket |
| [926](926-zones.md) | Zones |
| [927](927-queues-in-stuck.md) | Queues in `stuck` |
| [930](930-an-offline-place-holds-up-only-its-own-work.md) | An offline place holds up only its own work |
| [931](931-less-than-the-square-of-the-places.md) | Less than the square of the places |
| [940](940-idle-cores.md) | Why a sixth of the machine is idle |
| [941](941-huge-pages-while-busy.md) | Huge pages while a large node is busy |
| [942](942-a-crash-after-a-restart.md) | A crash just after another node's restart |
| [950](950-a-cheaper-visit.md) | A cheaper visit |
| [951](951-a-queue-slows-only-its-batches.md) | A queue slows only the batches that are in it |
| [952](952-one-busy-depot.md) | What bounds one busy depot |
| [960](960-where-the-night-goes.md) | Where the real night's time goes |
| [961](961-a-build-from-a-profile.md) | A build that is optimised from a profile |
| [962](962-an-independent-check.md) | An independent check of the promises |
| [1000](1000-no-huge-pages-in-the-heap.md) | No huge pages in the heap |
| [1001](1001-a-check-of-the-promises.md) | A check of the promises: the core |
| [1002](1002-a-second-reading-of-changed-tests.md) | A second reading of the tests that changed after release 0.4 |
| [1003](1003-the-tests-that-were-eased.md) | The tests that were eased for release 0.4 |
| [1010](1010-a-tick-is-read-from-its-batch.md) | A tick is read from its batch |
| [1011](1011-passes-over-a-plans-output.md) | Passes over a plan's output, and where a bad line goes |
| [1012](1012-clocks-and-copies-of-schedules.md) | Nothing that a schedule does for good rests on one clock or one copy |
| [1020](1020-cancellations-go-to-nodes.md) | Cancellations go to nodes, and letters only confirm an owner's command |
| [1021](1021-shelves.md) | What grows with history is shelved |
| [1030](1030-every-difference-is-an-edit.md) | Every difference is an edit |
| [1040](1040-only-a-clean-call-times-out.md) | Only a clean call times out |
| [1041](1041-a-request-in-transit.md) | A request in transit |
| [1042](1042-parameters-across-releases.md) | Parameters across releases |
| [1043](1043-definitions-newer-than-the-snapshot.md) | Definitions that are newer than the snapshot |
| [1050](1050-what-an-old-disk-may-be-trusted-with.md) | What an old disk may be trusted with |
| [1051](1051-which-witnesses-are-awaited.md) | Which witnesses are awaited, and who is called |
| [1060](1060-a-microsecond-for-each-reading.md) | A microsecond for each reading |
| [1165](1165-wide-steps-take-turns.md) | Wide steps take turns |
| [1070](1070-writing-to-a-bucket-safely.md) | Writing to a bucket without trusting its conditions, its listing or its timing |
| [1071](1071-finding-a-repeated-key.md) | Finding a repeated key in a file of 100 million rows |
| [1080](1080-what-shows-that-a-registry-is-not-lost.md) | What shows that a registry has not been declared lost |
| [1004](1004-what-the-fixes-cost-the-night.md) | What the first fixes of 0.5 cost the night |
| [1120](1120-a-core-for-each-worker.md) | A core for each worker |
| [1121](1121-what-bounds-the-rate-next.md) | What bounds the rate once workers have cores |
| [1100](1100-the-full-night-of-release-0-4.md) | Where the time of the full real night goes, in release 0.4 |
| [1101](1101-timing-changes-on-separate-machines.md) | Timing changes on separate machines |
| [1102](1102-training-on-other-programs.md) | Training the optimised build on other programs |
| [1150](1150-the-allocator.md) | Resizing by copying, and returning pages in batches |
| [1151](1151-the-agents-own-step.md) | The agent's own step: under a tenth less, where we wanted half |
| [1160](1160-schedules-before-finalize.md) | Waiting ticks and clocks before `finalize` |
| [1170](1170-passing-over-within-a-group.md) | Passing a call over within its group |
| [1171](1171-each-use-of-a-long-float.md) | Each use of a long float |
| [1190](1190-a-second-reading-of-changed-tests.md) | A second reading of the tests that changed with the fixes of CD1 to CF8 |
| [1110](1110-flushes-keep-ranges-current.md) | # Flushes keep the cached ranges current |
| [1111](1111-cheaper-merges.md) | # Merges copy blocks, and share commits |
| [1112](1112-saving-room-by-what-is-left.md) | # The store saves room by what is left |
| [1130](1130-a-beat-for-packets-and-syncs.md) | A beat for packets and syncs |
| [1131](1131-fewer-packets-and-hand-overs.md) | Fewer packets and hand-overs |
| [1132](1132-a-near-peer-that-seemed-far.md) | A near peer that seemed far |
| [1140](1140-the-busiest-depots-window.md) | The busiest depot's window, and its thread |
| [1141](1141-why-steps-ran-again.md) | Why steps ran again |
| [1142](1142-why-leaderships-moved.md) | Why leaderships moved |
| [1143](1143-fetching-a-replica.md) | Fetching a replica before it runs |
| [1180](1180-launches-go-out-by-home.md) | Launches go out by home |
| [1103](1103-the-full-night-in-35-minutes.md) | The full real night in 35 minutes |
| [1201](1201-earlier-figures.md) | The figures of f8aa2996, beside the first release |
| [1210](1210-a-loss-recovery-goes-in-pages.md) | A loss recovery goes in pages |
| [1211](1211-programs-are-linked-on-demand.md) | Programs are linked on demand |
| [1220](1220-a-float-is-a-float8.md) | A float is a `float8`, except where it is itself stored or cast as a `numeric` |
| [1221](1221-a-call-is-marked-when-its-host-is-ready.md) | A call is marked when its host is ready |
| [1230](1230-another-registry-takes-over-the-schedules.md) | Another registry takes over the schedules |
| [1241](1241-a-token-that-is-never-sent.md) | A token that is never sent (not built) |
| [1260](1260-a-second-reading-of-changed-tests.md) | A second reading of the tests that changed with the fixes of DA1 to DC2 |
| [1261](1261-judges-for-searches-zones-and-registries.md) | Judges for searches, zones and registries, and stricter old ones |
| [1200](1200-six-hundred-nodes.md) | Six hundred nodes |
| [1212](1212-the-limits-at-ten-times.md) | The limits, tried at ten times their size |
| [1250](1250-names-that-keep-their-class.md) | Names that keep their class |
| [1240](1240-arbiters.md) | Arbiters end an exclusion whose ally is dead |
| [1270](1270-a-build-knows-its-clusters-format.md) | A build knows its cluster's format |
