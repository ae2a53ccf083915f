# CD7. One wrong clock makes a tick that is not due.

**How it showed.** A node with no replica had a clock that was two hours fast. `schedule pause` of 25 daily schedules then ran the tick of an hour later, for 7 or 8 of them. The command picks its node at random. Release 0.4 does that too.
In a cluster of three, one node was down, and another restarted with a clock that was two hours slow. Of 25 schedules that were then set, 10 at once ran the tick of an hour before.
One wrong clock is promised to change nothing, and ticks to begin only after `set`.

**Found by** an independent tester (a model).

**Cause.** `middle_wall_clock` in `crates/node/src/net/peers.rs` is the median of the node's own clock and those of the neighbours that it has heard since its start. With none it is its own, and with one it is the earlier.
The routes in `crates/server/src/http/schedules/routes.rs` go by that at whichever node serves them. `pause` first starts the ticks that it takes to be due, and `set` stores its time as the start of the period.

**Fix.** Three rules take the place of "any node's median will do".

- `pause` starts no tick. It gives the driver up to 2 s to begin those that are due, and then skips the rest.
- A node that hears no neighbour, or only one that disagrees, asks the keeper for the time, with `ReadTimeOfDay` of format 16. Before that format, one without neighbours takes the median of the times in the metrics of the keeper's nodes.
- Of two clocks that disagree, a tick is due by the earlier, and `set` and `resume` go by the later. So neither can make a tick that should not be.

**Cost.** If the wrong one of two clocks is fast, `set` and `resume` take effect late, and the schedule shows as failing until it is set again.

**Test.** `one_wrong_clock_is_outvoted_or_else_sets_only_one_bound`, in `crates/place/src/leader/schedules.rs`, covers the keeper's answer. The routes have only the cases.

`tick_clocks:pause-at-a-fast-spare-node`, `set-beside-a-slow-clock-and-a-dead-node` and `set-at-a-slow-spare-node-before-finalize` in `tests/cases/` failed, and now hold.
