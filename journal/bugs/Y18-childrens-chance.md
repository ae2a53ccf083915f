# Y18. Children drew the same "random" numbers

**How it showed.** After `random.getstate()` or `random.seed(n)`, every child drew the same numbers. So did children that seeded a generator from the time.

An independent review of the language reported this bug before the round of fixes.

**The cause.** A child copies its maker's module state, the shared generator included. All the steps of one turn were given the same time of day.

**The fix.** A child or server starts with the shared generator unseeded, as CPython's does after a fork. If an inner agent hops away with a state that only `getstate`
had made, its caller's generator is unseeded again. Each step of a place gets a time at least a microsecond after that of the step before it.

**The tests.** `tests/agents/children_are_reseeded.py`, and `the_steps_of_one_turn_read_different_times` among the transcripts of `place`.

**What it cost.** A child that is to draw a known sequence must seed for itself, or be given a `Random`. A step's time can be ahead of the host's by a microsecond for each step of its turn,
and a timeout of `receive` is longer by as much, so that the agent never sees it end early.

**What is left.** An inner agent that hops keeps a generator that the program seeded, as does its caller, because a hop must not be seen. That is [Y18b](Y18b-travellers-seeds.md).
