# Y18g. Children drew the same number from an unseeded `random.gauss`

**How it showed.** After the parent had called `random.gauss` once, six children all got one value from their first call.

Who found it was not recorded.

**The cause.** `gauss` makes two numbers at a time, and each child copied the spare one.

**The fix.** An unseeded generator keeps no spare number.

**The test.** `tests/agents/children_are_reseeded.py`.

**What it cost.** An unseeded `gauss` draws twice as many random bytes.
