# KN21. `a is b` held for two objects with different attributes

**How it showed.** A child changed a top-level instance and returned it. A set of the result and the parent's own instance had one member, and lost the child's change.

The manual described it, and an independent tester (a model) showed the wrong sum.

**The cause.** Such a copy is an [alias](Y7b-aliases.md), which passed for its original everywhere.

**The fix.** While their contents differ, it is `Unsupported` to compare the two, to put both in one set, or to take the copy's `id` (`heap/aliases.rs`). Making the copy an ordinary object would have
brought Y7b back, in which `RATES.get(depot)` silently gave `None`. So a lookup still finds either by the other.

**The tests.** `crates/conformance/tests/agents/aliases.rs`, and the case `set-of-a-changed-copy`. Five older tests asserted `is`, `==` or `id` of such a copy, and now use a lookup or its hash.

**What it cost.** A program that asks `child.join() is NORTH` after the child has changed `NORTH` now stops. Programs that an earlier release built keep the old rule, so that their agents finish.
