# Y18k. After `getstate` or a copy, a private `Random` that was never seeded gives all children the same numbers.

**How it showed.** Four children that drew from one `random.Random()` got four numbers. After a `deepcopy` of it in their parent, they got one.

Who found it was not recorded.

**The cause.** `getstate` has to give the generator a state, and each child starts with a copy of its maker's objects.

**Why we left it.** Children of a fork do the same in CPython, which reseeds only the generator behind `random.random`. So this is what the program says, and docs/language.md now spells it out.

**What we tried.** We let such a state last only for its owner and the next child. A program that records a state and has several children replay it then silently got other numbers, so we took that out again.
