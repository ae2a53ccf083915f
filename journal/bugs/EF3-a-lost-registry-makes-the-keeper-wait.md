# EF3. After a registry is lost, a healthy keeper of schedules waits for an offline one.

**How it shows.** In a cluster of 14 nodes and 28 places, two dead nodes take `@registry-12` offline, and `@registry-6` is declared lost. The keeper, `@registry-0`, serves throughout.
No tick runs from then on, and `schedule pause` waits for `@registry-12`. If `@registry-7` is lost instead, both go on, and so they do in release 0.4.

**Found by** an independent tester (a model).

**Cause.** The loss of a candidate begins the last epoch, which every surviving candidate must promise (`take_over` in `server/src/http/schedules/succession.rs`).
The keeper cannot rule out that the other two have gone on without it. So this is the cost of [EF1](EF1-a-healthy-keeper-waits-for-the-others.md), with one of the two lost.

**Test.** `takeovers:second-lost-and-third-down` in `tests/cases/`. Its control is `other-lost-and-third-down`.
