# TF3: `retry --code` ignores a changed decorator of a running function

**Found by:** An independent tester (a model), on real processes.

**How it showed:** A correction removed `@with_vat`, and the result was still 120 for 100. So it was with a new override, and with `handler = v2`.

**Cause:** Each frame was moved by its own function's name. Nothing checked that the call beneath it would still lead there.

**Fix:** Pairing notes each function in whose place it meets something else. A frame of one is refused, unless its caller names it directly. So is a method that its receiver's class now overrides.

**Test:** `a_call_under_way_must_still_lead_to_its_function` and `a_running_method_may_be_overridden_only_for_other_classes` in `crates/conformance/tests/migration/doubts.rs`.

**Cost:** Even a harmless new decorator on a running function is refused.
