# EG3. A long step never ends while its only large node runs release 0.4

The two small nodes had been upgraded, and the large one had not. A step needed 800 MiB and some seconds. The place changed its leader 27 times in 80 s, and the agent neither ended nor failed.
It ends if all three are upgraded. Without the fix of CK1b, it fails after 30 s.

**Found by** an independent tester (a model).

**Cause.** Since [CK1b](CK1b-a-small-leader-kept-its-place.md), the small leader hands the place to the large node. Release 0.4 gives it back to its preferred leader after about 2 s, which drops the step. Each new leader begins the wait of 30 s again.

**Test.** `tests/cases/run EG3`.
