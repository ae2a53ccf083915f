# Y9c. A generator that was dropped in an unusual way was not closed

**How it showed.** After `source = None`, a generator's `finally` never ran. In an installed package that was silent. In the program's own files it was `Unsupported`, even if the cleanup did not matter.
Dropping a variable's generator 50,000 times beside 50,000 lists ran out of fuel.

Who found it was not recorded.

**The cause.** The compiler marked a list of the usual places where a program lets go of an iterator, and no such list is complete. Each mark searched all the agent's memory.

**The fix.** Only a loop's own generator is still left to the compiler. While an agent holds any other that has a cleanup, the fast tier rests, and after each instruction the machine checks that
the generator is still held (`interpreter/dropping.rs`). That is cheap, because it remembers the path by which it last found it. To prove a recent generator unheld it searches only what is new or
has changed, as a generational collector does (`heap/reach.rs`). As in CPython, an exception keeps the generators of the frames that it has left, and a generator that a cycle holds is left alone.

**The tests.** `tests/oracle/lifetimes.py` writes programs that drop generators in some thirty ways, and `oracle::lifetimes` compares them with CPython. Before the fix, all 19 that were tried differed.
`a_generator_is_closed_where_it_is_dropped_or_else_fails_its_agent` adds hops and the limits. The cases are `dropped-in-a-package`, `harmless-drop` and `many-drops-beside-a-large-heap`.

**What it cost.** On a busy machine, a bare loop over a variable's generator that has a `finally` took 2.8 s for 0.6 s, and a pipeline of three generators 4.1 s for 0.4 s. Dropping 60,000 generators beside 30,000 orders
and a growing list took 12 s. Each change to an object takes one more branch. The formats of modules and images changed.

**What is left.** See [Y9f](Y9f-more-generators-are-watched.md).
