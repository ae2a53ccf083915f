# SS3b. A large outcome was never shown.

**How it showed.** On hosts of 1 GB, a launch that returned 130 MB had no outcome after 180 s.

**Found by** an independent tester (a model).

**Cause.** A witness takes a copy only if half its room is free, until the home insists. The home insisted once it remembered four refusals. It remembers each for 30 s, and waited 16 s between two tries of that size, so it never had four.

**Fix.** The home also insists once refusals have cost a delivery 4 s.

**Test.** `wakeups:large_result`, and `an_outcome_that_takes_long_to_send_is_insisted_on`.

**Cost.** A large copy may go to a fuller witness than before. The case ended in 22 s, and its largest node took 854 MB, so a result much larger than this is still too much for such hosts.
