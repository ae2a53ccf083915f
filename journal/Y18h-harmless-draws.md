# Y18h. `join` stops a program that draws a seeded number twice, even if its result does not depend on the number

**How it shows.** After `random.seed(1)`, inner agents hop and then draw only in a branch, a handler or a method: to shuffle rows that they sum, or for the jitter of a retry. The second `join` is `Unsupported`. These gave CPython's result before the fix of Y18e.

**The cause.** The travellers leave with one sequence, since none is bound to draw. `join` sees that two of them drew the same numbers, and cannot see what became of those.

**What was tried.** Of 18 seeded programs that were compared with CPython, three stop for this reason, and one for a draw before the join of a traveller whose loop was empty (Y18d). No other stopped.

- Undoing the stop would give every traveller of a seeded simulation the same samples, silently. That is the worse bug.
- Giving each traveller that might draw a sequence of its own would silently change the numbers of programs in which only one of them does, or only their caller, and those are right today.

So the stop stays. Its message says to join each traveller first, or to give each a `Random`.

**The test.** The case `travellers-shuffle-harmlessly`, which is expected to fail.
