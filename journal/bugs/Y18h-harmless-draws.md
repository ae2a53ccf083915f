# Y18h. `join` stops a program that draws a seeded number twice, even if its result does not depend on the number

**How it shows.** After `random.seed(1)`, inner agents hop and then draw only in a branch, a handler or a method: to shuffle rows that they sum, or for the jitter of a retry. The second `join` is `Unsupported`. These gave CPython's result before the fix of Y18e.

Who found it was not recorded.

**The cause.** The travellers leave with one sequence, since none is bound to draw. `join` sees that two of them drew the same numbers, and cannot see what became of those.

**What was tried.** Of 18 seeded programs that were compared with CPython, three stop for this reason, and one for a draw before the join of a traveller whose loop was empty (Y18d). No other stopped.

- Undoing the stop would give every traveller of a seeded simulation the same samples, silently. That is the worse bug.
- Giving each traveller that might draw a sequence of its own [was built](Y10c-the-caller-cannot-know.md), and passed this case. It silently changed the numbers of callers whose travellers drew nothing, and those are right today.

**Why no fix closes it.** Let two travellers each draw a number in a branch, and return `resource("inventory").get("weight") * number`. With a weight of 0 the results do not depend on the numbers, and with 1 they do.
The second leaves before anybody knows whether the first draws, so it cannot be given CPython's number both when the first does and when it does not. In one of those runs it computes with a wrong number, and `join` must stop or let that pass.
To stop only for the weight of 1, it would have to know what the traveller would have done with the other number. That means running it again, and its writes to tables are committed by then.

So the stop stays. Its message says to join each traveller first, or to give each a `Random`.

**The test.** The case `travellers-shuffle-harmlessly`, which is expected to fail.
