# 441. Nearby nodes are sent only what has changed

## The problem

The mix sent 25 to 36 KB a hop, nearly all of it bytes that the receiver had held a moment before. On the real night's four machines the links took a fifth of the cores ([420](420-the-real-night-at-full-size.md)).

## The options

| | |
|---|---|
| Send the hashes of chunks, and then those that are missing | A round trip, and a fifth more CPU ([39](39-skipping-what-is-there.md), [301](301-parcels-and-chunks.md)). |
| Both ends of each connection keep the same cache | It never misses. But four nodes have 24 such connections, and an agent crosses about 60 times, so a third of its crossings would be whole. A node would keep up to twelve copies. Not built. |
| Look images up by their agent | The transport would have to know the layout of records. Not built. |
| **One copy at each node, under an id that the cluster shares, with a list of its holders that travels along** | A node is sent an agent once. One that has dropped the copy asks for it, which delays its lane by a round trip. |

The sender finds the copy by the log's anchors, and compares bytes. It is all in `server/src/transport/delta/`, and the node sees the same lanes as before. So the simulator does not run it. It has a seeded test of its own, with nodes that forget.

## Figures

The method is that of [440](440-direct-writes-from-a-ring.md). The rows of three nodes differ only in the switch. The others compare with `1b833eff`, and so include the log's gain.

| | KB on the wire | CPU a hop, µs, whole | with deltas |
|---|---|---|---|
| 3 nodes, 4 KiB | 10.2 to 3.2 | 221 · 206 · 199 | 217 · 215 · 200 |
| 3 nodes, the mix | 25.1 to 4.3 | 294 · 282 · 275 | 273 · 270 · 267 |
| 4 nodes, the mix of records | 23.3 to 6.9 | 330 · 330 · 314 | 312 · 308 · 298 |
| 16 nodes, the mix | 29.9 to 9.6 | 328 · 302 · 280 | 314 · 303 · 295 |

With both changes, three nodes made 87 · 89 · 86 thousand hops/s of the mix, against 79 · 78 · 83. Money visits sent 8 KB instead of 36, in one run.

These nodes talk over loopback, where a byte is cheapest. Comparing and rebuilding an image there costs most of what encrypting and sending it did. We did not measure the gain by itself on real links.

## What it costs

A busy node keeps up to a quarter as much as its cache. With only 8 MiB for that, money visits still sent 23 KB a hop.
Clusters of more than 32 nodes send whole frames. That limit is a guess, from routes of 35 stops. Agents whose bytes are all new at each hop pay for a copy and an index in vain, which we did not measure.

## A wrong guess

An id was first a random number for the process, and a count. A review noted that a machine which is restored with its memory would repeat it for other bytes. The id now has a seeded checksum of the bytes too.
