# Y9l. An `islice` that had ended kept the rest of its list alive.

**How it showed.** After `list(islice(rows, 1))`, weak references to the rows still gave them as long as the `islice` was held, and a generator in the list stayed open. A `pairwise` kept its last item.

Who found it was not recorded.

**The cause.** The native iterator inside them never let go of its sources, and the object around it held them too.

**The fix.** Only the native iterator holds them, and it drops them when it ends.

**The test.** `tests/language/library/ended_iterators_let_go.py`.

**What it cost.** Nothing.
