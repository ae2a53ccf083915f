# C17 (L11, D11). A table that the cluster had accepted could not be dumped, or its dump could not be loaded.

**How it showed.** `table dump` exited 2 for a table of over 512 MiB. `table load` refused rows that agents had written, and Python raised
`RecursionError` on a deep result.

Independent reviews of the commands and clients, of places and of storage reported this bug before the round of fixes.

**Cause.** A dump was one scan. Agents and clients had different limits on a row's size and depth. Python's `json` recurses.

**Fix.** A place's leader keeps a snapshot of its tables for a dump, and gives it out in pages. A row has one limit for everybody: 33 MiB, nested 998
deep, so that a scan can still be read. The Python client reads and writes deep values without recursion.

**Test.** `a_dump_is_one_snapshot_in_pages_that_fit` in `crates/place/tests/transcripts/clients.rs`, and
`test_the_deepest_row_can_be_read_and_loaded_again`.

**Cost.** An agent's `put` of a row over 33 MiB now raises `ValueError`. A client holds a place's rows in memory until it has all of them, and begins
that place again if its leader changes. There is a new route and a new command.
