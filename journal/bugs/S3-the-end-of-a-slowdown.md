# S3. When the coordinator's slowdown ended, it took every node for silent and cancelled every move.

**How it showed.** A move of 20 s never ended while the coordinator had a few short pauses every 15 s.

An independent review of large clusters reported this bug before the round of fixes.

**The cause.** The next round of questions was timed with the old slowdown, and the reports' lifetime with the new one.

**The fix.** A report no longer expires. A node is silent only if it was asked, and has not answered within the longer of the timeouts then and now.

**The tests.** `the_end_of_the_coordinators_slowdown_cancels_no_move` in `sim/src/regressions/stalls.rs`, and the case `scale:move-despite-hiccups`.
The scenario fails with "the move was cancelled" if the old timing of questions and reports is put back.

**The cost.** In a large cluster the coordinator notices a dead node up to one round of questions later.
