# K3o. A renewal that one place stored late was not repeated at those that had refused it

**How it showed.** A review of [K3y's fix](K3y-a-lost-renewal-ended-the-repeats.md) found it, as one more way to meet [K3q](K3q-a-lease-with-one-copy.md). Two lease places were short of disk, and the third was paused for 11 s across a launcher's last renewal.
The disks were freed, and the third place was declared lost. `results --wait` exited 0, although no node had restarted.

**The cause.** The two places refused the renewal after half of the timeout. No place had stored it by then, so the node gave those two up. The third then stored it, which ended the repeats of the renewal before it.

**The fix.** The node gives a place up only when the first tries at all the places have ended. It sends nothing while it waits, so a write that no place has stored is still not repeated ([K3w](K3w-a-late-write-undid-a-repeat.md)).

**The test** is `a_write_that_one_place_stores_late_is_repeated_at_one_that_refused_it_early`, in `crates/server/src/http/leases.rs`. The review's script, which needs small disks and up to two minutes, passes too.

**What it cost.** A write that was refused stays in the node's memory until its timeout at most.
