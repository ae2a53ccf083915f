# Y23f. A package's callback ran late among thousands, for a `WeakMethod`, and at exit

**How it showed.** With 10,000 leases in a list, `del held[5000]` did not run the finalizer. The callback of a `WeakMethod` waited until the reference was used, and no finalizer ran at exit. These were first listed under Y23d.
A program that held 6,000 leases, and made and dropped 100,000 more, ran out of fuel. That was caused by the fix of Y23d.

Who found it was not recorded.

**The causes.** Objects lost their watch when watching became dear, and a `WeakMethod` never had one. Nothing limited the fuel of the searches that did find an object dropped.

**The fix.**

- Such objects now become [crowded](Y9g-crowded-generators.md), as generators do. Both are also seen to leave in a slice, or by the `clear()` of any container.
- A `WeakMethod` is watched if it has a callback.
- When `main` returns, the finalizers that are left run, the newest first. The result is copied before that.
- A step stops watching these objects once finding them dropped has used over [75 million units of fuel](Y23g-finalizers-in-short-steps-and-at-the-end.md), or eight million units if watching is dear.

**The tests.** `a_packages_callbacks_run_among_thousands_for_a_method_and_at_the_end`, and the cases `finalizer-of-one-of-thousands` and `two-of-thousands-cut-out`.

**What it cost.** The fast tier rests while any object is crowded, and while an agent holds an object for which a `WeakMethod` with a callback waits, as a receiver of a `blinker` signal is.
With one such receiver, 50,000 signals took 2.4 s instead of 0.9 s, and a loop of ten million additions 6.5 s instead of 0.4 s.

**What is left.** A crowded object that is dropped in another way, as by a dict's `update`, ends late (`finalizer-after-an-update`). So do all once a step has stopped watching, and those of the build's beyond the first 256.
Without that last limit on fuel, popping 20,000 leases one by one had not ended after 100 s on a busy machine, since each needs a search of the whole heap. Stopping with `Unsupported` would stop the packages that only tidy up.
No finalizer runs when `main` fails or a child ends. These remain Y23d, among the known issues.
