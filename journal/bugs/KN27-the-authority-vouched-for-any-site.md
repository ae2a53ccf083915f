# KN27. A browser that trusted `ca.pem` trusted it for every site.

**How it showed.** OpenSSL accepted a certificate for bank.example that `ca.key` had signed. The console's link also held the token, and a browser may keep a link in its history.

**Found by** an independent tester (a model).

**Cause.** The authority had no limits on names. The link, and the buttons that move to another node, carried the token in the address.

**Fix.** The authority is limited to the cluster's hosts, and the link holds a pass that works once ([decision 622](../decisions/622-what-a-browser-is-given.md)).

**Test.** `rights:authority-vouches-for-no-other-site`, `rights:new-host-serves-old-clients`, `a_pass_gives_its_token_once_and_ends_with_it` and the console's `test_the_link_in_the_history_signs_nobody_in_again`.

**Cost.** An existing cluster must replace its certificates. Outside clients need the new `ca.pem` to reach a new host. A link cannot be bookmarked.
