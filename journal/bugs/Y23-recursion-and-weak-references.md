# Y23. `setrecursionlimit` was ignored, and weak references never died

**How it showed.** After `setrecursionlimit(50_000)`, a depth of 20,000 raised a catchable `RecursionError`. A `WeakSet` kept every member, and `weakref.finalize` never ran.

An independent review of the language reported this bug before the round of fixes.

**The cause.** The machine's limits are fixed, and it counts no references.

**The fix.** An overflow is `Unsupported` if the program has asked for more depth than the machine has. In the program's own files, `finalize` and callbacks are `Unsupported`. So is
following a weak reference, or taking the length of a weak container, if a search shows that nothing else holds the object. Programs whose objects are still held work as before.

**The test.** `what_needs_counted_references_or_deeper_recursion_is_unsupported` in `crates/conformance/tests/agents`.

**What it cost.** Each search uses fuel in proportion to the memory that it has to go through.

**What is left.** Only an agent's first 200 uses of a reference are checked, since a loop could not afford more. An object that the build made counts as held. A limit that is set lower is still ignored.
