# A rotation went by a stale map (TO7)

- **Found by:** an independent tester (a model).
- **How it showed:** `rotate-certificates finish` overlooked a node that had been added from another directory, and waited for one that had been removed there.
- **Cause:** It read only its own `cluster.json`.
- **Fix:** Each step first records the live map, if a node gives it for the directory's token.
- **Test:** `rights:rotation-goes-by-the-live-map`.
- **Cost:** Each step takes up to 3 s longer while no node answers.
