# DS3: `retry --code` runs an owner's new code on tables that it has lost

**Found by:** An independent tester (a model), on real processes.

**How it showed:** A token for `inventory` alone read and overwrote a row of `payroll`.

**Cause:** A launch keeps the tables of the token that launched it, and a retry never compared them with the caller's.

**Fix:** If the owner has had a token revoked, the node asks for the launch's tables, and refuses unless the caller has them all. The budget is lowered to the caller's ceilings.

**Test:** `new_code_gets_no_more_than_its_token_has` in `crates/cli/tests/cluster/corrections.rs`.

**Cost:** The question needs format 14. Before `upgrade finalize`, such an owner's new code is refused, and the operator can supply it.
