# Y5b. One string key made a dict of dataclasses with descriptors run out of fuel

**How it showed.** Filling a dict with 30,000 such keys ran out of fuel if it also had the key `"all"`. It had worked before the fix of Y5.

**The cause.** That fix made them custom keys, which the program hashes. A custom key may equal a built-in one, so each lookup went through all the entries to find the built-in keys.

**The fix.** The table keeps a cache of the positions of its built-in keys, and a lookup pays only for those.

**The tests.** The case `descriptor-keys-beside-a-string`. `tests/language/hash/custom_keys_among_built_in_ones.py` checks that the cache follows the table.

**What it cost.** Some memory for each built-in key of a table in which a custom key has been sought. The budget does not count it, as it does not count the index.

**What is left.** Thousands of each kind in one table still run out of fuel (`descriptor-keys-among-many-strings`). That needs a second index, by Python's hash, which was not built: the hash of a key may be unknown until the program asks for it.
