# K8m. A stand-in took salvaged states without checking for room

**How it showed.** By reading, and then in a transcript. A place whose nodes had no memory to spare took every whole state that a replica of a lost place sent it.

Who found it was not recorded.

**Cause.** Loss recovery waits for salvage, and nobody can forget a batch at a stand-in until that is over. So the command could not be refused, and was never checked.

**Fix.** A home that lacks memory for the states takes only what `results` shows, and says so in its reply (`Reply::DoneInPart`). Loss recovery goes on. The node keeps its replica, and sends that command again
every 10 s, until the states fit or their batch is forgotten. States that the home has from another replica are not counted, or the second replica could wait for ever.

**Tests.** `a_stand_in_takes_whole_states_only_once_it_has_room` in `transcripts/leftovers.rs`, and `a_replica_is_kept_until_the_stand_in_has_room_for_its_states` in `sim/src/regressions/salvage.rs`.

**Cost.** Meanwhile `inspect --full` says that those states are not complete, and `node remove` waits for the node that has them. Results and output are still taken whatever the room, because an outcome must not change.
A lack of disk does not hold the states back. Packets have a new reply.
