# Y9d. Watching many generators used up the fuel of programs that dropped none

**How it showed.** Three programs with 200 generators that had a `finally` ran out of fuel, after 20 to 30 s of CPU. They took turns in a `deque`, took turns in a heap, or only lay in a dict whose counter changed.
Before the fix of Y9c each took under a second. Also, `error.with_traceback(None)` did not close the generators of the frames that the error had left.

Who found it was not recorded.

**The cause.** A change to any object on the path to a loose generator makes the machine follow all the paths again, and that can be so at nearly every instruction. Clearing a traceback left the exception's generators in place.

**The fix.** When costly checks that found nothing have wasted eight million units of fuel in one step, the machine stops watching the generators that it has. Clearing a traceback lets go of its generators.

**The tests.** The row with 250 generators in `what_looks_for_generators_and_weak_references_lets_ordinary_programs_run`, and `strip` in `a_generator_is_closed_where_it_is_dropped_or_else_fails_its_agent`.

**What it cost.** Dropping a generator that is no longer watched is `Unsupported`. The three programs now finish, but took 4 to 9 s on a busy machine.

**What is left.** See [Y9e](Y9e-holders-of-generators.md).
