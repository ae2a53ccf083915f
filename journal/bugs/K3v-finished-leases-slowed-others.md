# K3v. One owner's finished leases slowed other owners, and restarts

**How it showed.** One owner finished a lease in each of 50,000 batches, and forgot none. Another owner's `run` took 5 s beside those writes, and the cluster took 37 s to serve again after a restart.

A review of [K3r's fix](K3r-a-finished-launcher-seemed-dead.md), which caused it, found it.

**Cause.** Finished leases are now kept until their batch is forgotten. To keep a pool to its limit, a place looked through all its leases whenever a launcher began or ended, and again when it replayed its log.

**Fix.** A place keeps an index of the leases that have not finished, and looks only through those, or through one batch's. The index is rebuilt when a checkpoint is read, so no format changes.

**Test.** `a_lease_is_not_slowed_by_the_finished_ones_of_other_batches`, in `crates/place/src/leases.rs`.

**Cost.** The index holds a second copy of the keys of unfinished leases, of which an owner has about 2,000 at most.
