# K2b. An exclusion could itself stall a group or a move for good.

**How it showed.** The first was found by a survey (`32000031 --lasting-cuts --planned-stops`), and the others by reading.

1. Two replicas had excluded the third, and the link between the two was then cut. The third came back and could reach both, but both went on ignoring it.
2. During a move, a replica that was to stay died or was cut off, and the other two excluded it. In the joint stage those two are no quorum without the newcomer, which they ignored.
   If the group was the metadata group, nobody could cancel the move.
3. The replica that was to move was cut off from both others, and excluded. The joint stage then waited for an acknowledgement from the newcomer, which the leader ignored.

Who did that reading was not recorded.

**The cause.** A request to end an exclusion went only to an ally that was heard directly, and an exclusion took no account of the joint stage.

**The fix.** The messages of an exclusion go through the group's other members when the two ends do not hear each other, as recovery's do. Two replicas want an exclusion only while they
are a quorum by themselves. And the joint stage does not wait for a newcomer that is ignored, which by then has had its copy as a learner. The protocol in `exclusion.rs` is unchanged,
and its safety depends on none of this.

**The tests.** Four scenarios in `sim/src/regressions/stalls.rs`, each of which failed before: `an_exclusion_ends_although_the_link_between_the_allies_has_been_cut`, and the three that call `move_despite`.

**The cost.** A replica whose ally is down while the third is up sends a few small messages every 2.4 s. If a replica that stays is down in the joint stage, a restart of another in that short stage waits for it.
