# Y23d. In an installed package, `weakref.finalize` never ran

**How it showed.** A package's finalizer did not run when its object was dropped, and a weak reference's callback ran only when the reference was next used.

Who found it was not recorded.

**The cause.** The machine looked for the end of an object only when a weak reference to it was followed.

**The fix.** Such an object is watched as [a loose generator](Y9c-watching-loose-generators.md) is. At its end, the callbacks of the references that are still held run, the newest first. For an object in a cycle, `gc.collect()` runs them.

**The test.** The case `finalizer-in-a-package`, which was expected to fail.

**What it cost.** The fast tier rests while such an object lives. The standard library's callbacks that only tidy its tables are not watched.

**What is left.** See [Y23e](Y23e-more-callbacks-on-time.md).
