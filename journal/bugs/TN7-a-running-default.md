# TN7: A corrected default of a running function was ignored

**Found by:** An independent tester (a model), on real processes.

**How it showed:** After `vat=2` became `vat=20`, the result was 102 and not 120.

**Cause:** Defaults were compared only for closures that the agent held.

**Fix:** A frame is refused if a parameter that it will read still has the old default, unless the caller visibly passed it.

**Test:** `a_call_under_way_does_not_keep_a_default_that_is_corrected` in `crates/conformance/tests/migration/replaced.rs`, and the choice `levy` of `edits.rs`.

**Cost:** A launch whose argument equals the old default is refused too.
