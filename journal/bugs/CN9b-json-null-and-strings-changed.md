# CN9b. JSON's `null` became SQL's `NULL` when it was read and written back, and a JSON string that spelled an object became that object.

**Found by** an independent tester (a model).

**Cause.** Each is read as a Python value that means something else as a parameter.

**Fix.** A transaction that writes, and passes such a value as JSON, raises `TypeError` ([decision 660](../decisions/660-json-values-with-two-meanings.md)).

**Test.** `a_value_that_is_read_and_written_back_is_unchanged` in `crates/cli/tests/cluster/sessions.rs`.

**Cost.** An agent that has read JSON's `null` must write `$1::text::jsonb` to pass SQL's `NULL` as JSON.

**What is left.** A transaction that only reads still takes `None` for `NULL`. So does an agent that has the `None` from a message or a table.
