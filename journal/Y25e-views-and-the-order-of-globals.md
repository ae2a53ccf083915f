# Y25e. `BufferError` is never raised, and `globals()` may have another order

Both are open, and both were there before this round.

**How it shows.** A `bytearray` grows while a `memoryview` of it is held. If the view is never used again, nothing stops the program. A global that was bound through `globals()` is listed after one that a later statement bound.

**The cause.** We do not count references, so a resize cannot tell whether a view still exists. Globals live in slots, whose order the compiler fixes.

**What was considered, and not built.** A resize could search the heap for a view. A parser that slices a view and then trims its buffer would pay for that search at every turn, and a bounded search would still miss some.
Stopping with `Unsupported` instead would stop that parser. The true order of globals needs a record at each first assignment, which every agent that binds one would have to carry.

**The tests.** The cases `language:resize-under-a-view` and `language:order-of-globals` are expected to fail.
