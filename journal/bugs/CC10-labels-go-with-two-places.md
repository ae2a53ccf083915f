# CC10. A launch loses its labels with its home and its registrar, although replicas of both survive.

**How it showed.** Two of six nodes died, with two of twelve places. The third node of each ran throughout. Of 200 launches whose agents were at a healthy place, 19 ended with empty `labels`, so `list --label` never finds them.
With five nodes and 100 places, all 60 such launches did. Repeating the launch does not bring the labels back. The guide says that a launch whose first place is declared lost keeps its labels. Those whose agents were at the lost home do keep them.

**Found by** an independent tester (a model).

**Cause,** from reading the code. Labels travel with a claim's arguments, and the first to name a launch to the stand-in decides what its record has. `report_live_agents` in `crates/place/src/state/loss_recovery.rs` names it without arguments, during the recovery.
A surviving replica names its launches only after the recovery, in `salvage_launches`.

**Test.** `lost_labels:labels-after-two-losses` in `tests/cases/` fails. `lost_labels:labels-control` loses one place, and passes.
