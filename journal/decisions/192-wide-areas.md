# Distant peers, and large agents between them

All figures are from `benches/wan/trials.py --cc cubic`: twelve hosts in three regions, round trips of 20 and 80 ms, 0.5% loss and 100 Mbit/s. Each is one run of a debug build on a crowded machine.

## Peers were taken for dead

An idle cluster did that 32 times in a minute. We expected bursts of losses, and planned to learn each peer's gaps. Plain TCP on the same links showed something simpler. With a ping every 220 ms, one lost packet
nearly always makes a gap of 680 ms (32 of 36 losses), and the timeout was 675.

So a peer gets 36 round trips more, up to a second. The round trip is the shortest time that a connection took to open, which a pause cannot inflate as it would a learned gap. On loopback nothing changes.
Afterwards no peer was taken for dead in 30 idle seconds, or under load.

## BBR

The transport asks for BBR on a connection that took 2 ms to open. Nearer ones keep the host's choice. Several streams, or QUIC, would also serve hosts that forbid BBR, and were not built. Such a node warns once.

## Large agents

A large entry held up every group in its lane, and its own group until it had crossed. Three changes apply to peers at least 5 ms away:

- A large append takes the bulk lane, and its group's next ones follow it there (`net/window.rs`).
- The leader sends an arriving image to its partner before it decides the offer, and then only the entry's differences from it (`replica/preload.rs`).
- The lazy follower waits up to 10 s for a large agent to leave, and the partner is not swapped for a delay under 400 ms. Either would send the image once more.

| 4 KiB hops beside three agents of 4 MB, in ms | with BBR alone | with all three |
|---|--:|--:|
| near: median, p99, longest | 49, 1,579, 3,244 | 46, 233, 605 |
| far: median, p99, longest | 80, 781, 1,454 | 78, 324, 1,034 |
| the large agents' median | 1,500 | 1,300 |

The three were not timed separately. A node on a slow link still keeps its leaderships unless agents queue there.
So with one host on 10 Mbit/s, small hops still had a p99 of 17 s and took up to 34 s, and there were five changes of leader. That has not been traced further.

Alone, hops of 64 KiB had a median of 83 ms near and 140 ms far, where the floors are 41 and 71.
