# 1132. A near peer that seemed far

## The problem

Profiles of the real night on four machines of one network showed zstd in the transport, which only distant links use. It was there in 12 of 30 windows, at 0.3 to 2.4% of all CPU.

A node judged a peer's distance only by the packets that opened its connections. Those machines' round trip is 2.3 ms under load, with a p99 of 17, and the threshold is 5.
A node that drew badly kept its verdict for as long as the connections lasted. It sent that peer compressed whole agents in place of deltas, did not ask it to vouch for reads, and used the wide area's timeouts with it.
Every restart under load draws again, and the full night has 19.

## The options

| | |
|---|---|
| A higher threshold | Real links of 5 to 10 ms would lose compression, and the tail of a busy host has no bound |
| The kernel's least round trip | One packet that overtakes a queue or an emulated delay would make a distant peer near |
| **The kernel's moving average, read four times a second while the peer seems far** | It costs a near peer nothing |

Once any connection finds the peer near, the node is told, and the lanes that carry parcels close in good order and are dialled again. Nothing on the wire changes.

## The result

A test makes a connection seem slow to open, and sees the lane change to deltas with no packet lost. None of three windows with the change had any such compression, which is too few to prove much.
We did not time the gain by itself: it is that 1 or 2%, and whatever the extra bytes and the slower reads cost, on a link that had drawn badly.
