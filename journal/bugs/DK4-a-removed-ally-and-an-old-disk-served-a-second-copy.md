# DK4. A removed ally and an old disk served a second copy of a place

**How it showed.** n0 and n1 had excluded n2. n0 died, and was removed by force. Later n1 was put back to a copy from the time of the exclusion, and n0 started again. The two served an overwritten row, and confirmed a write that vanished.

**Found by** an independent tester (a model).

**Cause.** A forced removal ends a pact without the ally, whose disk goes on vouching. Only the disk that went back knew of the removal. The model had left this out, by counting such an ally as a bad disk for ever.

**Fix.** A replica relies on no pact if the watermark or `cluster.json` shows a map or a removal that the node lacks. Nor does one that has lost data, unless its watermark is known to be the latest. See [decision 1050](../decisions/1050-what-an-old-disk-may-be-trusted-with.md).

**Test.** `a_removed_ally_and_a_bad_disk_do_not_make_a_second_group` in `crates/model`, whose walks no longer have that exception, and seven scripts in `crates/sim/src/regressions/removals.rs`. The new rule hid two older flaws from their tests, so the model applies it only where a removal is possible.

**Cost.** A replica that has lost data, and has also rebooted or lost its watermark, waits for an excluded peer, or for its forced removal. Before, it recovered from its ally alone. The watermark is synced once for each new map.

**What is left.** An image of a whole machine, with its watermark and an old `cluster.json`, looks exactly like a reboot during the exclusion. If it reaches only its removed ally, the two still serve.
