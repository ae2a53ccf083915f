# 853. Two `node add` commands gave out one name

**How it showed.** Of four commands at once, one failed with "another node has that name or address", in 4 of 80 rounds.

**Cause.** The command took a node's `current` map, if that was behind its own, for proof that the cluster had been put back. But `current` vouches only for the places and tokens, and adding a node changes neither. So the command wrote an older map over `cluster.json`.

**Fix.** It asks for the metadata group's own copy, with `?latest=true`. None of 240 rounds failed after that.

**Test.** `members::nodes_that_are_added_at_once_take_turns`.
