# BK3. A reader of an unknown owner got every table

**How it showed.** An owner was limited to one table, and her token expired and was forgotten. A reader's token for her then dumped any table. So did one for a mistyped name.

**Found by** an independent tester (a model).

**Cause.** A name that the map did not list counted as one without limits.

**Fix.** Such a reader is refused, unless it names its tables.

**Test.** `a_reader_gets_no_tables_from_a_name_that_is_unknown_or_forgotten` in `crates/map/src/access.rs`, and `a_reader_of_a_mistyped_owner_gets_no_token`. One test of the console made a reader for no owner, and now makes the owner first.

**Cost.** A reader of all tables needs its owner's token to be made first.
