# Y18b. Inner agents that hopped drew the same numbers from a seeded generator

**How it showed.** After `random.seed(1)`, three calls of `agent(draw)`, each of which hopped and then drew, gave one number three times.

Who found it was not recorded.

**The cause.** An inner agent leaves with a copy of its caller's module state. CPython's caller would go on after the numbers that `f` takes, but ours goes on before anybody knows how many those are.

**The fix.** If the rest of the traveller's code is bound to draw, the caller seeds its generator again from that generator's next bits. The traveller has CPython's numbers. The caller and later
travellers have other numbers than CPython's, as children have, but those still follow from the seed. If the traveller might not draw, nothing changes, because the caller's numbers may then be CPython's.
`globals_ahead` in `agent/departure.rs` decides. It follows the code outside branches, into loops, comprehensions and global functions.

**The test.** `tests/agents/travellers_draw_other_numbers.py`, whose output is CPython's.

**What it cost.** At first every loop counted as running at least once, so a caller lost CPython's numbers if its traveller drew only in an empty loop. Now `empty_loops` leaves out
a loop that the variables of the traveller's frames already show to be empty, such as one over `range(count)` or `rows.items()`. The same test shows it.
Any other loop still counts, and so does code after a failure. That is Y18d, which [`join` now corrects](Y18e-join-corrects-the-guess.md) where it can.
Counting no such loop would give all travellers that draw for each row of a depot's table the same numbers again, which is the worse bug.

**What is left.** A traveller that draws only in a branch still shares its numbers, which is Y18c. Two runs can be alike up to the caller's next draw, and differ in whether the traveller, elsewhere, takes the branch.
So no rule gives CPython's numbers in both, unless the caller waits for the traveller's end, which `agent` promises not to do. [The whole argument](Y10c-the-caller-cannot-know.md) covers Y18d too.
