# TB2. A late `close` cut off a launcher that began afterwards.

**How it showed.** After an outage of 4 s, `results --wait` exited 0 with 12 of 101 outcomes.

**Found by** an independent tester (a model).

**Cause.** The request closed whichever launchers were unfinished when it arrived.

**Fix.** Both clients list the launchers first, and the request names their ids.

**Test.** `test_a_late_close_spares_a_launcher_that_began_since` in `python/tests/test_late_requests.py`.

**Cost.** `close` asks every place once more.
