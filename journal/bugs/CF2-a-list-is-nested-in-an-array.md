# CF2. A list of dicts is nested in an array of JSON values

`update orders set last_change = to_jsonb($1), lines = lines || $1`, where `lines` is a `jsonb[]`, commits `[[{"sku": 1}, {"sku": 2}]]`. Release 0.4 appends the two items, and so does this release if the two assignments change places. The reference says that `||` "appends its items to a document and to an array alike", or else raises `TypeError`.

**Found by** an independent tester (a model).

**Cause.** `choose_form` in `outside/src/postgres/inference.rs` takes the server's first refusal, from `to_jsonb`, to mean that the list is only converted. It then makes it JSON without looking for `||`. The server never got as far as the second use. Likewise, `set doc = doc || $1, docs = docs || $1` nests it in `docs`, where no single type is right.

**Test.** `shared_parameters:list-converted-first` in `tests/cases/`. `list-used-twice` has the other order.

**Fix.** The first refusal is no longer evidence. If the statement may join or index, each use of a list is parsed as a parameter of its own. A use that wants an array makes it one, and uses that disagree raise `TypeError`. A list is "only converted" if the statement also accepts a `pg_lsn` there, which nothing joins or indexes. `check_lists_of_dicts` in `json_parameters.py` has both statements.

**Cost.** A round trip for each use of such a list. Past about 250 uses, it raises `TypeError`.
