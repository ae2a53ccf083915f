# Y23e. A package's finalizer waited for `gc.collect()` if a top level had made its object, or if that was a generator

**How it showed.** `HELD.clear()` did not run the finalizer of a lease that the top level had put there. This was first listed under Y23d.

**The cause.** The fix of [Y23d](Y23d-callbacks-on-time.md) watched neither kind of object.

**The fix.** The build's objects for which a callback waits are listed together with its unfinished generators, whenever an agent is restored. A generator for which one waits stays watched after it has finished.
Its callbacks run before it is closed, as in CPython.

**The tests.** `a_packages_finalizer_runs_where_its_object_is_dropped`, and the case `finalizer-of-a-top-level-object`.

**What it cost.** If a top level leaves such an object alive, the fast tier rests in every agent of the program until it drops that object. So those agents run five to ten times slower. A callback for a class costs nothing.

**What is left.** Only 256 of the build's objects are watched, and none of any kind once [watching has become dear](Y9f-more-generators-are-watched.md). The others wait for `gc.collect()` (`finalizer-of-one-of-thousands`).
No finalizer runs at exit, and no fix for that has been tried. These remain Y23d, among the known issues.
