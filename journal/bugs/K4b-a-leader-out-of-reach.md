# K4b. A leader whose node lost large packets kept its place, if it had nothing large to commit.

**How it showed.** With real processes, all links into one node dropped packets of over 3,000 bytes. Hops to its place stayed in doubt. With the links out of the
coordinator doing so, `node remove` waited for ever, because nobody could read the map.

Who found it was not recorded.

**The cause.** A leader resigned only when it could not commit ([K4](K4-a-leader-that-commits-nothing.md)). A large hop or command that never arrives is never proposed,
and a large reply needs no large entry. Every detour ([S4](S4-detours-for-large-packets.md)) ends in one of the same links.

**The fix.** Senders that try again ask who leads. While a leader is being asked that, its node sends a padded ping to a follower every 10 s. If three tries in a row have no answer
from any follower, and no bytes are moving, the node hands over all its leaderships (`node/src/node/reach.rs`).

**The tests.** `a_leader_that_no_large_packet_reaches_gives_up_its_place` and `the_map_can_be_edited_although_no_large_packet_leaves_the_coordinator` in `sim/src/regressions/stalls.rs`.

**The cost.** A node whose leaders are being asked sends and receives 10 KB every 10 s. If the broken node has kept up with its place, it is given the leadership again
after a minute, and the next large request waits for about 8 s again.
