# C21b. The Python client drew from its caller's `random`

**How it showed.** A review of the clients found it. A script called `random.seed`, and launched 2,000 ids that it drew as it went. After two runs, the batch had up to 3,273 agents.

**The cause.** The client chose among nodes with the functions of `random`, which share one generator with the caller. It did so on its own threads too, so the script's numbers depended on timing.

**The fix.** The client draws from a `SystemRandom`.

**The test** is `test_the_callers_random_numbers_are_left_alone`, in `python/tests/test_client.py`.

**What it cost.** Each draw is a system call.
