# Y9e. A dropped generator was closed never or too early, because its holders were not CPython's

**How it showed.** A generator was not closed when it was dropped if a late module's top level had made it, or if it was held by an object of the build's that the agent had changed and then dropped.
One in the variables of a function that returned an exception which it had caught was closed at the return, where CPython waits for the exception to go.

Who found it was not recorded.

**The causes.** `_made_late` keeps alive all that a late module has named, and counted as a holder. The agent's copy of a frozen object counted as a root, even when nothing held that object.
An exception kept the generators of the frames that it had left, but not of the frame that caught it.

**The fix.**

- `_made_late` keeps its objects in the box of a weak reference, which the collector follows and the search for holders does not. A child now watches its copy of such a generator.
- The path to a copy goes on through its frozen object, up to a global or the stack (`heap/reach.rs`).
- A function with a `try` or a `with` has a hidden variable for a list, which it shares with each exception that it catches. When the frame ends, the list gets those of its variables that hold generators.
  An exception that is passed to `spawn` goes without them, as one in a message does. One in an agent's result lets go of them before the agent ends.

An agent does not close a copy that nothing held when it got its module state, since the holder stayed with its maker.

**The tests.** `a_generator_of_a_late_module_is_closed_where_it_is_dropped`, and ten rows of `a_generator_is_closed_where_it_is_dropped_or_else_fails_its_agent`. The cases are `dropped-by-a-late-module` and `held-by-a-handlers-frame`.

**What it cost.** Dropping an object of the build's that holds a watched generator searches all that the build made: 2,000 such drops took 5.7 s on a busy machine, for 1.8 s before.
In a program that has a generator with a cleanup, catching an exception makes up to two small objects.

At first a caught exception kept none of its catcher's generators while more than 32 were loose. [Y9h](Y9h-many-generators-in-ordinary-programs.md) removed that limit.
