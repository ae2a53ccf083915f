# Y18e. The caller of `agent(f)` kept a wrong guess even after it had joined `f` (parts of Y10c, Y18c and Y18d)

**How it showed.** After `agent(f).join()`, a seeded caller drew the numbers that `f` had drawn in a branch, or other numbers than CPython's if `f`'s loop had been empty. It got back a context variable or a
precision that `f` could have restored and had not. The last two had been right before the fixes of Y18b and Y10. Travellers that were out together drew the same numbers, and nothing said so.

Who found it was not recorded.

**The cause.** The caller [must guess](Y10c-the-caller-cannot-know.md) at the hop what `f` will do, and nothing ever checked the guess.

**The fix.** An inner agent's result now carries the last state of the seeded generator, its precision and rounding, and the ids of the values of its context variables. `join` compares those with the guess.

| since the hop, the caller has | `join` |
|---|---|
| not used the generator | goes on where `f` ended, which gives CPython's numbers |
| drawn, or let another traveller draw, the same numbers as `f` | stops with `Unsupported` |
| drawn other numbers because `f` was expected to draw, and no such traveller did | stops with `Unsupported` |
| not set the variable, precision or rounding | gives the variable its value from the hop, if `f` ended with that, and takes the last precision or rounding of an `f` that changed it before the hop |
| read such a variable of the program's, and got the wrong value | stops with `Unsupported` |
| seeded the generator, or set the value itself | changes nothing |

A stream is now taken back only if the rest of `f` could assign to it, and no longer if it merely reads it.

**The tests.** `tests/agents/join_corrects_the_callers_guess.py`, whose output is CPython's, and `join_stops_a_caller_that_has_acted_on_a_wrong_guess`. The cases `variable-that-might-be-reset` and
`traveller-finds-nothing-to-draw-for` give CPython's answer, and `travellers-draw-in-a-branch` is refused. Of 400 generated programs that mixed draws, travellers and joins, 92 had drawn a number twice, and now none does.
Those that gave CPython's numbers rose from 77 to 245, and 74 stop.

**What it cost.** The result of an inner agent is 2.5 KB larger if the generator is seeded, and some tens of bytes if a context variable is set. A traveller that is expected to draw carries up to 2.5 KB more too, and 2,000 of them took 6.9 s of CPU for 4.7 s.
A program that draws a seeded number twice stops, even if it would not have minded.

**What was considered.** Without any guess, every traveller would leave with the caller's sequence, and `join` would stop all that drew together. That is simpler, but would refuse every seeded program whose travellers each draw, and those work today.

**What is left.** See [Y10c](Y10c-the-caller-cannot-know.md).
