# Y7c. `copy.deepcopy` and `pickle` gave every alias of an instance the contents of the first

**How it showed.** Two children each changed a module's instance and returned it, with the counts 2 and 3. A deep copy of the two results had the counts `[2, 2]`, and so had a pickle.
Both gave `[2, 3]` before the fix of Y7b.

Who found it was not recorded.

**The cause.** That fix made a changed copy an alias, which has the `id` of the receiver's own instance. The memos of both modules go by `id`.

**The fix.** The memos now go by `_own_id`, which is `id` except that an alias has its own (`copy.patch` and `pickle.patch`). An alias's `__deepcopy__` gets [a memo](Y7d-the-memo-is-a-dict.md) in
which `id(self)` stands for the alias, so `memo[id(self)] = new` still ends a cycle. An alias that a program has put in the memo as its own copy is still shared.

**The test.** `tests/agents/aliases_are_copied_apart.py`.

**What it cost.** `deepcopy` asks for two ids of each object instead of one, and so takes a little more fuel. The machine has one more native, so the pin of the format of modules has changed.

**What the rule still means.** `is`, `id` and `hash` still take an alias for its original, so a set, or a program's own table by `id`, keeps only one of them.
If a program puts a *different* object in the memo under the `id` of an alias, from outside that alias's `__deepcopy__`, it replaces only the original.
