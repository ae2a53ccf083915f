# TL6. Pairs of agents that traded large messages all but stopped.

**How it showed.** On hosts of 1 GiB, 200 pairs each passed messages of 1 MB to and fro. None ended in 200 s.

**Found by** an independent tester (a model).

**Cause.** Steps that had a message waited for the letters on their way to arrive. Those letters were further messages, which waited for those steps to use theirs. Only one step in 2 s went ahead.

**Fix.** A step does not wait for letters if it adds no more than the answer that it uses up. We first took the cause to be letters that their home had no room for, and let those overdraw. That changed nothing, and we took it out.

**Test.** `wakeups:pairs`.

**Cost.** None that we measured.
