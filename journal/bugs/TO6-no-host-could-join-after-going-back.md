# TO6. After a rotation and going back, no new host could join

**How it showed.** Certificates were rotated before `upgrade finalize`, and the cluster went back to ca691e6b. Its nodes then refused one on a new host.

**Found by** an independent tester (a model).

**Cause.** The new authority was limited to the cluster's hosts. ca691e6b enforces such limits, and never widens them.

**Fix.** Below format 14, an unlimited authority gets an unlimited successor, and the command says so. Refusing would have left no way to replace a leaked key.

**Test.** `an_unlimited_authority_gets_a_limited_successor_only_once_there_is_no_going_back` in `crates/config/tests/directory.rs`.

**Cost.** Limiting the authority then takes another rotation.
