# H7b. An agent that asked for tables with very long names took gigabytes outside its budget.

**How it showed.** An agent called `resource` with a new name of 1 MB each time, and caught the error. Its node held 2,600 MB after 20 s. Its owner's token was not limited to some tables.

Who found it was not recorded.

**Cause.** A long step keeps the name of each table that it has asked for, to check later that it is still absent. Only fuel bounded those.

**Fix.** A name that is too long for any table is refused before it is kept, and the error quotes only its start. The node then held 48 MB.

**Test.** `a_name_that_is_too_long_for_a_table_is_not_kept`, in `crates/place/tests/transcripts/bounds.rs`.

**Cost.** None.
