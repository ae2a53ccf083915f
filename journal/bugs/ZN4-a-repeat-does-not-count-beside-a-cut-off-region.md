# ZN4. A repeat did not count while another region was cut off.

**How it showed.** About one repeated `launch` in twelve said that a place had not answered, and `results --wait` then exited 1.

**Found by** an independent tester (a model).

**Cause.** The comparison had 5 s, and asked one node at a time. Two nodes that were cut off used up the time.

**Fix.** Both clients hedge that request, as they do reports. A reader's `settle` has no time limit, and stays as it was, because its message names the silent place.

**Test.** `partitions:repeats-beside-a-cut-off-region` in `tests/cases/`.

**Cost.** A slow comparison is made at several nodes at once.
