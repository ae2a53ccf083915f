# DK2. An old disk admitted a revoked operator

**How it showed.** After `token rotate`, one node was put back to an earlier copy of its data, and started while its links were down. It took the revoked token, and accepted the forced removal of two healthy nodes.

**Found by** an independent tester (a model).

**Cause.** An operator was admitted before the map was confirmed, so that a broken cluster could be repaired. The stored map alone said who the operators were.

**Fix.** An operator needs evidence from outside that disk: the watermark together with a peer or the bookmark, or a countersignature of `ca.key`. See [decision 1050](../decisions/1050-what-an-old-disk-may-be-trusted-with.md).

**Test.** `an_old_disk_admits_an_operator_only_on_the_word_of_the_authoritys_key` and `two_sound_disks_admit_an_operator_who_must_remove_the_third`, in `crates/cli/tests/cluster/credentials.rs`.

**Cost.** Nodes whose files are all copies, and a rebooted node that reaches no other, admit only the directory that has `ca.key`. The command signs once for each node that it calls.
