# CF5. A second restore forgets the first one's repeats

A cluster is backed up, and then commits a booking. It is restored, `resource resume` counts the repeat, and the restored cluster is backed up and restored in turn. The agent's statement then reaches its deadline, and raises `TimeoutError`, "and has had no effect". The booking is in the database, so a program that falls back books twice. After one restore it rightly raises `InDoubt`.

**Found by** an independent tester (a model).

**Cause.** `begin_lapse` in `place/src/leader/outside/evidence.rs` replaces the state's `Lapse`, and so clears `has_repeats`. The next fence finds the counts that `resource resume` had recorded, so `is_clean` takes the database to have had nothing. A new lapse should keep that flag from one that has not ended. `accept-loss` calls the same function.

**Test.** `second_restores:deadline-after-two-restores` in `tests/cases/`. Its control restores once.

**Fix.** A new lapse keeps `has_repeats`, even from one that has ended: the safe answer then depends on no clock. `going_back_again_does_not_forget_a_databases_repeats` is the transcript.

**Cost.** In a place that has ever accepted repeats, a database's deadlines raise `InDoubt` for a day after each later restore.
