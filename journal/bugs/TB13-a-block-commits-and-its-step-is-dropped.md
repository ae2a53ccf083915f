# TB13. A block that ran out of memory committed, although its step was dropped.

**How it showed.** The database had 53 payments, and the output 52.

**Found by** an independent tester (a model).

**Cause.** Saving a machine can find it over its budget, and only the step after the commit saved it.

**Fix.** The rehearsal saves the machine before it commits, and rolls back if that fails.

**Test.** `a_block_does_not_commit_if_its_agent_could_not_be_stored_afterwards` in `crates/place/tests/transcripts/attempts.rs`.

**Cost.** One more save for each block.
