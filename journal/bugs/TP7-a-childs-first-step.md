# TP7: A child's first step had no recursion limit

**Found by:** An independent tester (a model), on real processes.

**How it showed:** A spawned child recursed past the limit that its parent had set, until its first wait.

**Cause:** The limit was read before the child took on its parent's module state.

**Fix:** It is read again then.

**Test:** `a_set_recursion_limit_holds_in_a_childs_first_step_and_costs_little_fuel` in `crates/conformance/tests/agents/main.rs`.

**Cost:** None.
