# CL4. A forked child that exited garbled its parent's dump.

**How it showed.** The parent raised `JSONDecodeError` part of the way through 400,000 rows.

**Found by** an independent tester (a model).

**Cause.** The pages waited in a buffered temporary file. Both processes shared its offset, and the child moved that when it closed its copy.

**Fix.** The file has no buffer, and is read and written at offsets that the dump keeps itself.

**Test.** `test_a_forked_child_that_exits_leaves_a_dump_whole` in `python/tests/test_bulk.py`.

**Cost.** None.
