# The node

A node hosts from three to hundreds of replicas, on the `raft` crate, with no IO. The choices below were made by reasoning
from the crate's source and the earlier spikes. Where no figure is given, the alternative was not built or measured.

## No ticks

With 600 groups on a node, ticking each every 100 ms is 6,000 wakeups and about 8,000 heartbeats a second to do nothing, and
600 nodes on one machine would do the same. So Raft is never ticked. Liveness is kept per pair of nodes that share a group,
and a group sleeps until a message comes or one of its nodes dies, revives or restarts.

- **Alive means "says that it hears me"**, not "is heard". Suppose a leader's packets reach only one follower, and only the
  other's reach it. By hearing alone the leader has a quorum, one follower has a leader and ignores the other's pre-votes,
  and nothing ever commits. One flag in each packet removes every such case.
- **Silence is counted in ticks of the watch, not in time.** A node that was stalled has then lost one tick, and does not wake
  up to declare all its neighbours dead.
- **A group is level-triggered.** Inputs only change state, and one function looks at the whole state and returns the next
  deadline. Without ticks there is no periodic pass to cover for a missed event, so there are no events to miss.
- A leader that steps down says so only by standing. A follower whose own leader asks for a pre-vote forgets that leader.

## Rejoining

The rule is in `rejoin.rs`, alone and pure. Around it:

- An incarnation is random, since a counter would live on the disk that forgets. Random numbers have no order, so a stray
  packet from an old incarnation makes us believe in it again until the next packet. That costs a reset of progress and
  nothing else. A list of retired incarnations would avoid it, but could retire the living one for ever.
- Raft's messages count only if addressed to this incarnation, and those queued for a peer are purged when it changes. So an
  acknowledgement or a heartbeat never rests on what an earlier incarnation promised.
- A client's request is named with its node's incarnation too, or a late reply could answer another request of that number.

## Memory and disk

Raft reads entries from memory only. The disk's log is for restarts, and is trimmed by checkpoints.

- The first plan was to keep every applied entry for a fixed time, within a budget. That is the whole cluster's write rate,
  three times over, times the age, while nobody is behind. Instead each append carries the index that all replicas hold, and
  everyone trims to it. The budget (256 MiB, 20 s) is used only while a replica is down or slow.
- A snapshot is the committed state as it is now, encoded and decoded by other threads. Raft sees it only once it is
  decoded and its code is here, and never asks for one: its own hook would want the bytes at once.
- The commit index is not written for its own sake. After a restart a replica waits for a leader in any case.
- A quiet group checkpoints in the end however small its log, because one small record (`forget`) can free most of its state.

## Flow

Raft's window counts messages, so it bounds a group at eight appends. That is no bound for a peer that follows hundreds of
groups, so there is also a window of bytes for each peer. It counts cumulatively, in the packets' envelopes: any later packet
makes up for a lost one, and it needs to know nothing of Raft.

All appends go by one lane, since one that overtook another would be refused. So a 4 MiB append delays other groups' small
appends to that peer by its own transit time, though never heartbeats, votes, acknowledgements or verdicts.

## Routing

A hint carries the term of the leader that it names, so stale replicas cannot send a message round in circles. A replica that
knows of no leader remembers who asked and tells them when there is one, so a failover is noticed in one message and the
searching can slow down.

**Not done:** nothing is relayed. If a node cannot reach a leader that still has its quorum, the place carries on, but hops
and commands from that node wait until the link heals.

## What was seen

On a shared 32-core machine with a load average of about 50, so the times are upper bounds. Three nodes, 600 places, 4 KiB agents:

- After a SIGKILL under load, the dead node's 200 places were led again at the next look, 0.5 s later, half by each survivor.
- Restarted with an empty log, it had all 600 replicas back by snapshot in 2 s, and its 200 places in 4 s. The night had no violation.

**A wrong guess.** Appends queued behind a parked one for as long as its program was being fetched, so as to keep their order.
The simulator found a stray append whose program every node had since freed. Each later append renewed the fetch, and the
follower never caught up. Now they queue only until the fetch is first retried.

**The price of the rejoining rule** showed at once. With a node killed every 6 s and restarted 5 s later, and a restart that took
longer than the second in between, no replica could hear from both of its peers and the night stopped. The time that a node takes
to read its log therefore bears on availability, not only on comfort.
