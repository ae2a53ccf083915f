# Y25e. `BufferError` was never raised, and `globals()` could have another order

**How it showed.** A `bytearray` grew while a `memoryview` of it was held. A global that was bound through `globals()`, by `import *`, in a branch or in a function was listed in the wrong place.

Who found it was not recorded.

**The cause.** We do not count references, so a resize could not tell whether a view still existed. Globals live in slots, whose order the compiler fixes.

**The fix.**

- The heap lists the views of each `bytearray` (`heap/exports.rs`), and a resize searches for those, as a weak reference does for its object. The list is made again after a hop, so no format has changed.
- Once a global has been bound out of the order of the slots, the module's dict of other globals also gets the name of each that is bound from then on. That dict gives their order.
- `struct.iter_unpack` holds a view until it is exhausted. At first it kept its argument for good, so that trimming the buffer after the loop wrongly raised `BufferError`.

**The tests.** `bytes/resizing_under_a_view.py` and `scope/globals_bound_out_of_order.py` in `tests/language`, `a_view_prevents_a_resize_wherever_it_was_made_and_a_parser_pays_nothing_for_that`,
and the cases `resize-under-a-view` and `order-of-globals`.

**What it cost.** In a program that names `memoryview` or `getbuffer`, the first resize after a hop looks at the kind of every object. The searches use no fuel, but can add some seconds to a step.
An agent that binds a new global out of order carries that module's dict of other globals.

**What is left.** A search can take time in proportion to the heap, and a parser may need one at every turn. So the searches of a step may be worth only eight million units of fuel.
[Y25n](Y25n-views-in-tracebacks.md) says what happens after that, and what is still open.
