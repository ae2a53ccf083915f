# L2i. While one launch's home is down, the owner's other launches get no large answers at a healthy place.

**How it shows.** Fifty agents each read a row of 500 KB and return it, while their home is down. Another launch of that owner, which uses only healthy places, then waits for the whole outage to join a child whose result has 2,000 bytes.
Messages, replies and remote reads of over 1 KiB wait too. With twenty readers they do not.

A review of the core found it.

**Cause.** The readers' steps are held until their home takes letters again, so their answers stay unused. A place accepts no large answer for an owner that has 16 MiB of unused ones ([L2](L2-copies-of-one-answer.md)), whatever the launch's home.

**What we tried.** We let up to 256 MiB of answers that wait for a stalled home not count, and no more than an eighth of the place's room. That cured the case, but we undid it, because it caused two bugs that were no better:

- A review of the fix found that those answers used up the nodes' `agent_memory`. Healthy places then refused all of the owner's new launches for the whole outage.
- In 480 combinations of program, room and fault, one launch that used to finish waited for room for ever after the outage. It sent 120 MB of messages through a disk of 64 MiB.

With half of the room instead of an eighth, a correct launch also failed with `BudgetExceeded`. To count unused answers by home would let a place hold 16 MiB for each of hundreds of homes.
It would not be enough either, because the answers that are put off fill the limit of the table's place, which does not know their homes.

**Tests.** `answers_that_wait_for_a_home_that_is_down_hold_up_no_other_launch`, in `crates/place/tests/transcripts/flow.rs`, is expected to fail. The three tests after it check what any fix must keep.

**Since then.** Closed: see [145](../decisions/145-senders-wait.md).
