# 47. Regions

**The problem.** Replicas were dealt round one ring of all the nodes. Over a wide area most commits would then cross it (70 ms in place
of 20), and cutting off one region would stop places whose leaders are elsewhere.

**Where a place's region is kept.** It could be read off its replicas, with no new field. But a place whose nodes are all being removed
would then have a region only by accident, and a check that seats stay in it would be circular. It is a field of the place, set once.

**A region with too few hosts.** Three answers were weighed, and only the last was built.

- *Borrow a node from another region.* The place keeps three copies, but whenever its one near follower is slow or down, its commits cross
  the wide area, and its data leaves the region, which may be the very thing that the operator forbids.
- *Share a host,* as a cluster without regions does. One machine's failure then stops the place, and nothing says so.
- *Refuse.* `init`, `place add` and `node remove` say which region is short. A forced removal may leave two hosts; the seat then stays
  empty, and is reported as `unreplaced`, as in a cluster of two.

So one predicate, `may_sit` in `map/regions.rs`, filters every choice of a node. It is a filter and not a preference: with a preference,
the right host being down for a moment would have put two replicas on one machine for good, since nothing moves a seat back.

**Dealing.** Each region is a ring of its own, so a node still shares groups with eight others at most. Place K still begins at node
K mod N, and a map without regions is dealt exactly as before.

**Keepers** go to as many regions as there are, at `init`, when a seat is refilled, and when the first node of a new region joins. Their
commits cross the wide area, which only edits of the map wait for. A node alone in a new region can thus be a keeper and nothing else.

**All or none.** Mixing nodes with and without regions would need a rule for where the old places belong. A cluster that began without
regions cannot be given them.

**Tests.** Seeds from 5,500,000 are membership seeds with two or three regions, some hosts having two nodes. Every map that any node
adopts is checked: each place has three seats, in its region, on three hosts. The older seeds draw what they did.
