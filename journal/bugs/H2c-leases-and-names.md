# H2c. Leases, sessions and the names of closed batches were in no account of memory.

**How it showed.** An owner took a lease on a new batch and forgot it, again and again. Every place kept each name, and its counted size stayed at zero.

Who found it was not recorded.

**Cause.** They were taken to be too small to count. But names are kept for ever, at every place.

**Fix.** They are counted, leases and names by owner. A new lease, or a launch, is refused if the owner's names have outgrown its share and the room that is left. `cancel`, `forget` and renewals are never refused.

**Test.** `leases_and_the_names_of_closed_batches_are_counted_and_bounded`, in `crates/place/tests/transcripts/room.rs`.

**Cost.** An owner that has closed very many batches loses its share of a full place. States have new fields.
