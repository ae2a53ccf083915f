# TB14. A creation beside a drop left the table at only some places.

**How it showed.** Both calls succeeded, and the table was at 2 to 5 of 8 places.

**Found by** an independent tester (a model).

**Cause.** Each edited the map and then told every place. Nothing ordered the two at the places.

**Fix.** A place takes either command only in an edition that was read before the map was last confirmed. [Entry 570](../decisions/570-late-requests.md) has the design.

**Test.** `test_a_creation_beside_a_drop_leaves_the_table_everywhere_or_nowhere` in `python/tests/test_late_requests.py`. Also `crates/place/tests/transcripts/catalogue.rs`.

**Cost.** A creation asks every place twice. Its conditional command needs format 14, so until then a creation can still reach a place after a drop.
