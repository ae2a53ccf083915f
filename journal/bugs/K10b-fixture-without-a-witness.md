# K10b. In the Python fixture, a launch or a cancel hung while every other place was unreachable

**How it showed.** `test_all_but_one_place_can_be_unreachable` failed after the fix for [K10](K10-witnesses.md). So would any user's test that has two places and makes one unreachable.

A test of the Python package found this bug.

**Cause.** The fixture's `depot-0` is the registrar of every launch, so each launch that started there waited for a witness.

**Fix.** If a cluster's only registrar has a single replica, it does without a witness while none answers, and sends the copies later (`ClusterMap::needs_witnesses`). Replicated clusters are unchanged.

**Tests.** That test is restored, with one for `cancel` after it. `an_unreplicated_registrar_does_without_a_witness_until_one_answers` is in `transcripts/launches.rs`.

**Cost.** In such a cluster, a launch is lost with that one disk if no other place has answered since. `results` then exits 1, and says that launches may be missing.
