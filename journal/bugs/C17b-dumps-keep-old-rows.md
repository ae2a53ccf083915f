# C17b. Dumps kept up to 64 old copies of a table in a leader's memory.

**How it showed.** A client replaced one row of 20 MiB and dumped the table, again and again. The node grew by 20 MiB each time, to 1.2 GB in 20 s.

Who found it was not recorded.

**Cause.** When a dump's first page needed more memory than had been reserved, the leader kept a snapshot that nobody knew of, for a minute. Snapshots were
also bounded only by their number, and each held all of the place's tables.

**Fix.** Such a snapshot is dropped at once. A snapshot holds one table, and a place keeps 128 MiB of them, or two of any size. A further dump waits until
one has finished or has been idle for 10 s, so that many dumps no longer displace each other either.

An agent's `add` could also still make a row whose key was too long to be loaded from a dump. It now has the same limit as `put`.

**Test.** `dumps_keep_only_a_few_old_copies_of_a_large_table` in `crates/place/tests/transcripts/clients.rs`, and
`test_an_agent_adds_no_row_that_could_not_be_loaded_again` in `python/tests/test_client.py`.

**Cost.** A third dump of a large table at one place waits for its turn.
