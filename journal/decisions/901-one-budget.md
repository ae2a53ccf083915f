# 901. One budget for a node's memory and disk

**This is a design that is not yet built.** It is unmeasured, and depends on [luggage](900-luggage.md).

## The problem

Today a node adds up what it holds afterwards, and each leader decides from that old news. Eight priorities, overdrafts, shares, favours, passes and doubling pauses correct the errors.
Their 4,800 lines have caused about 60 bugs. With four nodes in 1 GB, 74 of 120 large agents had not ended after five minutes.

The cause is that memory is held by things that wait for others: hops in doubt, letters and launches ([291](291-swapping.md)). Each cycle of such waits has needed an exception. Reservations alone would keep those cycles, so these things must also leave memory.

## The rule

1. Bytes enter a node's memory only with a reservation, and whatever must wait for more than a commit gives its reservation back by going to the disk.
2. Those that find no room queue by owner, oldest first, and a reserve that fits the largest step goes to the oldest waiter.
3. The disk has one threshold, above which only work that does not grow it goes on.

## The reservation

```rust
impl Budget {
    fn try_reserve(&self, owner: Owner, bytes: u64) -> Option<Reservation>;
    fn wait(&self, owner: Owner, bytes: u64, since: Moment) -> Waiter;
}
impl Reservation { // Not Clone. Dropping it gives the bytes back.
    fn try_grow(&mut self, bytes: u64) -> bool;
    fn split(&mut self, bytes: u64) -> Reservation;
    fn hold(self, buffer: Vec<u8>) -> Bytes;
}
```

`hold` ties it to a buffer, so a state, a record and a packet that share bytes count once. Dropping a `Waiter` leaves the queue.
Grants are made on the node's thread, and reach a replica as inputs. Each run of a replica takes a small advance, and splits it. So a plain hop touches no shared counter, and the simulator stays deterministic.

Memory has three parts:

- The *fixed* part is the program, the store's cache, the log's ring, and the *intake* for packets.
- The *common* part serves owners in turn. Nobody passes an older waiter of the same owner.
- The *reserve* is lent only to what can be taken back at once: cached pieces, and steps that can be discarded.

| bytes enter by | reserved | if there is no room |
|---|---|---|
| A packet | From the intake, by the frame's length | Its lane is not read. Votes and heartbeats have their own bound. |
| A client's request or answer | Whole, before it is read or built | It waits, and then gets `busy`. |
| An offer or a letter | Before the verdict | It is dropped, and its waiter sends `Want` when granted. |
| A step, with its rows, pieces and record | A little, growing as the machine allocates | It is discarded, keeps its age, and queues for twice as much. |
| Waking, starting, or loading an outcome | Its stored size, before the record | It stays in the store. |
| A follower's entry | From the intake, until it is synced | Only the disk delays it. |
| Applying an entry, and replay | From its size, until the flush | The entry waits on disk, and a flush begins. |
| Entries for a follower that lags | As cache | They are read back from the log. |
| Pages of snapshots, backups and salvage | One at a time | The transfer waits. |
| Code | Before linking | Unused programs are unlinked, and the item stays parked. |

Work that belongs to no owner queues as one more owner. A follower never loads an image's pieces.
Active agents, the outbox and the other mirrors become maps, so that a flush can take them out of memory. Each leader decides only for its own node's memory.

## Why something always finishes

Assume that the disks work and have room, and that each request fits the reserve. A larger one is handed to a replica on a larger node, or fails its agent if the place has none.

1. **Nobody waits for memory while holding any that cannot be taken back.** A step that cannot grow is discarded, with its ticket and locks. Steps are pure, so that changes no result.
2. **The intake always drains.** No frame is over about 1 MiB, since larger records travel as pieces. Each goes to the log, gets another reservation, or is dropped.
3. **So a commit needs no grant at a follower.** Two nodes whose reserves are both taken can still commit each other's records. A leader that cannot commit resigns, and drops its speculative state.
4. **So every reservation ends.** Fuel ends a step, a commit or a resignation ends its record, and a flush frees its changes. A leader applies its record within the step's reservation. An HTTP client that stalls is cut off, as today.
5. **So the reserve comes free, and the oldest waiter gets it.** Its step commits, or has lost a conflict to one that did. Each waiter has finitely many elders.

Linked code that is in use and calls to outside resources can outlast a commit. They are confined to the common part.

This shows progress, and gives no bound of 30 s. Only a measurement can.

## The disk, and admission

A holder (an owner or a table) may grow while `used + more + held / 6` is under the threshold. The last term is today's, and keeps the promise that the largest holder is stopped first.
Above the threshold lies room for the log, a compaction and one largest agent. Deletes, cancels, ends and salvage may use it. So may one arrival at a time, until that agent's worth is taken, because a hop frees as much as it takes.

A leader still goes by its followers' reports of their disks, and by today's exception for one short disk.

A home starts a launch only while its owner's bytes in flight are under a window, with a minimum weight for each agent. Today all agents over 60 KiB weigh the same.

## How luggage is counted

| against | a piece counts |
|---|---|
| The agent's `--max-memory` | In full, always, so that a program means the same everywhere. |
| The node's memory | Once, to its owner, while its bytes are loaded. A name counts as part of its image. |
| A step | Only if the step reads or makes it. |
| The node's disk | Once, to its owner, while it is reachable. An arrival grows the disk by the pieces that are lacking. |
| Admission | While it is being sent or synced. |
| A place's stored sums | In full, for display and for a launch's ceiling. No record depends on what a node has. |

A durable piece is cache, and any waiter evicts it. An unreachable one counts as free disk. Owners never share a piece, so no charge is divided.

## What is deleted

Paths are under `crates/`.

- `place/src/leader/{room,load,shares,swap,pace}.rs`, and the pauses in `rouse.rs`.
- `place/src/store/mirror.rs`, the tally in `state/sizes.rs`, and `Usage::working_bytes`.
- `node/src/account.rs` and `replica/leaves.rs`, with *behind*, *busy* and *swamped*.
- `server/src/http/allowance.rs`, and the transport's separate bounds on bytes.

Ledgers stay, for the disk. Mailbox credit stays, because it is part of the language. Stored `Swap` and `Credit` records keep their meaning.

Peers in format 14 still expect an `Account`, which is derived from the budget. They also send large records whole, so point 2 holds only after `upgrade finalize`. Until then such a record takes the reserve, and only a resignation breaks a cycle.

## The tests that will be hardest to keep

Their limits must not change. A test of a deleted mechanism needs a replacement that is as strict, and a second reader.

- `runaway:failed-states`, with sixty agents of 200 MB on hosts of 3 GB.
- `overdrawn_places_exchange_their_large_agents`, `transcripts/small_disks.rs` and `crowded.py`. They rely on overdrafts and pacing.
- `a_launch_whose_tiny_agents_keep_spawning_is_stopped_with_room_left_for_their_reports`, its siblings, and `transcripts/credits.rs`. A lack of memory stops those launches today, so the home must keep a ceiling for each launch.
- `a_cancel_on_a_full_disk_writes_no_state_again`.
- `transcripts/loads.rs`, `regressions/swamped.rs` and `a_follower_that_cannot_flush_takes_no_more_entries_and_catches_up_later`, which assert the old mechanisms.
- The promise check's profile `swapping`, where agents grow in many steps, and discarded steps cost most.

The queue should end TQ8b and TU2, and no append is dropped (K17). KN37 also needs judging in several records, SS3c outcomes that refer to their parts, and CK1b the handover to a larger node. Nothing above is sure to fix TU1 or K18.

## Steps and files

Steps 1 to 3 change no decision, and land alone. Steps 4 to 6 are small commits that land together, after luggage's step 8, or not at all.

1. The type and its queue, with property tests: `primitives/src/budget.rs`. Luggage's handles need it, so it lands first.
2. Reserve on every path, without a limit. `sim/src/check/budget.rs` walks what each node holds, and requires that reservations cover it. Plant a path that forgets. Time both nights.
3. Maps replace mirrors: `place/src/state/{residents,outbox,queue,outside,swap}.rs`. Entries are read back: `node/src/replica/{log,raft}.rs`.
4. Enforce memory: `place/src/leader/{arrive.rs,rouse.rs,schedule/}`, `host/`, `node/src/replica/`, `server/src/{http/,transport/inbound.rs}`.
5. The threshold and admission: a new `place/src/leader/disk.rs`, `admission.rs`, `node/src/load.rs`.
6. Delete the old files, port their tests, and rewrite `docs/internals/room.md`.
7. KN37, SS3c and CK1b, each alone: `place/src/state/judgement.rs`, `home/outcomes.rs`, `node/src/replica/transfer.rs`.

The luggage engineer owns every file in 900's steps, all of `machine/`, `engine/` and `server/src/log/`, and these:

- `place/src/{record/,agent/resident.rs}`
- `node/src/{code/,replica/preload.rs,replica/lazy_follower.rs}`
- `server/src/{anchors.rs,transport/delta/,transport/far/}`

The budget engineer owns the rest of `place`, `node`, `server` and `sim`, including every `mod.rs` and `lib.rs` above those, and adds luggage's empty modules and fields in step 1.
In return the luggage engineer adds four hooks first: a callback as the machine grows, reading an entry back from the log, a reservation in each loaded piece, and the calls from `checkpoint.rs`, `node/receive.rs` and `draft.rs` into the budget.

## What is uncertain

- **The reserve may not fit a small host.** A step within the default budget may take 768 MiB. A node of 1 GiB can promise less, so an agent that now passes by luck could fail. Measure what steps really take first.
- **Full disks can still deadlock.** The argument covers memory only. I have no proof for a ring of full disks, or for many leaders that fill one follower's disk before they hear of it.
- Maps may slow a hop. Step 3 will show it.
- Decoded values are reserved by estimate. Only real processes can check that against resident memory.
- A follower that applies late makes a failover slower.
