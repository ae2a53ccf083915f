# KB12. A node of 0.3 takes a bare text in a read for JSON

**How it shows.** During an upgrade from 0.3, a new program passes `'7'` for a JSON parameter of a query. A node of this release raises `TypeError`, and one of 0.3 reads the number 7, as its own manual says. A write is refused by both.

**Found by** a reviewer (a model), from the code.

**Why it stays open.** The old node cannot be changed, so only the parameter's encoding could make it refuse. We went through all that its driver knows:

| encoding | what a node of 0.3 does |
|---|---|
| An OID that it does not know, or 2 | It accepts the value as JSON. |
| 4 or 5, which programs send now | It refuses only a transaction that writes. |
| 1, 3 or 6 | It sends invalid JSON, but also makes a `text[]` of every parameter that is plain text. |
| `text` | It refuses JSON, and also a date, an enum and every other type for which a `str` may stand. |

`None` has no text to spoil at all. So any fix would refuse ordinary statements on such a node, which is worse than the bug.

**Test.** `its_node_refuses_a_bare_text_as_json_in_a_read`, in `crates/cli/tests/cluster/rolling/from_its_json.rs`, is expected to fail.
