# 1131. Fewer packets and hand-overs

The method is that of [1130](1130-a-beat-for-packets-and-syncs.md).

## Vouches kept acknowledgements in packets of their own

A dump of the wire showed that 54% of a node's writes to its peers were in the control lane, with about 200 bytes each. Acknowledgements and verdicts may join the normal lane's packet, but only if nothing else is with them.
With clerks, nearly every round also had a vouch for a read ([470](470-reads-at-the-node.md)). We counted the reasons in two nodes' last 3,000 control packets on loopback:

| merged | kept apart by a vouch alone | no packet in the normal lane to join | over 512 KiB in flight there | heartbeats and the rest |
|---|---|---|---|---|
| 615 · 771 | 899 · 966 | 942 · 713 | 407 · 372 | 135 · 178 |

Vouches may now join too. A vouch names its call, so its order does not matter, and a read whose vouch is late goes to its replica as before.
On a beat the bound is 2 MiB for a nearby peer. We left it at 512 KiB otherwise, because on a slow link an acknowledgement would wait behind all of that.

## An idle log raced its helper

Every batch of 64 KiB or more woke both the log's thread and a thread that prepares batches. If the log was idle, one of the two then slept until the other had finished.
A batch is now handed over only while the log is busy with an earlier one. On loopback, the helpers' CPU fell from 3.4% of the workers' to 1.8%, and the log's rose from 9.3% to 10.0%.

## Together

We did not time the two apart on the real machines. With the old pace, and the bound of 2 MiB, they took a hop from 1.11 packets to 0.74, our threads from 306 µs to 265, and the rest of the machines from 248 to 207.
That row's rate was also 16% higher, which is mostly chance, and flatters the figures for a hop. For a second, our threads used 1.19 cores a node, against 1.18.

## What failed

| | |
|---|---|
| Delaying TCP's acknowledgements (`TCP_QUICKACK` off), since each lane's data flows one way | Outside the nodes, 205 µs a hop against 207, 172 against 171, and 173 against 182 |
| No threads that prepare the log | 260 µs against 263. One machine of 32 cores needs them ([96](96-preparing-batches.md)) |
| One network thread | Tried only with other changes. It would need over a whole core at the rate that we aim for |
