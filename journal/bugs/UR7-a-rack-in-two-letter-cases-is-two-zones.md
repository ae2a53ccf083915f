# UR7. A rack in two letter cases was two zones.

**How it showed.** `--zones a,A,b,b,c,c` gave no warning, and the loss of that rack stopped places. `cluster init` also dropped hosts and zones beyond its nodes, and `cluster restore` the original's zones, without a word.

**Found by** an independent tester (a model).

**Cause.** Zones and regions were compared exactly, and nothing compared what was given with what was used.

**Fix.** `cluster init`, `cluster restore` and `node add` refuse a zone or a region that differs from another only in its case. They name each host and zone that no node has, and a restore names the zones, regions and chosen hosts that it drops. It does not refuse, since a restore on one machine must stay possible.

**Test.** `zones::no_name_that_decides_placement_is_misread_or_dropped_in_silence`.

**Cost.** None.
