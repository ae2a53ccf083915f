# Launchers and attempts replace leases

## The problem

A lease said that a launcher was alive, and a reader of results succeeded unless it saw one expire ([79](79-leases.md)). So every way of losing sight of a lease was a false success.
The entries from K3 to K3z patched those one at a time, and five stayed open: K3i, K3l, K3q, K3s and K3x. Two more came from using the product. A `launch` that stopped at a bad line
counted as finished, and a repeat was known by a CRC-32, so `buckeroo` passed for `plumless`.

## The design

Success now needs evidence that each launcher finished. `place/src/launchers/mod.rs` has the protocol. All facts only accumulate, so a keeper's record, a home's note of who sent its launches,
and a registrar's fence are one store with one merge. The gateway's repeats of writes, the pools of 1,024, the clients' clocks and their check before the last byte of a request are all deleted.

## Options

Only the chosen design was built. The others were rejected by reasoning, and have no numbers.

| option | why not |
|---|---|
| Seal the batch at the end of the input | A producer that crashes looks like an end. The repeat would be refused, and a new batch would run ids twice. |
| A new random id for each attempt | Requests in flight would carry an id that readers then fence, so the launcher would have to tell that refusal from being closed. An attempt is a counter instead, and the whole launcher is what is closed. |
| Places note whom a launcher repeats | A first report that arrives late would note launchers that began after the repeat had finished. |
| A repeat replaces the namesakes that it sees at its end | It would also cover a longer input that began later and died. |
| Close a replaced launcher at once | Two living launchers with the same first id are common, as in a retry that overlaps. One would fail with no fault. The price is that a reader waits 8 s for a dead launcher even after its repeat. |
| Leaders time the silence | After an outage every launcher would look dead. Readers keep that time, as before. |
| A launcher that has launched nothing always withdraws | One of three shards that fails to build would go unnoticed. |
| It never withdraws | After a syntax error, the corrected run would need `close`. It withdraws only if the batch would not otherwise exist, and it has no `--as`. |

The error's code is still `lease_expired`, because codes in `/v1` are never renamed. `--expect` asks for an exact number, since too many outcomes is as surprising as too few.

## Evidence

`crates/model` runs the real facts and their merge, with two launchers, two keepers of which one is lost, a registrar and a home. Four pairs of inputs, of 74,550 to 913,002 states, show no violation.
It fails without the fence, without the wait for claims in doubt, without the launcher's id in each launch, and without the reader's second look.
The simulator closes about one launcher in eleven while its launch is under way, and requires that the home either has the launch by then or never gets it.

The model has the registrar and the home apart. If they are one place, which is also the only keeper that was up, its loss would hide the launcher while a witness keeps the launch.
So the copy for the witness names the launcher too.

## Costs

A reader that waits asks every place twice more. Each claim and launch record carries the launcher's id and name, and a hop carries nothing new. A beat changes no state.
Each place keeps about 170 bytes for each launcher that it has heard of, until the batch is forgotten. None of this was timed.
