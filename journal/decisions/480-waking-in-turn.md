# Places take turns to wake their sleepers

## The problem

When 2 million sleepers woke, places had no leader for tens of seconds, and a node ran out of memory ([420](420-the-real-night-at-full-size.md)).

We woke 150,000 at 120 places, on three nodes with 700 MiB each, and printed one node's accounts each second. No node was killed at that size, but the cause showed.
Each place paced only itself ([171](171-waking-a-few-at-a-time.md)), and every sleeper costs each replica several reads of the disk. So one round over the replicas took seconds, and flushes, votes and requests waited for it.
The pause was too short to matter in such a round, so agents also woke faster than they ran.

## Choices

| design | verdict |
|---|---|
| Admit sleepers as launches are admitted. | Timers would trickle beside any night that runs flat out. Not built. |
| Divide a rate among a node's places. | One place with a backlog would get a six-hundredth of it. Not built. |
| **A few permits for each node, kept through a pause that grows as memory fills.** | Rounds stay short however many places there are. |

| one run each, on an overloaded machine | before | with permits |
|---|--:|--:|
| the node's anonymous memory while they woke, at most, MiB | 389 | 139 |
| agents awake, at most, MiB | 49 | under 1 |
| records a second | 5 to 150 | 80 to 400 |
| longest gap between the node's rounds, ms | 1,156 | 57 |
| time to wake, s | 35 | 32 |

The second column is from every other second. The first version still let sleepers that fall due one by one pass the permits, which a simulated run showed.

At 221bc317, on 32 idle cores, three nodes that shared 4 GiB launched 500,000 sleepers in 20 s and woke them in 23 s. The largest node took 919 MiB.

## A follower that falls behind

We had suspected a follower that takes more than it flushes. That was not what this run showed, but nothing prevented it. Each group may have 8 MiB on its way to a follower, which is 3.6 GiB for 450, and a node that is behind could only ask its leaders to slow down.
Now a node whose unflushed and waiting entries take a seventh of its memory drops appends, and takes no turns. Raft sends them again. `regressions/memory.rs` has this case and the sleepers.

To store entries and put off applying them would keep such a follower in the quorum. But Raft's entries are in memory too, so that would need the same bound. It was not built.

## What is left

Waking is not faster. A sleeper's image, outline, launch record and mailbox are read apart, in an order that has nothing to do with where they lie. Rousing took 30% of a node's CPU, and compaction 17%.
A place with a backlog fires its other timers only in its turns.
