# TF7: a nested function keeps a default that was corrected

**Found by:** An independent tester (a model), on real processes.

**How it showed:** `vat=2` was corrected to `vat=20`, and the result was 102 for 120.

**Cause:** A closure kept its defaults, and only its parameters' names were compared.

**Fix:** The expressions of the defaults are compared too, and an agent that holds such a closure is refused.

**Test:** `a_closure_does_not_keep_a_default_that_is_corrected` in `crates/conformance/tests/migration/doubts.rs`.

**Cost:** The correction must go into the function's body, or into its call.
