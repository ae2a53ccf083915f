# TN11: An agent of ca691e6b with a decimal context or a stream took no new code

**Found by:** An independent tester (a model), on real processes.

**How it showed:** `retry --code` said that the fields of `_ContextManager` differ. ca691e6b took the same correction.

**Cause:** The check for [TF1](TF1-library-fields-change.md) refused each instance whose class had new fields.

**Fix:** A class of the library may have a method `_convert__`, which the translation runs on such an instance. Contexts, tokens, compressors, buffered and text streams, and XML elements have one.

The converters were later deleted, and such agents are refused new code ([entry 825](../decisions/825-counting-edits.md)).

**Test:** `its_agents_take_new_code_inside_its_library_and_with_its_objects` in `crates/cli/tests/cluster/rolling/from_its_library.rs`.

**Cost:** The library keeps these methods for stored agents. An XML parser and an unfinished `Element.iter()` are not converted.
