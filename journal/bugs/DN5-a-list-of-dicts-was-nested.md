# DN5. A list of dicts was nested instead of appended

**How it showed.** `doc->'events' || $1` with `[{"a": 1}]` committed `[[0], {"a": 1}]`. Every other list was appended.

An independent tester (a model) found it.

**The cause.** A list of dicts was declared `jsonb[]`, and JSON was tried only if the server refused that. `jsonb || jsonb[]` is `array_prepend`.

**The fix.** Such a list is what the server infers for it. Otherwise it is JSON, or raises `TypeError` if the statement may join or index it ([decision 1042](../decisions/1042-parameters-across-releases.md)).

**The tests.** `check_lists_of_dicts`, in `crates/cli/tests/cluster/programs/json_parameters.py`, and `its_node_changes_no_list_of_our_programs`, in `crates/cli/tests/cluster/rolling/from_its_json.rs`.

**What it cost.** Two to four round trips for a statement with such a list, where a `jsonb` column used to cost a second run. Programs that were launched earlier keep the old meaning.
