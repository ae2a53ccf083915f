# Y5b. One string key made a dict of dataclasses with descriptors run out of fuel

**How it showed.** Filling a dict with 30,000 such keys ran out of fuel if it also had the key `"all"`. It had worked before the fix of Y5.

Who found it was not recorded.

**The cause.** That fix made them custom keys, which the program hashes. A custom key may equal a built-in one, so each lookup went through all the entries to find the built-in keys.

**The fix.** The table keeps a cache of the positions of its built-in keys, and a lookup pays only for those.

**The tests.** The case `descriptor-keys-beside-a-string`. `tests/language/hash/custom_keys_among_built_in_ones.py` checks that the cache follows the table.

**What it cost.** Some memory for each built-in key of a table in which a custom key has been sought. The budget does not count it, as it does not count the index.

**The second fix.** Thousands of each kind in one table still ran out of fuel. That cache is now an index by Python's hash (`heap/dict/by_hash.rs`), so a lookup pays only for the keys that match.
An object has no hash until it has an id, so the keys of a table with 64 custom ones are given ids, which their agent carries. The tests are `thousands_of_custom_keys_are_cheap_beside_thousands_of_any_other_kind`
and the case `descriptor-keys-among-many-strings`.
