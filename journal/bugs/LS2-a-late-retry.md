# LS2. A late `retry` can put a launch back to older code.

**How it showed.** A retry gave one launch release 2. Another launch was held afterwards, was given release 3, and was held again. A copy of the first request then gave it release 2.

**Found by** a review of every route.

**Cause.** A launch remembers the requests that have retried it, but their numbers are random. It cannot tell that one which it has never met is older.

**Fix.** Open. The mechanism of `table drop` needs a number that orders a batch's retries, and no place has one: each home knows only the requests that found something there.

**Test.** `losses:late-retry`, which is expected to fail.

**Cost.** None yet.
