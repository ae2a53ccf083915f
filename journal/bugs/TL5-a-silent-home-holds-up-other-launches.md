# TL5. A place that was down held up launches that had nothing to do with it.

**How it showed.** While 150 agents tried to forward rows of 500 KB to a home that was down, a `join` of 2,000 bytes in another launch at their place did not return.

**Found by** an independent tester (a model).

**Cause.** The blocked steps' unused answers filled their owner's limit at that place.

**Fix.** Such answers now count only against launches of the same home, as long as there is room in memory. Answers that are put off wait in a queue for each home.

**Test.** `answers_that_wait_for_a_silent_home_hold_up_no_launch_of_another_home`.

**Cost.** A place may hold 16 MiB of an owner's answers for each home that is down.
