# DS7: `retry --code` is refused after a lone SQL statement

**Found by:** An independent tester (a model), on real processes.

**How it showed:** The refusal spoke of a committed transaction, although the program had no block.

**Cause:** Every receipt was taken for a block that must be replayed. A lone statement's is only an answer.

**Fix:** Only a block's receipt prevents new code.

**Test:** `an_agent_takes_new_code_after_a_lone_statement` in `crates/cli/tests/cluster/corrections.rs`.

**Cost:** None.
