# TN3: `retry --code` ran on in code that the correction had replaced

**Found by:** An independent tester (a model), on real processes.

**How it showed:** The old tariff was charged after a module's alias, a class, a handler or a decorator was corrected.

**Cause:** Only functions counted as replaced, and only the stack's frames were checked.

**Fix:** Modules, classes, items of collections and fallbacks of a dict count too. Generators, held values and methods that are looked up are checked, if the agent may have used the changed name.

**Test:** `crates/conformance/tests/migration/replaced.rs`, and the choices `duty`, `way`, `fare` and `vehicle` of `edits.rs`.

**Cost:** An agent that has read the changed name is refused even if it came to the same thing in another way.
