# TF1: `retry --code` breaks an older library's instances

**Found by:** An independent tester (a model), on real processes.

**How it showed:** After an upgrade and a retry, an XML element had no attribute `_children__`.

**Cause:** New code brings the new library, but only the fields of the program's classes were compared.

**Fix:** The classes of the library and of installed packages are compared by what their methods assign to `self`. An instance is refused if it lacks a new field that has no default, or has a field that was replaced.

**Test:** `an_instance_must_have_the_fields_that_its_updated_package_needs` in `crates/conformance/tests/migration/doubts.rs`.

**Cost:** The refusal was too wide, so the library now [converts its instances](TN11-an-older-librarys-objects.md). A field that keeps its name and changes its meaning is not noticed.
