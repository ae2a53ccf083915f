# L2i. While one launch's home was down, the owner's other launches got no large answers at a healthy place.

**How it showed.** Fifty agents each read a row of 500 KB and returned it, while their home was down. Another launch of that owner, which used only healthy places, then waited for the whole outage to join a child whose result had 2,000 bytes.
Messages, replies and remote reads of over 1 KiB waited too.

A tester of the core found it.

**Cause.** The readers' steps were held until their home took letters again, so their answers stayed unused. A place accepts no large answer for an owner that has 16 MiB of unused ones ([L2](L2-copies-of-one-answer.md)), whatever the launch's home.

**Fix.** A home is *stalled* if no step that is held for it has been released for 2 s. The answers of those steps then do not count towards the 16 MiB (`review_stalled_answers` in `place/src/leader/schedule.rs`).
So the place accepts the readers' other answers too, which also frees the table's place to answer other launches. This holds for up to 256 MiB of each owner's answers, or an eighth of what the place may hold if that is less,
and only while the nodes' memory and disks are under half full.

The first form of the fix let such answers take half of the memory. We ran several hundred combinations of program, room and fault with and without it. One launch then failed with `BudgetExceeded` after the outage,
because its steps had no room left to use their answers. That is the reason for the eighth.

**Tests.** `answers_that_wait_for_a_home_that_is_down_hold_up_no_other_launch`, in `crates/place/tests/transcripts/flow.rs`. The three tests after it check that the answers leave room, and that the home can still be declared lost.

**Cost.** During an outage a place may hold that many more answers, and other launches' large answers may still pause for a few seconds at its start. A launch that only just fitted before may now run out of room.
In 480 combinations that happened to one program, which sent 120 MB of messages through a disk of 64 MiB, and then waited for room.

## L2j, which is open

Beyond those limits, the owner's other large answers at that place still wait until the home returns or is declared lost. So may its large answers from the table's place to that one.

To count unused answers by home would let a place hold 16 MiB for each of hundreds of homes. It would not be enough either, because the answers that are put off fill the limit of the table's place, which does not know their homes.
We did not build it. The test, which is expected to fail, is `any_amount_of_answers_may_wait_for_a_home_that_is_down`.
