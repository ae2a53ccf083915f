# UG2. A bookmark from before a move halted the move back

**How it showed.** A cluster was stopped cleanly, moved to other machines, and later moved back. Its first machines had not rebooted. Every place halted, although nothing was lost.

**Found by** an independent tester (a model).

**Cause.** A copy from a clean stop counts as old if the bookmark is of another run. Runs have no order, so an earlier run counted too. That hardly mattered while bookmarks were deleted after two minutes, but [now they stay](TS1-files-put-back-in-place.md).

**Fix.** The bookmark's file also has the version of the node's map. A disk with a later map cannot be from before that bookmark. A cluster that has run elsewhere has a later one, because its new leader has committed a milestone.

Ignoring an expired bookmark of another run would have believed old copies again. Comparing the files' times would have been a guess.

**What is left.** A bookmark that release 0.3 left has no version. But a disk in format 15 or later cannot be older than it, so such a move halts only before `upgrade finalize`, when nothing tells it from an old copy. And a node of 0.3 that starts on the same machine, as the same user, still deletes every expired bookmark.

**Test.** `copied_files:stopped-cluster-moves-back` and `copied_files:move-back-to-older-bookmarks`, and two tests in `crates/server/src/bookmark.rs`.
