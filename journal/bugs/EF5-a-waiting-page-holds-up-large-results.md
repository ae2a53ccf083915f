# EF5. A loss recovery that waits for an offline depot holds up large results elsewhere.

**How it shows.** In a cluster of three regions, 12,000 agents sleep at depot-0, and their home is in the third region. An empty depot of the second is declared lost, and the third region freezes in the middle of the loss recovery.
A new launch at depot-0 that returns 3 MB then counts as running until the region is back. One with a small result ends as usual, and so does the large one if the region freezes after the recovery.

An offline place is to hold up only the agents that go there, and the batches that start there.

**Found by** an independent tester (a model).

**Cause.** This is from reading. `Report` is now a walk, whose next page waits until the letters of the last have arrived (`awaits_letters_of_walk`).
`turn_of` in `place/src/leader/load.rs` leaves that page at the head of its owner's queue of large outcomes. So every `Stored::Copy` and large `Stored::Parts` of that owner at that place waits behind it. A page needs a queue of its own.

No command shows the phase of a recovery, so the case tries up to ten moments.

**Test.** `waiting_walks:frozen-during-a-recovery` in `tests/cases/`. Its control is `frozen-after-a-recovery`.
