# 900. Luggage: an image names the bytes that it only carries

**This is a design that is not yet built.** Only the prototype was measured. [901](901-one-budget.md) says how luggage is counted.

## The problem

A large hop is cheap only while it is quick. An image escapes the store if it leaves within 400 ms, and the third replica within 600 ms. Deltas and deduplication each remember 128 MiB.
We infer that a queue defeats all four: eight agents of 4 MiB made 178 hops/s and wrote 1.3 MB a hop, but a hundred made 48 and wrote 27 MB.

## The prototype

It named `bytes` of 1 KiB or more, and really sent, synced and recovered them. But it freed by a timer, found names by a forgeable marker, and ignored snapshots, backups, far links and accounts. The tests and the simulator were not run.

These are ratios of CPU a hop, against b09fd284 or the variant's own control, on 8 shared cores, mostly in nights of 3 to 6 s. Under 5% is noise.

| experiment | ratio |
|---|---|
| **Luggage alone** | 0.81, 0.85, 0.79 |
| Cargo of 64 bytes | 0.64, 0.77 |
| No deduplication; no deltas; neither | 1.03; 0.94; 0.93 |
| Profile-guided build; huge pages | 0.81; 0.89 to 0.97 |
| Those with BOLT and luggage: the mix; `--talk`; records; money | 0.43; 0.65; 0.76; 0.86 |
| Keeping luggage for 6 s; 20 s (combined, one night) | 0.59; 0.62 |
| No third replica; followers never apply; no writes | 0.83 to 0.90; 0.91; 0.93 |

With paced rounds and slow timers too, 138 µs became 72. Nights of 25 s gained less: 149 to 83. On 32 cores, the prototypes took 123 to 130 µs with luggage, 158 to 168 without, and b09fd284 took 221 to 236.

What failed:

- Releasing offers on the node's thread removed 38% of the runs for acknowledgements, and saved nothing (1.07, 0.99, 1.01).
- Nor did dropping the accounting (1.00) or the leader's committed tables (1.01), sizing buffers once (0.98), or fat LTO with x86-64-v3 (0.98).
- One thread a node gained little (111 µs against 117), and preparing the log on it gained nothing.
- Slow timers stalled one overloaded night with kills for 41 s, against 11. The cause is unknown.
- [260](260-followers-on-standby.md) wrongly bounded the gain by the time in deduplication. Every part of the profile got cheaper, perhaps through fewer cache misses.

## What is named

A *piece* is an immutable stretch of an arena's objects, of 1 KiB to 1 MiB. A save makes pieces of:

1. Each `bytes` or string of 1 KiB or more. A longer one than 1 MiB takes several.
2. Runs of clean objects that it would copy, in stretches of up to 64 KiB, with their lengths. Changing an object dissolves only its piece.
3. Anything else beyond 64 KiB, so that every image is small.

An untouched piece is never read, copied or hashed again. The host lends the machine a reader, as it does for rows. Fuel and the memory budget stay the same.

Only a resident's images, and states left at its place, name pieces. A state that goes to a home or a client is made whole. Step 8 below also cuts up large records and letters, whose lists the runtime writes. Captures reuse only the first kind, since a run may hold objects that they must not reveal.

## Owners and forgery

A name is all 32 bytes of BLAKE3, keyed by the launch's owner. Two owners' equal bytes are two pieces, so neither timing nor room reveals one to the other.

A name grants nothing. Only the encoder writes the list of names, in the image's header, and nothing searches bytes for one. The reader serves only that list, for that owner. Modules, messages and tasks that name a piece are refused. No route takes a name. A node checks each piece's hash on receipt.

## Format 15

- Image version 5, with the list of names and lengths. Eliding an image removes its list too.
- `Lead::Luggage`, first in a record, for names that cannot be elided: a traveller's that leaves a caller, and a restored page's.
- The key `Kind::Luggage`: the names that one resident or left state holds.
- Packet items that bring a piece, ask for one, and say that it is gone.
- A log item for a piece, packs in the engine's manifest, and `luggage/` in backups.

A cluster in format 14 writes and sends none of these, so it can roll back. After `upgrade finalize`, each agent converts at its next save. A place that has yet to switch gives no verdict on an offer with names. If 15 is released first, all this needs 16.

## Where a piece is stored

It first goes into the log, no later than the frame of the first entry that names it, so it costs no sync. The first flush that names it copies it to a *pack*: an append-only file of the engine, outside the sorted files.
That same atomic flush writes its location, and a *reference* (name, group, generation), in a key space of the node's own. So sleepers' pieces take no memory, and compaction never rewrites them.

A sender attaches the pieces that it believes the receiver lacks. If it is wrong, the receiver parks the item and asks, as it does for code. If the answer is "gone", it drops the item as if it were lost.

## When a piece is freed

**A node may free a piece only when it has no handle to it, and no live generation has a reference to it.**

- Every image, entry, step and queued packet in memory holds counted *handles*.
- An entry on disk holds them until the write that drops or replaces it is **synced**. A start rebuilds these before it frees anything.
- A generation is live until it is forgotten. That includes a staged snapshot, a remnant and a lost place's replica.

The node's thread decides. From then on it treats the piece as absent, so a later use stores it again. No drop may overtake another write in the log.
A pack that is half dead is rewritten, and its file stays while any snapshot of the engine reads it.

Unreachable pieces remain as a cache for returning agents, until their space is wanted. No clock takes part.

## Why no named piece is missing

The invariant is local: **a node stores a piece before anything that names it, and frees it afterwards.** No node relies on another's copy.

- **Flush.** The copied state holds handles until its references are durable. A crash leaves the whole flush or none, and the entries still hold theirs.
- **Snapshot.** The sender's pinned base keeps its packs. The receiver fetches what a page's `Luggage` keys name before it flushes that page. Its old generation stays live until the log names the new one.
- **Lazy follower.** An elided image names nothing, and needs nothing. Any other entry waits for its pieces before it is stored or acknowledged, on standby too. Later appends wait behind it.
- **New leader.** It has every committed entry, and so their pieces. It has no hollow resident (`record/stored.rs`).
- **Hop.** The source holds its image until it has committed the verdict. The destination has the pieces before it accepts, and answers a repeated offer without them.
- **Relays.** They pass bytes on and keep nothing. The request goes from end to end, and a loss causes an ordinary retry.
- **Backup.** The pinned cut keeps its packs and handles. The manifest is written only after every named piece is copied and checked. A restore's records name their pieces like any entry.
- **Salvage.** The kept replica's generation and entries remain roots, and its reports are made whole from local pieces.

A piece that is missing anyway means a damaged disk, and never fails an agent.

## What it replaces

- `PutDelta` and `replica/preload.rs`'s abridging, for images with pieces.
- `transport/delta/`, `log/deduplicate.rs` and `anchors.rs`, if the night with records then writes and sends no more. Deltas must be received while format 14 is supported, and old logs must always be read.
- The chunk cache of `transport/far/`. Its compression and window stay.

## The simulator's check

Sending and freeing live in `node`, so the simulator runs them, with pieces of a few dozen bytes and a cache that is often empty.
After each sync, flush and crash, `check/luggage.rs` decodes the durable entries and generations, ignoring the counts, and requires every named piece. After the last `forget`, none may be reachable. Two owners carry equal bytes, and must share no name.

Planted bugs free before the checkpoint's sync, acknowledge on standby without a piece, and ignore a remnant's references.

## Steps

Paths are under `crates/`. No leader makes a piece before step 6, and each step lands with its tests.

1. Names and handles: `primitives/src/luggage.rs`.
2. Image version 5, for bytes and strings: `machine/src/image/{header,save,restore}.rs`, `codec/`, `heap/restored.rs`.
3. Log items and packs: `server/src/log/{item,index,reclaim,recover}.rs`, `server/src/store/`, `engine/src/{packs,manifest}.rs`, `node/src/disk.rs`.
4. Roots, fetching and the check: `node/src/luggage/`, `packet.rs`, `flush/job.rs`, `node/{receive,standby}.rs`, `replica/{checkpoint.rs,snapshot/}`, `place/src/{record/stored,store/keys,state/flush}.rs`, `sim/src/check/luggage.rs`.
5. Backups, salvage and whole states: `config/src/backup/`, `node/src/{replica/backup,node/salvage}.rs`, `place/src/state/{left,restore,salvage}.rs`, `inspect/gather.rs`.
6. Switch it on, and measure: `place/src/step/run.rs`, `leader/draft.rs`.
7. Pieces of the second and third kinds: `machine/src/image/codec/{parts,encode}.rs`, `save.rs`.
8. Records and letters over 1 MiB become pieces, for 901: `place/src/record/stored.rs`, `handoff/letter.rs`, `node/src/encoded.rs`. A record's are keyed by its place.
9. Delete what is replaced, one measurement each.

## What is uncertain

- **Records may gain little.** An exact save renumbers objects, which renames their pieces. It may have to trace without renumbering. Changes that are scattered may dissolve every piece. Prototype step 7 early.
- Full hashes and counted handles cost more than the prototype paid.
- Millions of sleepers of 4 KiB would each add keys and a read. It may be better to park small agents whole.
- In a large cluster agents seldom return, so little is saved, and a wrong belief costs a round trip.
- A cancel on a full disk relies on `KeepState`, whose delta must then name only pieces that the resident has.
