# Y7d. The memo that an alias's `__deepcopy__` received was not a dict

**How it showed.** In that method `type(memo) is dict` was false, and the memo could not be iterated or measured. Both had worked before the fix of Y7c.

Who found it was not recorded.

**The cause.** That fix passed a view of the memo, in which `id(self)` stood for the alias.

**The fix.** The method gets the memo itself. While it runs, the alias trades keys with whichever object is under its `id`, and the memo notes the trade, so that a nested `deepcopy` still tells the two apart (`copy.patch`).

**The test.** `tests/agents/aliases_are_copied_apart.py`, which also copies a ring of two aliases and their original.

**What it cost.** `deepcopy` makes one more call for each object. While an alias's method runs, the memo has one more key, which is -1.
