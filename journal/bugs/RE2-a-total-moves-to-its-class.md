# RE2: A total that moved from an instance to its class was reset

**Found by:** The seeded test of corrections, with 260 seeds in place of 60.

**How it showed:** After `trip.miles` became `Trip.miles`, the result was 2 and not 32.

**Cause:** A store counted as moved to a class only if the source had shown its old owner too.

**Fix:** It also counts if fewer stores of that attribute go to instances than before.

**Test:** `an_attribute_is_not_left_behind_by_another_class_or_by_a_property` in `crates/conformance/tests/migration/moves.rs`.

**Cost:** Rewriting `cls.miles` as `Trip.miles` is refused too.
