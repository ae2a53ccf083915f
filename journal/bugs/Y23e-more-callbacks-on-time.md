# Y23e. A package's finalizer waited for `gc.collect()` if a top level had made its object, or if that was a generator

**How it showed.** `HELD.clear()` did not run the finalizer of a lease that the top level had put there. This was first listed under Y23d.

Who found it was not recorded.

**The cause.** The fix of [Y23d](Y23d-callbacks-on-time.md) watched neither kind of object.

**The fix.** The build's objects for which a callback waits are listed together with its unfinished generators, whenever an agent is restored. A generator for which one waits stays watched after it has finished.
Its callbacks run before it is closed, as in CPython. The fast tier also used to run on after a native had given the machine an object to watch, so an object that was dropped at once ended late.

**The tests.** `a_packages_finalizer_runs_where_its_object_is_dropped`, and the case `finalizer-of-a-top-level-object`.

**What it cost.** Watching the build's objects all the time would slow every agent of a program that connects a `blinker` signal at a top level. So such an object is *dormant*, and costs nothing, until the agent changes the global
or an object on the shortest path to it. From then on the fast tier rests in that agent. A callback for a class costs nothing.

**What is left.** See [Y23f](Y23f-callbacks-among-thousands.md).
