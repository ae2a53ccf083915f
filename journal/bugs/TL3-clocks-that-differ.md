# TL3. Rows appeared behind later ones if hosts' clocks differed

**Found by** an independent tester (a model), on real processes.

**How it showed.** With one host 50 ms ahead, a follower saw 148 of 210 rows. After a failover from a host 1.5 s ahead, it saw 150 of 300.

**Cause.** A visitor read its own clock, which the gate did not know. A new leader knew nothing of the old one's times.

**Fix.** The visitor waits for the place's clock. A new leader, or one whose clock was put back, holds steps that read the time until it has caught up. See [decision 700](../decisions/700-a-step-takes-effect-at-the-times-it-has-seen.md).

**Test.** The tests of visitors and of clocks that go back in `crates/place/tests/transcripts/time_order.rs`, and the last test in `crates/sim/src/clocks.rs`.

**Cost.** Those waits last as long as the clocks differ, and at most about 2 s. With equal clocks, a change of leader delays such steps by at most 20 ms.
