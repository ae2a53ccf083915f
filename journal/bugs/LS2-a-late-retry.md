# LS2 and TN8. A late `retry` gave launches code that they were not meant to get.

**How it showed.** A retry gave one launch release 2. Another launch was held afterwards, was given release 3, and was held again. A copy of the first request then gave it release 2. Such a copy also resumed a launch of which the command had said that it "will stay held" (TN8).

**Found by** a review of every route, and an independent tester (a model).

**Cause.** Only the launches that a request had retried remembered it, and a late copy listed the holds afresh.

**Fix.** Before the request is answered, each home records that it has ended, and retries nothing for it from then on. A generation, as for tables, would have needed one place to order a batch's retries.

**Test.** `losses:late-retry`, and `test_a_late_retry_resumes_no_launch_that_was_refused_or_held_since` in `python/tests/test_late_requests.py`.

**Cost.** One more commit at each home for each retry. A batch remembers 128 requests. It needs format 14.
