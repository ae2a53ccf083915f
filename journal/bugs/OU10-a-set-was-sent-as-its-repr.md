# OU10. A set, a range or a dict's view in `params=` was sent as its `repr`, and `Response.json()` raised a plain `ValueError`.

**Found by** an independent tester (a model).

**Cause.** Only lists and tuples repeated their field. The response is parsed natively, without the module `json`.

**Fix.** Those collections, deques and iterators repeat it too. A program that has imported `json` gets `JSONDecodeError`.

**Test.** `any_collection_repeats_its_field_and_bad_json_raises_the_usual_error` in `crates/cli/tests/cluster/responses.rs`.
