# Patience for starved nodes: tried, and not kept

On two cores, `night --places 300 --nodes 300 --agents 500 --state 4KiB` makes about five hops a second. We blamed the fixed 0.6 s after which
a silent peer is taken for dead, and tried what Lifeguard does for SWIM. It did not cure the night, so the code is as it was.

## What we tried

1. **Patience with neighbours.** A *sign* of slowness is a tick of the node's own that is 150 ms late, or a neighbour that speaks after 0.6 s or
   more of silence, unless so long that it was an outage. At most one sign counts in a tick, and one fades each second. Two are excused, so that
   freezes do not slow later failovers, and each further one adds 0.6 s, up to 4.8 s.
2. **Patience with relays too.** The same factor stretches the waits after which `mesh` gives up a relay and dials directly, and after which
   `detour` scouts new ways. A relay's late answer to a check is a sign as well.
3. **The factor fixed at 8**, as in 2 but from the start. This is only a bound on what patience can give, for a failover would take 5 s.

Hops a second, one figure for each run. The rest of the machine was busy with other work, and each run drew its own seed.

| | four cores | four cores, shared with other work | two cores | sockets on two cores, at 20 s |
|---|---|---|---|---|
| as it is | 884, 1,108 | no agent ended in 35 s | not run again | |
| 1 | | no agent ended in 45 s | | |
| 2 | 908, 1,535, 988 | 71 agents of 500 in 58 s | no agent ended in 58 s | 41,282 |
| 3 | 1,512 | | 475, with no violation | 20,626 |

The other work on the shared cores was not constant, so that column ranks nothing. When 2 and 3 ran at once, on two
cores each and beside other nights, neither finished in 58 s: no agent and 95 agents, with 44,770 and 17,315 sockets.

With 2, freezing a node every 6 s (600 places, 16 nodes, 20,000 hops a second) stalled for 0.68 s at most. The unchanged code, run next while
those 600 starved nodes shared its disk, stalled once for 4.18 s. We did not find out why.

## What we learnt

Our guess was wrong, or half of the truth. With 1, the machine's open sockets rose from 6,000 to 42,000 in 16 s, while the 300 nodes lost only 135
leads. The transport's threads took three times the CPU of the nodes' own, and the top of the profile was the arithmetic of TLS handshakes.
We read that as a storm of dials, though we did not trace who dialled. The links to relays are cold when the night begins, and their handshakes
make answers late. After 1.9 s without an answer a node dials directly, and those handshakes make answers later still.

Patience is enough if it is there from the start (3). Our signs probably come too late: a late answer counts only when it arrives, and by then
the dials have been made.

## What to try next

- Count checks that are overdue at several relays at once as a sign, without waiting for the answers. A partition looks the same, so its
  failovers must be measured.
- Or bound how many direct ways a node may open in a second because of silence. That needs no judgement of who is slow.
