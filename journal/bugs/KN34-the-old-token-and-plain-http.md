# KN34. The old operator's token stays valid, and loopback takes plain HTTP.

**How it showed.** After an upgrade from f37bc3b1, the token that every node held still worked.

**Found by** an independent tester (a model).

**Cause.** Both are by design, and in the manual. The old token is the only one that the operator's scripts have, so the upgrade cannot end it by itself.

**Fix.** None. Its holders have what they had before the upgrade, `status` warns until `token rotate`, and a copy that is left on a node does not revive it. Plain HTTP needs the same tokens, neither client uses it, and it is refused beyond the loopback. An open console on a shared machine can still send its token to whoever takes a stopped node's port. The manual now says that.

**Test.** `the_token_that_every_node_held_gives_nothing_once_it_is_rotated`, and `rights:new-host-serves-old-clients` for plain HTTP.

**Cost.** None.
