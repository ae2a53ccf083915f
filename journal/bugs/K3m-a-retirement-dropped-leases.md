# K3m. A retirement dropped the leases that the place kept

**How it showed.** Once all the places that kept a batch's leases had retired, `results --wait` exited 0 with outcomes missing, beside a launcher that was alive, paused or dead. An empty batch ceased to exist.

A review of the operator's tools found it.

**Cause.** The leases were not part of what a place hands over, and its successor answered from its own. We compared the rest of a place's state with the handover, and found two more omissions.
One was the holds by which `forget` keeps launches out of a batch. The other was the list of the batches that an earlier double loss has put in doubt, which a place that was added later does not have.

**Fix.** All three are handed over (`place/src/state/retire.rs`). The successor keeps the newer copy of each lease. That overtakes no launcher, as writing a finished lease again would, and displaces no lease. A hold keeps the time that it has left.

**Tests.** `a_successor_has_the_newest_copy_of_each_lease` and the three tests after it, in `transcripts/retirement.rs`, and the case `clients:lease-outlasts-a-retirement`.

**Cost.** Three more fields in a handover. A successor may keep as many leases as the two places did together.
