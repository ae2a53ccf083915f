# C18d. `forget` succeeded beside a launcher that was paused for 4 s.

**How it showed.** `forget` exited 0, the `launch` then failed with `forgotten`, and the batch's name could not be used again.

A review of the clients found it.

**Cause.** `forget` had a rule of its own, by which a launcher was dead after 3 s without a renewal. Readers wait for 8 s, and leave out outages.

**Fix.** `forget` follows the leases with the readers' `LeaseWatch`. It is refused if a launcher writes its lease meanwhile, and goes on once every open lease has been given up.

**Test.** `a_launcher_counts_as_live_until_it_has_been_silent_for_a_whole_lease` in `crates/api/src/lease.rs`, and the case `clients:forget-spares-a-paused-launcher`.
The case `clients:forget-outlasts-a-dead-launcher` shows that a dead launcher's batch can still be forgotten.

**Cost.** Forgetting the batch of a dead launcher takes 8 s instead of 3, unless a reader has already given its lease up.
