# Calls took seconds in a cut-off region (TO4)

- **Found by:** an independent tester (a model).
- **How it showed:** With three of 300 nodes in reach, each Python call after a rest took 11 to 47 s.
- **Cause:** Each roll call asked in a new random order, and silent nodes held its slots.
- **Fix:** Both clients ask first the nodes that answered last time, and then a node of each region in turn.
- **Test:** `python/tests/test_roll_call.py`. The command's order has no test.
- **Cost:** None known.
