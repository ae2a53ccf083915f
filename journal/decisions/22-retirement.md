# Retiring a place, and a map that changes

A place is named by far more than its agents: by handles whose mailboxes it holds, by launches whose
home it is, by offers in other places' outboxes, and by clients that have only `cluster.json`. None
of those can be found and rewritten. So the name lives on, the map says who answers for it, and the
question is how its state changes hands exactly once. The alternatives below were reasoned about,
not built.

## The estate is one ordinary letter

A closed place waits until it is empty. Then it is sealed, drains its outbox, and sends its homes,
queued launches, alarms and dooms to its successor as one letter.

- A transfer protocol of its own would need retries, deduplication and recovery on both sides. The
  channel has all of that, and the simulator has been hard on it.
- Moving mailboxes one at a time would shorten the pause, but then two places answer for one name, and
  channel floors, which are per place, cannot be split between them.
- Keeping the old group as a forwarder frees nothing, and makes chains.

The price is that the place's homes do not answer from the seal until the map names the successor.
That lasts for as long as the successor, or any place to which it still owes a letter, is down. And
the estate is one record and one frame, and one that could not be sent would leave the place sealed. So a
place with over 256 MiB of results and mailboxes is not sealed, and the command says to forget batches. With about
150 MB of unread results on three loopback nodes, `place retire` took 2.5 s.

## A steward drives it, not the command

Between the seal and the map's last edit, part of the cluster is unavailable. If the command took
those steps, Ctrl-C there would be an outage until somebody ran it again. So the command records only
the wish, and the node that leads the map's group works towards whatever the map says. It remembers
nothing, since every errand can be repeated. The HTTP request is then both "begin" and "how far?", and
the client just repeats it. One handover runs at a time, so no estate goes to a sealed place. A
handover that is stuck therefore holds up the others.

## The map is a register in a hidden place

It needs consensus, snapshots, leader routing and the rejoin rule for disks that forget. A place has
them all, so the map is one versioned document in a place that no directory lists, and an edit is
read, change, compare-and-publish. Putting it in `depot-0` would have made that place unable to
retire. A second state machine would have doubled the code around Raft. Every copy is a committed
version, so nodes pass it on freely, and no hop waits for the keeper.

Clients do the same over HTTP: each response has its node's version, and the client fetches a newer
map. It does not rewrite `cluster.json`, which may be read-only or shared.

## What testing and review found

Seeds from 2,000,000 add one to four places that retire in turn, at random or all at once, under every
fault, with agents and servers born at them. Earlier seeds keep their scenarios.

- **A node could miss the map for ever** (seeds 2000017 and 2000154, 2 of the first 200). The design
  said that a lost greeting is made up for by the next packet. But if a node is down while the only
  groups that it shares retire, it is nobody's neighbour afterwards, and there is no next packet. It
  pinged its old neighbours, who ignored it, and kept its replica. Now a packet with an old version
  is always answered.
- **Closing waited behind another place's handover**, because the steward sends no `Close` during one.
  Launches could still start at a place that had been told to retire. The request now closes it too.
- **The log would wait for a checkpoint from a group that had been dropped**, delaying a purge by 5 s.
- **A retired place's tables gave a plain `invalid`**, which a dump of every place could not tell from
  a real error. It has a code of its own now.
- **The gateway and the client each read the map once**, so `run` and `night` would have chosen a
  retired place, and `status --wait` waited for places that are not open.
- **Two checks were wrong.** The simulator's fault model did not count the map's group when it chose
  disks to wipe. And "applied only once on a majority of disks" failed in 10 of 1,173 seeds. In all 16
  that a second look found in seeds 2,000,000 to 2,001,201, a replica applied an entry just after another had dropped the retired place. A disk now
  counts for exactly the entries that it held when it dropped the group, and only once the place has retired.

On real processes, a place with 96 MiB of rows cost each node about 100 MB of disk and 360 to 400 MB of
memory. Once it had retired, and the log had been idle for its 8 s, the nodes were within 12 MB of disk and 13 to
45 MB of memory of where they began.

## Left open

- A planted bug, an estate without its channel floors and verdicts, was **not caught** in 1,000 seeds.
  It needs a verdict to stay lost for a whole handover, which no fault aims at. Two transcripts
  (`place/tests/transcripts/retirement.rs`) now catch it, but the simulator still does not.
- A node that holds no replica and sends nothing keeps an old map until its first request.
- The list of forgotten batches is not in the estate. That matters only if a `forget` reached the
  retiring place, never reached its successor, and is not repeated.

After these changes, seeds 2,000,000 to 2,002,999 all pass: 7,195 retirements, of which 1,989 were to a place that retires too.
