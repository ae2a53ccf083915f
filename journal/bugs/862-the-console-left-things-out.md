# 862. The console left things out, and its estimates were early

**Found by** an independent tester (a model), in Chromium.

| how it showed | fix | test in `tests/console/` |
|---|---|---|
| After a move to another node, Sign out and Back opened the old node's console. A new tab took any tab's token. | [Decision 860](../decisions/860-the-console-holds-only-a-pass.md). | `test_sessions.py` |
| A cancel during an outage showed only an error, but had cancelled part of the batch. | The page says that, and repeats the cancel, as the command does. | `test_omissions.py` |
| Search tried eight batches. The filter `failed` missed failed children. | It tries all, for 15 s, and says if it has not. It then never jumps to a single match. | `test_omissions.py` |
| Progress dropped a night that had no launch running at that moment. | A batch that is being launched counts as running. | `test_estimates.py` |
| A timed night had no estimate. | Its name ends in `-for-Ns`, as another's ends in `-of-N`. A field of the launcher's report would have needed a new format. | `test_truth.py` |
| The time left was far too early after an outage, and for sleepers. | It takes the slower of the average and the recent pace, needs two answers, and goes once five launches are overdue. | `test_estimates.py` |
| Right-to-left text moved punctuation. | Each run of such words is isolated. Overriding the direction would have spelled them backwards. | `test_reading.py` |

**What remains.** A pace cannot foresee that the launches to come will sleep for longer than those that have ended.
