# DC1. `list` could exit 0 with a part of a batch.

**How it showed.** Beside `forget`, it exited 0 with 447,465 of 687,198 launches. The second way, a loss between a home's tally and its first page, was read from the code.

**Found by** independent testers (models).

**The cause.** A home that had forgotten the batch was passed over. And a list compared the era of each page with that of the first page, but not with that of the tally which had chosen the positions.

**The fix.** A home refuses searches from the hold on that comes before any place frees the batch. At its end, a list asks one home of each batch that it has printed from, and fails with `forgotten` if that refuses. Pages must have the era of their tally.

**The tests.** `a_home_refuses_searches_once_any_may_have_freed_the_batch` in `place/tests/transcripts/finding.rs`, and the case `forgotten_lists:list-beside-forget`. The loss has no test, because its moment cannot be held open from outside.

**What it cost.** One more question for each batch in a list.
