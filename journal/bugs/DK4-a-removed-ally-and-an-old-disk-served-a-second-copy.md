# DK4. A removed ally and an old disk served a second copy of a place

**How it showed.** n0 and n1 had excluded n2. n0 died, and was removed by force. Later n1 was put back to a copy from the time of the exclusion, and n0 started again. The two served an overwritten row, and confirmed a write that vanished.

**Found by** an independent tester (a model).

**Cause.** A forced removal ends a pact without the ally, whose disk goes on vouching. Only the disk that went back knew of the removal. The model had left this out, by counting such an ally as a bad disk for ever.

**Fix.** A replica relies on no pact if the watermark or `cluster.json` shows a map or a removal that the node lacks. Nor does one that has lost data, unless its watermark is known to be the latest. See [decision 1050](../decisions/1050-what-an-old-disk-may-be-trusted-with.md).

**Test.** `a_removed_ally_and_a_bad_disk_do_not_make_a_second_group` in `crates/model`, whose walks no longer have that exception, and seven scripts in `crates/sim/src/regressions/removals.rs`. The new rule hid two older flaws from their tests, so the model applies it only where a removal is possible.

**Cost.** A replica that has lost data, and has also rebooted or lost its watermark, waits for an excluded peer, or for its forced removal. Before, it recovered from its ally alone. The watermark is synced once for each new map.

**Why the cost cannot be avoided.** A machine that was installed afresh, and its ally, are in the same state whether or not that ally has since been removed by force. So they must wait in both cases.
The guarantees had said that the two "can then reboot freely", and that a bad disk "recovers from the other two". Both still hold as they were written, since a reboot loses no data. But release 0.4 did more than that, so the wait is among the known issues,
with `a_machine_that_was_installed_afresh_needs_no_excluded_peer` as its test.

**What is left.** An image of a whole machine, with its watermark and an old `cluster.json`, looks exactly like a reboot during the exclusion. If it reaches only its removed ally, the two still serve.
`two_replicas_cannot_tell_that_one_of_them_has_forgotten_the_others_removal` in `crates/model` plays both pairs of histories, and finds the states equal.
So no rule for these two machines can close it, unless they also stop serving after a reboot beside a dead node. Only a machine outside the group could tell.
