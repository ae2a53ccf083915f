# Y18k. After `getstate` or a copy, a `Random` that was never seeded gave all children the same numbers.

**How it showed.** Four children that drew from one `random.Random()` got four numbers. After a `deepcopy` of it in their parent, they got one.

**The cause.** `getstate` has to give the generator a state, which each child then copied. The fix of Y18 covered only the generator behind `random.random`.

**The fix.** Such a state lasts for its owner and for the next child, so a program can still record it and repeat that child's draws. In later children the generator is unseeded again.

**The test.** `tests/agents/children_of_a_shown_state.py`.

**What it cost.** A later child no longer follows the recorded state, even if the children before it drew nothing, for that is not known when it is made. Call `getstate` just before the `spawn`, or seed the generator.
The owner and that next child draw the same numbers if both draw, as they would after a fork in CPython. An inner agent that hops takes a plain copy.
