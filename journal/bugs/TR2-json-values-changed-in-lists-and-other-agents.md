# TR2. JSON's `null`, and strings such as `"7"`, changed when they went back in a list, or when another agent had read them.

**Found by** an independent tester (a model).

**Cause.** Only whole parameters were checked, and only the agent that had made the query remembered a `null`.

**Fix.** Lists are checked too, and the row itself remembers ([decision 732](../decisions/732-rows-remember-their-nulls.md)).

**Test.** `none_is_refused_as_json_once_an_agent_has_taken_a_json_null_from_a_row` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** A row with a JSON `null` is of a subclass of `dict`.

**What is left.** A `None` that reaches another agent without its row, or in a row that has passed through a table, is stored as `NULL`. `a_json_null_that_another_agent_has_taken_from_its_row_is_not_stored_as_null` is expected to fail.
