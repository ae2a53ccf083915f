# CL1. A late `table drop` erased the table that had been loaded since.

**How it showed.** The client's link dropped packets for 4 s during a drop, a creation and a load. All three succeeded, and 300 rows were read back. Over a second later the table was gone. A late creation likewise brought a dropped table back.

**Found by** an independent tester (a model).

**Cause.** The client gave up its first try, but the kernel still delivered it. The request did not say which table of that name it meant.

**Fix.** Both clients read the name's generation first, and give it in every try. [Entry 570](../decisions/570-late-requests.md) has the design.

**Test.** `test_a_late_drop_spares_the_table_that_was_made_since` in `python/tests/test_late_requests.py`. The next test there is for a creation.

**Cost.** One more request, and three more reads of the map. A client that gives no generation, such as that of ca691e6b, is not protected.
