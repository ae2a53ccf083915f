# Sending less over a wide area

## The problem

Between distant nodes every byte was sent as it was, an interrupted transfer began again, and a host that forbids BBR took 12 s for a hop of 4 MB.
With several large transfers on a link of 10 Mbit/s, BBR kept its queue full, and the small packets of other connections were lost again and again.

## The options

| | |
|---|---|
| QUIC | It has priorities, and its own congestion control. But it needs a UDP port, with TCP as a fallback, and it neither resumes nor saves bytes. Not built. |
| Numbered pieces, acknowledged and sent again | That resumes and can use many connections, but the transport would need sessions. It saves nothing when an agent returns. Not built. |
| One long Zstandard window for each connection | It needs no round trip, but megabytes for each connection, and it forgets all at a break. Not built. |
| **The receiver fetches chunks by their hashes, and keeps them** | One more round trip for a large frame. Resuming, skipping known bytes, many connections and pacing all follow from it. |

It is all in `server/src/transport/far/`. The node sees the same lanes as before.

The receiver's window follows the delay of its requests. With a region on 10 Mbit/s, that cut the share of all packets that met a full queue from 3.7% to 0.3%.

## What each part gains

The commit `c0578437` has switches for these. The figures are three runs of it on 32 cores, with a dozen trials at once. Every answer was right in the runs that ended.

| `benches/wan/trials.py` | all parts | no chunks kept | no compression |
|---|--:|--:|--:|
| `beside`: median hop of the 4 MB agents, s | 0.4 | 1.3 | |
| the same where CUBIC is forced (`--lock-cc`), s | | 1.8 | |
| `region`: the same, s | 0.4 | 5.9 to 6.7 | |
| `mix --rate 25`: bytes on the wire for each byte of state | 2.08 to 2.18 | did not end in 135 s | 2.32 and 2.38, and one did not end |

Three agents that tour twelve nodes flatter the cache, since every node soon has all of them. Expect the second column wherever agents seldom return.

On a fast network both lose, so they apply only from a round trip of 5 ms. These are nights of the mix, of 5 s on six cores:

| | blobs, hops/s | KB on the wire | records, hops/s | KB on the wire |
|---|--:|--:|--:|--:|
| plain frames | 19,600 to 27,400 | 26 | 12,700 to 17,200 | 22 |
| chunks kept, no compression | 17,300 to 23,000 | 21 | 13,000 to 15,000 | 19 |
| compression, no chunks kept | 12,300 to 19,700 | 24 | 10,700 to 12,300 | 12 |
| both | 13,600 to 19,400 | 19 | 11,100 to 13,400 | 10 |

## Wrong guesses

- With 32 connections, a hop under CUBIC first took 3.9 s. The first few connections took the whole window. Each now has one request at a time.
- The padding that tests a link for losing large packets was zeros, which would have compressed to nothing. It is noise now.
- Chunks give way to all other traffic. On links that small agents saturate, a hop of over 1 MiB took up to 43 s, where it had taken 13. We then doubled the smallest window.
