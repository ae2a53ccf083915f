# KN9. Retiring with `drop_tables` over HTTP lost rows that were confirmed after the request.

**How it showed.** The place's last agent wrote a row after the request, so no dump could have it. The place retired, and the row was nowhere.

**Found by** a review of the documented limits.

**Cause.** The request sets a flag in the map, and the rows go whenever the place is empty. A late copy of it could also set the flag again after `save_tables` had cleared it.

**Fix.** Each node writes the rows to `dropped/` before it deletes such a replica, as it does for a lost place.

**Test.** `the_nodes_keep_what_is_written_after_a_request_to_drop_the_tables_unsaved` in `crates/cli/tests/cluster/saved_tables.rs`.

**Cost.** The files take room until the operator deletes them. A node whose disk cannot hold them keeps the replica.
