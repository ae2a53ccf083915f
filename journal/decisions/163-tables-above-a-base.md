# A table is an overlay above a base

## The problem

To keep rows on disk, a place must read what its host has stored, hand over what has changed, and then drop that from memory. It has two states that go on changing meanwhile.

## Choices

| question | chosen | the other way |
|---|---|---|
| What is the overlay? | The packed pages of `store/rows.rs`, with an empty value as a tombstone. A table with no base is then what it was, so nodes pay nothing until they flush. | The plan was to delete that file, and use a persistent tree. But a tree's entry takes several times a small row, and overlays will be most of a node's memory during a load. |
| How are flushed changes dropped? | By comparison with the copy that was flushed. The same code serves both states, and a failed flush needs no undoing. | Layers, or a log index on each change. The speculative state is ahead of the committed one, so their layers would be cut at different records. An index costs eight bytes a row. |
| Can a read fail? | No. The host gives the base a function that ends the process. | A `Result` from every read would reach all of `State::apply`, which cannot fail. |
| Iterators or visitors? | Visitors, so that a row is borrowed from the engine's block. | An iterator behind a trait must own each row. |

Comparison has one trap. A row that is written, copied for a flush, and then deleted leaves no tombstone, because the old base lacks it. The new base has it, so `rebase` adds the tombstone.

## What the tests found

Every transcript's leaders now flush as they go, and must stay equal to followers that never do. Two transcripts failed: the room of a large row came free late if the row was in the base. A table now counts its large rows, so that only a table that has some reads the base for this.

## What is left

No node flushes yet. When one does:

- Each write reads the old row, to keep the table's totals, at followers too. That is about 8 µs when the row is not in the overlay ([162](162-the-engine.md)).
- `State::size_bytes` counts rows in the base as memory.
- A scan passes over tombstones without paying fuel. A table that is used as a queue would be quadratic between two flushes.
- `state/backlog.rs` makes the committed size lag, and `rebase` ends that lag. Nothing may depend on it.
