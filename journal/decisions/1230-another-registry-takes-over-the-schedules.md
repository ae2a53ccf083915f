# 1230. Another registry takes over the schedules

**The problem.** No schedule ticked while the one place that kept them was down (KB26).

## Where the keeper is what holds a tick up

A tick also needs its batch's registrars. My first guess was that moving the keeper would make the case `schedules:keeper-down` hold. It cannot:

| cluster | the keeper is | while it is down |
|---|---|---|
| Without registries | the first depot | Every place is a registrar of every batch. With the keeper *up* and two other depots down, no tick ran in 25 s, in this release and in 0.4. That is KB25. |
| With three regions | a registry | Every batch uses every registry. |
| With panels | a registry of the first panel | A fifth of all batches use that panel. The others could run. |

So only a cluster with panels gains, and only it has a successor for the keeper.

## The options

Only the last was built.

| option | why not |
|---|---|
| Each schedule at its own `--place` | Depots go offline more often than registries. `pause` and the gauge for lateness would fail just when the tick is late. |
| The map names the keeper and an up-to-date deputy | Every failure of either needs an edit of the map, which goes to every node. |
| A deputy with a lease | The keeper renews it, and is down when it is needed. Without an end, no change could be confirmed while the deputy is down. |
| **Paxos among three registries of different panels** | Chosen. From 14 nodes on, no two nodes stop two of them. |

Most of it was there: revisions of which the higher stands, a second copy before any action, and the gathering of copies. A place gains two numbers, and a revision carries its ballot, which we call its epoch.
The ballot is in the revision because a stored schedule has no room for a field. A revision in microseconds left only ten bits for it, so one with an epoch counts milliseconds.

There is no change of members. Registries never retire, and once one of the three is declared lost, the survivors promise a last epoch in which the first keeps the schedules alone, as before.

## What the model showed

`crates/model/src/keepers.rs` runs the real `Epochs` with two nodes. It holds with two takeovers (4.2 million states), and with one beside a loss (5.8 million). The unit test has smaller bounds. Each of five rules is needed. The least obvious is that a new keeper must write a schedule again before it confirms it, even unchanged: a repeated `pause` that finds itself applied could otherwise be replaced by a revision that was never confirmed.

It also found a bug in my first version, in four steps, which the cases on real processes had passed. A candidate took the first keeper's own promise of the first epoch as a sign that the older schedules had reached a second candidate.

## What it cost

- Reading a schedule takes two more rounds of heartbeats. While there are schedules, the three leaders ask each other once a second.
- The keeper alone no longer serves if both others are down. With four or five nodes, two dead ones can do that, but no more pairs stop the schedules than before.
- Under `--overlap wait`, a tick whose own panel is down still holds up the later ones.

**Tests.** `schedules:registry-down` and `schedules:registry-down-and-lost` in `tests/cases/`, and `a_candidate_that_has_promised_a_later_epoch_…` in `place/tests/transcripts/schedules.rs`.
