# CA13 and KB14. A loss made old launches new, and hid new ones.

**How it showed.** A launch was running when its home was declared lost. `list --since` a time after its start then printed it, and exited 0. `batches` gave the time of the loss as its batch's beginning.

**Found by** an independent tester (a model). KB14, the opposite, was read from the code.

**Cause.** Only the home knew the start. A search took the beginning of the batch for it, and a stand-in began its batches at the loss.

**Fix.** A claim notes when its launch was acknowledged, in front of the arguments as the labels are (`place/src/state/particulars.rs`). The rebuilt record and its batch take that time, and the launch is sent as a trace like any other.
If the start is still unknown and could matter, `list --since` exits 1. That is so for a launch from before format 16, one whose verdict was lost with its home, and one whose claim was itself rebuilt after a loss.
Noting the time of the claim would have saved a copy of the arguments, but a claim may wait for hours for a home that is offline.

**Tests.** `beginning_times:*` in `tests/cases/`, which now require exit 0 with the right launches. `the_start_outlasts_the_loss_of_the_home` and `a_search_says_so_…` in `place/tests/transcripts/finding.rs`.

**Cost.** Nine bytes in each claim until its launch has ended, one more copy of the arguments at the registrar, and format 16. A launch that ended just before its home was lost may be sent as a trace twice.
