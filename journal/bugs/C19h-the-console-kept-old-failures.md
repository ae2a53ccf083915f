# C19h. The console went on listing a forgotten batch's failures

**How it showed.** A review of the clients found it. Between two polls, a batch with one failure was forgotten, and another had one failure. The page said "Live", and listed only the old one.
A hidden tab does not poll, so two polls can be a day apart.

**The cause.** The page fetched the failures again only if their total over all batches had changed.

**The fix.** It compares the names and counts of the batches that it lists. It also fetches a list that is 30 s old, because a failure that is restored after a loss can replace another without changing a count.

**The test** is `test_as_many_failures_of_another_batch_replace_those_of_a_forgotten_one`, in `tests/console/test_console.py`.

**What it cost.** While there are failures, an open page makes up to three more requests every 30 s.
