# TE6b. A function's `setseed` fixed the random numbers of the next agent on its connection.

**Found by** a review.

**Cause.** No reset takes a seed back, and the session was closed only if the agent's own statement had the word.

**Fix.** Each reset sets a new random seed.

**Test.** `a_functions_seed_reaches_no_later_transaction` in `crates/cli/tests/cluster/sessions.rs`.

**What is left.** The name of a custom setting that a function has made stays, with the value `''`. We looked for a way to remove or find such names. With PostgreSQL 15 one survives `discard all`, and neither `pg_settings` nor `show all` lists it. Only a new connection for each transaction would do. `the_name_of_a_functions_setting_reaches_no_later_transaction` is expected to fail.
