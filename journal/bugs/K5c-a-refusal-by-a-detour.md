# K5c. An exclusion never ended if the replica that had to agree heard no other member (also K5d).

**How it showed.** Seed 21000074 of `--lasting-cuts --overlapping-commands` left the metadata group without a leader, even after a forced removal. The bug is old, and a change of timing led the seed to it.

**The cause.** n0 and n4 had excluded n2, and n4 died. Once n4 was removed, n0 needed a refusal from the learner, n5, before it could listen to n2. The request reached n5 through n2.
But n5's link to n0 was cut, and so was its control lane to n2, so it took both for dead. It sent the refusal only over the cut link, because messages of an exclusion took no relay or detour.

**The fix.** A refusal for a peer that seems dead is routed like the answer to a recovery question, and starts a search for a detour. Its ticket already ties it to one incarnation's request, so the longer path does no harm.
The rules of recovery and exclusion are as before. The seed now finishes after the forced removal, which is K2.

**The test.** `an_ally_that_hears_no_member_ends_an_exclusion_by_a_detour` in `sim/src/regressions/stalls.rs`.

**K5d.** The request itself still went only directly and through the group's members. If none of those paths worked, the group waited until a link was mended. It is now routed like a recovery question.
The test is the next one in that file. It costs a search for a detour every few seconds while a replica waits for a dead ally.
