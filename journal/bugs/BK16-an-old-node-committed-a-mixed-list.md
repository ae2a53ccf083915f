# BK16. A node of 0.3 committed a list that both releases refuse

**How it showed.** `[1, "a"]` went into a `text` column as JSON text.

An independent tester (a model) found it.

**The cause.** The library left the refusal to the driver, with an OID that means "any type" to 0.3.

**The fix.** Such a list goes in a form that 0.3's server refuses, and that later drivers read as JSON ([decision 1042](../decisions/1042-parameters-across-releases.md)).

**The tests.** `its_node_changes_no_list_of_our_programs`, in `crates/cli/tests/cluster/rolling/from_its_json.rs`.

**What it cost.** While an older node leads, the refusal is a `SqlError`, and 0.3 refuses such a list for a `jsonb` column too.
