# K10f. In the Python fixture, only one launch could start while every other place was unreachable

**How it showed.** With two places and `make_unreachable("depot-1")`, the first `cluster.run` worked. Every later one was refused with "too many launches waiting".

A review of the clients found it.

**Cause.** [K10b](K10b-fixture-without-a-witness.md) lets such a cluster do without a witness. The first launch waits for one, and starts when the place gives up. Later launches
go through the place's own outbox instead. There they met a check that refuses a launch without a witness whenever another place is open.

**Fix.** The check now lets the launch pass if the cluster needs no witness and the place has none (`leader/arrive.rs`). The place owes the copy, and sends it when another place answers.

**Test.** `an_unreplicated_registrar_goes_on_taking_launches_without_a_witness`, in `transcripts/launches.rs`.

**Cost.** None beyond that of K10b. Replicated clusters are unchanged.
