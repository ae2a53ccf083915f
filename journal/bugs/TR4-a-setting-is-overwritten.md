# TR4: New code overwrote a setting that the agent had chosen

**Found by:** An independent tester (a model), on real processes.

**How it showed:** An agent was told `EUR`, which was also the default, and stored it with `setattr`. After the default became `GBP`, it went on in `GBP`. A key that it had discarded appeared, and `left -= left` was undone.

**Cause:** An image does not show that a first value was stored again. The list of what may have done so had only the assignments of the program's own files, and `add` and `update` as statements. ca691e6b kept the agent's whole object, so this was a regression.

**Fix:** The list now has the methods, operators and builtins that write too, also in installed packages. State that a class of the library keeps is refused if both sides have written to it. [Entry 760](../decisions/760-writes-that-leave-no-trace.md) has the design.

**Test:** `crates/conformance/tests/migration/settings.rs`, and the choices `days`, `mode`, `most`, `due` and `+batch` of `features.txt`.

**Cost:** A `UserDict` or a `ConfigParser`'s section that the agent has written to takes no correction of any of its values.
