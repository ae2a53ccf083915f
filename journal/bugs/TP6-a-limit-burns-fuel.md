# TP6: A raised recursion limit burned a step's fuel

**Found by:** An independent tester (a model), on real processes.

**How it showed:** A recursion of 2,200 levels through `map` ran out of fuel under a limit of 3,000.

**Cause:** Once all frames, the library's too, exceeded the limit, each call counted the whole stack and paid for that.

**Fix:** The count for each height is remembered.

**Test:** `a_set_recursion_limit_holds_in_a_childs_first_step_and_costs_little_fuel` in `crates/conformance/tests/agents/main.rs`.

**Cost:** A call at exactly the limit's height still counts the stack.
