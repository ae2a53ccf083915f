# RE1: A function that named `__qualname__` was not checked for renamings

**Found by:** The seeded test of corrections, once it had more pieces.

**How it showed:** A list was renamed in a `main` that also read `type(box).__qualname__`. The retry was accepted, and the list came out empty.

**Cause:** Any routine with that string among its constants was taken for the body of a class, whose stores are not compared.

**Fix:** A class's body is known by the parameter that the compiler gives it.

**Test:** `a_function_that_reads_a_qualified_name_is_checked_as_any_other` in `crates/conformance/tests/migration/misplaced.rs`.

**Cost:** None.
