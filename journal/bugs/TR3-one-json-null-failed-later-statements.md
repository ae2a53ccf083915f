# TR3. After one JSON `null` in any result, correct statements with a `None` failed.

**Found by** an independent tester (a model), before any release had it.

**Cause.** The query marked the agent, even if it never used the value. And a transaction that only might have written, as any may beside `dblink`, counted as a writer.

**Fix.** Only taking the value from its row marks the agent ([decision 732](../decisions/732-rows-remember-their-nulls.md)), and only a transaction that has an id or a foreign write is refused.

**Test.** `none_is_refused_as_json_once_an_agent_has_taken_a_json_null_from_a_row` in `crates/cli/tests/cluster/sessions.rs`.

**What is left.** An agent that has taken such a value must still write `$1::text::jsonb` for `NULL`.
