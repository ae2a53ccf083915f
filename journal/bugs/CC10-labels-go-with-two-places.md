# CC10. A launch lost its labels with its home and its registrar, although replicas of both survived.

**How it showed.** Two of six nodes died, with two of twelve places. The third node of each ran throughout. Of 200 launches whose agents were at a healthy place, 19 ended with empty `labels`, so `list --label` never found them.

**Found by** an independent tester (a model).

**Cause.** A surviving replica named its launches, with their labels, only after the loss recovery. By then the stand-in had rebuilt them from their agents, and had often judged them.

**Fix.** The replica sends the labels and the start with its outcomes, for which the recovery waits (`place/src/state/particulars.rs`). They travel as the state that an agent has left, so they create no launch, wait on disk, and are counted for room.

**Tests.** `lost_labels:labels-after-two-losses` in `tests/cases/`, and `any_replica_of_the_home_or_the_registrar_restores_the_labels_and_the_start` in `place/tests/transcripts/finding.rs`.

**Cost.** Format 16. With no replica of either place the labels are gone, and `list` exits 1 as before.
