# 92. Slowing down when the CPU is short

**The problem.** On two cores, `night --places 300 --nodes 300 --agents 500 --state 4KiB` made about five hops a second. [Journal 65](65-too-little-cpu.md) tried longer timeouts, failed, and guessed at a storm of connections.
This time we counted every item and every dial by kind, in a temporary build, and read each thread's waiting time from the kernel.

## What we found

- **Idling alone took 1.5 of the two cores.** Each node pinged four neighbours every 150 ms.
- **The storm was our own search for detours.** In four seconds the nodes sent 9,600 pings by new paths, made 5,200 connections for them, and offered 200 agents. A path that is still connecting looks just like a broken one.
- **Retries did the rest.** A place retried after 0.5 s, and each retry began a search for the leader, of twelve packets. A leader swapped its followers' roles every few milliseconds while it waited, each time with an empty append.

## The design

A node measures how late its own ticks are, which is its scheduling delay. From that it derives one *slowdown*, from 1 to 16 (`node/src/health/cpu.rs`), which multiplies every timeout that waits for another node, and the
time between pings. It tells its neighbours, who then allow it a longer silence. Journal 65 waited for answers to be late, and by then the connections had been made. A late tick shows the shortage before anything is sent.

Each row is one run on a machine that other work kept overloaded, so the two cores were not ours alone. All but the last two had the counting built in.

| what was stretched, and by how much | result |
|---|---|
| nothing | the cluster was not serving after 40 s |
| the node's timeouts, by the lateness over 25 ms, from the last 6 ticks | 50 offers a second, and the storm above |
| and the wait before detours, by the square of that | 430 offers a second at best, with 25 packets for each |
| and the places' retries; the partner's timeout as in [journal 93](93-one-health-tracker.md) | 70 agents of 500 ended in the 45 s that it was given |
| the slowdown itself is the square, from the last 10 ticks | 63 agents in 55 s, on a busier machine |
| from the last 24 ticks, and all of the overlay's timeouts by its square | 416 hops/s; the night ended |
| and the wait of a record that only settles, and the choice of relays | 460 hops/s |
| the same, built with the usual optimisations | **535 and 610 hops/s**, with no violation |

What is left is the price of a packet in a process whose caches are always cold: a hop takes eight or nine packets and 2.9 ms of CPU.

**Our wrong guess** was that a thread's lateness stands for its whole process. The scheduler serves a thread that mostly sleeps first: the node's thread waited 28 ms for each run while the network's waited 143 ms.
That is why the lateness is squared. A short memory was wrong too. The slowdown then swung between 1 and 16, and the few nodes that were at 1 kept the storm going.

We had meant to change the transport as well, so that it never gives up a slow handshake. But once the storm was gone no handshake timed out, so the transport is as it was.

## Fewer pings

Pings now leave every 250 ms. Silence used to be counted in ticks, which would have left too little margin between the last ping and the timeout. It is now counted by the clock, less the time by which the node's own ticks are late,
and the timeout is 675 ms, where it used to be 600 to 750. A repeated ping still does not wake the node, so it carries the time of its arrival.

We first chose 300 and 650 ms. The simulator refused that: its clocks run at 60 to 160% of the true rate, so the timeout must be 2.67 intervals, or an idle cluster holds pre-votes for ever.

| on the same busy machine, one run each | before | after |
|---|--:|--:|
| 600 idle processes: cores, in two samples | 2.19, 2.09 | 1.36, 1.20 |
| MB at the worst node | 28 | 28 |
| a frozen leader's place serves again, five times | 0.67 to 0.77 s | 0.66 to 0.71 s |
| 16 nodes at 10,000 hops/s, two freezes: the longest stall | 0.75 s | 0.71 s |

## The price

A node that freezes while it is short of CPU is noticed up to sixteen times later, which is 11 s. A killed node is still noticed at once. The slowdown ends within six seconds of the shortage.

## What it does not cure

A later run on two cores, with the rest of that day's changes, made 526 hops a second. But a night of 3,000 agents on **600 nodes and 32 cores**, of which builds took about half, made only 1,770 hops a second, at 5.3 ms of CPU each,
where a quiet machine has made 16,000. In runs of 30 s beside it, no agent ended, with or without this change and the new overlay. We did not count its items. Our guess is that only the busiest depots' nodes were short of CPU, so that
the others kept their usual timeouts when they sent to them. If so, the next step is to stretch a timeout by the destination's slowdown too, which its pongs could carry.

Half a minute after that night the 600 processes idled at 1.0 cores, with 42 MB at the worst node, against a goal of 40.

## What a review found

- **A wrong answer.** A node noticed that it had been paused only if the pause was longer than its stretched timeout. But `place add` waits just 2 s for a place, so a node that was short of CPU could sleep through
  the command, and then leave the new place out of `places()`. A long `failure_timeout` had the same effect. Now any tick that is a second late counts as a pause.
- **Too little slack.** With pings every 250 ms, the timeout no longer outlasted two lost pings. Pings now leave every 220 ms, and `failure_timeout` cannot be set below 675 ms. A longer timeout would have made failover slower.
- **Slower failover on a crowded machine,** which we have not cured. These are the longest stalls after a freeze in three flat-out nights of 14 s, alternating with 74ffb90, on 8 cores that other work also used.
  Pings left every 250 ms, and the binaries differ in much besides the slowdown.

| | before | after |
|---|--:|--:|
| 3 nodes, 4 KiB | 0.81, 0.81, 0.97 s | 0.85, 0.94, 0.80 s |
| 16 nodes, the mix | 2.0, 2.2, 1.5 s | 4.5, 4.4, 2.0 s |
