# BK2. A forgotten token kept its streams

**How it showed.** A token was revoked after 4,096 later ones had been granted. Its open streams went on delivering outcomes.

**Found by** an independent tester (a model).

**Cause.** The next grant dropped it from the map, and a caller counted as revoked only if the map said so.

**Fix.** A caller is valid only while the map lists its grant. A revoked token is remembered from its revocation, so a late copy of its grant finds it. The directory's revoked tokens are never forgotten, because a captured signed token could otherwise have itself granted again.

**Test.** `a_caller_is_valid_only_while_the_map_lists_its_token` in `crates/server/src/http/caller.rs`, and two tests in `crates/map/src/access.rs`.

**Cost.** The map keeps about 75 bytes for each rotation.
