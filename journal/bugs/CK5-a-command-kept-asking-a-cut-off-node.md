# CK5. A command kept asking the one node that was cut off.

**How it showed.** One node of five could not reach its peers. `results --wait` asked it five times in a row, and had not returned after 45 s, although its batch had ended and every place served.

**Found by** the promise check, in the profile `requests`.

**Cause.** A request for no particular place went to a random node at each try. Such a node answers probes, so it was never avoided, and each try there doubled the timeout. It came after a removed node, which doubled its chance to a third.

**Fix.** A node that has answered `unavailable` comes after all that have not been tried since. The Python client already took the nodes in turn.

**Test.** `a_node_that_was_unavailable_is_asked_again_only_after_every_other` in `crates/client/src/route.rs`, and the profile `known-clients`.

**Cost.** None.
