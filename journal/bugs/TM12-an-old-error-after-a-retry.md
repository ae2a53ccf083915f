# TM12. After a retry, the console showed the old error as Live

**How it showed.** A launch was held again for another error, and 20 s later the page still had the first.

**Found by** an independent tester (a model).

**Cause.** Failures and the list were read again only when a count changed, or after 30 s.

**Fix.** While anything is held, each refresh reads the failures. The list follows those, and the page's own buttons.

**Test.** `test_an_error_is_replaced_although_no_count_changes` in `tests/console/test_misleading.py`.

**Cost.** An open page asks every place once more in 5 s, for each of up to three batches with held launches.
