# TE5. Values read from JSON were not what they showed

**How it showed.** A list that equalled `["bolt"]` was stored in a `text[]` with quotes inside. JSON text from a JSON field was no longer parsed, and 140 KB counted as over 256 KiB.

An independent tester (a model) found it, in a fix that had not been released.

**The cause.** The fix of CN9 sent such values back as JSON whatever the statement wanted, and counted their originals as read.

**The fix.** Only a value that would change silently is marked, and it is plain unless the statement wants JSON. Originals do not count against a writer's limit.

**The tests.** `a_value_that_is_read_and_written_back_is_unchanged`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** An array of JSON lists raises if it is written back. A JSON string that spells an object goes back as the object.
