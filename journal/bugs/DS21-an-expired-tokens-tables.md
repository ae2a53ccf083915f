# DS21: new code reached the tables of an expired token

**Found by:** An independent tester (a model), on real processes.

**How it showed:** A launch was held under a token that could use `payroll`. That token expired, and its owner's next one could not use the table. `retry --code` with the new token read it.

**Cause:** [DS3's check](DS3-new-code-keeps-lost-tables.md) was skipped unless one of the owner's tokens had been revoked, because all valid ones have the same tables. A token that expires is not revoked.

**Fix:** The launch's tables are always compared with the caller's.

**Test:** `new_code_gets_no_table_of_a_token_that_has_expired` in `crates/cli/tests/cluster/corrections.rs`.

**Cost:** One more request for each launch, if the token is limited to some tables.
