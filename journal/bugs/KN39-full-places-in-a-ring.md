# KN39. Full places can wait for each other for ever.

**How it showed.** Two places of capacity 1 each hold an agent in `while not go(other): sleep(0.1)`. Neither moves.

**Found by** a review.

**Cause.** A full place takes an agent beyond its capacity only while one of its own is in a `travel` with no timeout, whose program cannot run before it has left ([142](../decisions/142-three-stalls-for-room.md)).

**Fix.** Open, and nothing was built. A loop around `go` runs the program between its tries, and may give up, so lending its slot lets a place run more agents than its capacity. An exchange that keeps the capacity needs one atomic verdict at all the places of a ring, which is a new handoff protocol. We also worked through lending the slot of an agent that is in doubt. If its own hop is then refused, `go` could not return until the place had room again, which may be never.
The like wait for disks is [fixed](G1c-places-waited-for-each-others-disks.md), because a disk's account may be overdrawn and a capacity may not. Arrivals and letters that wait for each other's memory were not looked into.

**Test.** `wakeups:full_ring`, which is expected to fail.

**Cost.** None.
