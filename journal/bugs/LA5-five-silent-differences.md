# LA5: five corners differed silently from CPython

**Found by:** An independent tester (a model), from the manual's list of differences.

**How it showed, and the fixes:**

| corner | now |
|---|---|
| A postponed annotation kept the source's spelling, as in `1+2`. | Every kind of expression is written out as CPython does. |
| A list that was filled and emptied during its sort raised nothing. | The sort keeps a note in the prelude, which whatever empties a list looks at. A vector's capacity would have told too, but no image keeps that. |
| A loop over `globals()` did not notice a new name. | It raises `RuntimeError`. |
| `weakref.ref(x)` made a new reference at each call. | It still does, but `is` and `id` take those without callbacks for one. A table of references would have kept their objects in the agent's state. |
| `struct` dropped a NaN's payload. | Packing a NaN after unpacking such a one is `Unsupported`. Keeping the payload needs a new image format, and refusing to unpack would stop programs that only test for `ff ff ff ff`. |

`f_lineno` of a frame that has ended gave the line at which the frame was taken, and is now `Unsupported` in the program's own files.

**Test:** In `tests/language/`: `syntax/postponed_annotations_are_unparsed.py`, `list/emptied_again_during_its_sort.py`, `scope/globals_change_during_a_loop.py`, `standard/weak_references_are_shared.py` and `binary/nans_with_payloads.py`. Also `crates/conformance/tests/agents/corners.rs`.

**Cost:** A NaN that another agent has unpacked is still packed without its payload.
