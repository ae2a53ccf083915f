# CN10b. A function that always raised 40001, and a statement that crashed the database, were tried for ever.

**Found by** a review: [decision 532](../decisions/532-which-failures-can-pass.md) had left them.

**Cause.** Both look like faults that pass.

**Fix.** An error says which routine raised it, so a function's conflict is counted, and reaches the program the 24th time in a row. At a crash, the server warns every client but the one whose process has died. A statement that goes unwarned through 12 recoveries of one postmaster raises 57P02.

**Test.** `a_conflict_that_a_function_always_raises_reaches_the_program` and `only_the_statement_that_crashes_the_database_fails` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** A function that asks for a retry for over 12 s on end now fails its transaction.

**Later.** [CN10c](CN10c-more-calls-that-never-ended.md) ended more such calls, and [TR15](TR15-a-short-conflict-failed-an-agent.md) raised the limit for conflicts.
