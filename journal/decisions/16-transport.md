# Connections between nodes

A cluster may be three busy nodes, or 600 processes on one machine that each talk to many others a little. So a connection
must be fast when it is full, cheap to make and to keep, and soon replaced when the network has eaten it.

The figures are from single runs on loopback, on a 32-core machine that was busy with builds (load 15 to 30).
`measure_packets` and `measure_connections`, in `crates/server/src/transport/tests/delivery.rs`, repeat the timings.

## What a connection costs

I expected about 0.6 ms of CPU for both ends together, and took the libraries' defaults (fcf37e2). A mesh of 7,500 connections
took 46 s. The profile was nearly all P-384, which was the default in two places: rcgen's keys, and then, after I thought that I
had fixed it, rustls's key exchange.

| certificates | key exchange | a connection |
|---|---|---|
| P-384 | P-384 | 6.1 ms |
| P-256 | P-384 | 2.1 ms |
| P-256 | X25519 | 0.64 ms |

Ed25519 certificates were not tried, because browsers refuse them and the same certificate serves HTTP.

An open connection took 27 KB of resident memory for both ends, not counting the kernel's. Boxing the TLS stream and the
handshake, so that a task's future has no room for copies of them, made that 20 KB. No connection owns a read or write buffer of
ours. Even so, 600 nodes that all talk to each other on all three lanes would need a million connections and over 20 GB. Lazy dialling
and idle closing do not help when the traffic really is all to all; fewer lanes in use, or relaying, would.

## Black holes

A packet every 100 ms, in a network namespace where a routing rule sends everything to a dead tun device for a while.
The table gives the time from healing to the next delivery.

| outage | TCP left to itself | `TCP_USER_TIMEOUT` of 5 s |
|---|---|---|
| 2, 4, 7, 9 s | not measured | 1.2, 1.5, 1.0, 1.6 s |
| 15 s | 11.5 s | 0.8 s |
| 30 s | 23.3 s | 1.3 s |

This was done by hand, since it needs root. The price is that Linux applies the same timeout to a peer that has stopped reading, so
a long pause at the receiver costs the connection. Lanes may lose packets anyway, and the loss is reported.

## Choices made by reasoning alone

- **An allocation for each frame**, rather than slices of one read buffer. A decoded packet keeps its frame alive, and an agent's image
  may be kept for hours, so slices would pin 256 KiB for a few hundred bytes.
- **A handshake gives up its slot after half a second.** A plain semaphore lets paused peers, or strangers who connect and say
  nothing, hold every slot until they time out.
- **The largest packet does not count against a queue's bound.** "Admit anything to an empty queue" would let one snapshot
  cause every small packet behind it to be dropped.

## Speed

One lane, with both ends sharing two threads, and bursts that are awaited one by one: 5.7 million packets a second at 100 bytes,
1.1 GB/s at 4 KiB, 1.0 GB/s at 1 MiB, and 0.4 GB/s for one frame of 1 GiB. A round trip took 0.2 ms, and a peer's closed socket was
reported in 0.35 ms.
