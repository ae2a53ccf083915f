# BK15. A new token got the mark of an old format

**How it showed.** `token create` was given after `upgrade finalize`, while the nodes were paused for 3 s. A client with an old `cluster.json` later sent that token to removed machines of release 0.3.

**Found by** an independent tester (a model).

**Cause.** The mark went by the client's map, whose refresh gave up silently. `token rotate` with a lost token went by `cluster.json` alone.

**Fix.** `token create` waits for the metadata group's own map. `token rotate` asks for that with the token that it has just had granted, and replaces the token if its mark proves wrong.

**Test.** `a_token_is_drawn_for_the_clusters_format_and_not_for_that_of_an_old_description`.

**Cost.** One more request to the metadata group, which the grant needs in any case.
