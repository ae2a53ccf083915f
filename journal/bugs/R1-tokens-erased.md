# R1. Replacing a machine as the runbook says erased every owner's token (also C1)

**How it showed.** After `node remove`, a node was started from the latest `cluster.json`, with an empty disk or after being down. It refused every owner, and the
next edit of the map that went through it erased the tokens on all nodes.

Independent reviews of replication and of the commands and clients reported this bug before the round of fixes.

**The cause.** The file held a map without its tokens, under the true version number. The node took it for the committed map, and based edits on it.

**The fix.** The file supplies only the first map of a new cluster (`node/src/node/first_map.rs`). A node with no usable map of its own runs on a placeholder of version 0,
and opens no replica until a peer has sent a real map. An edit is based on the document that the metadata group returned, and a new metadata group is given its first document
at once. A node now asks its host to record a map only after it has synced that map itself, because it could otherwise wait for a map that nobody has.

**The test.** `the_tokens_survive_an_edit_at_a_node_that_started_from_the_latest_description`, in `sim/src/regressions/old_maps.rs`. The simulator now spoils every later map that it gives to a starting
node, and `--other-descriptions` starts nodes from the file of any other time.

**The cost.** A node with an empty disk and a later `cluster.json` counts as down until it reaches a peer. A new cluster makes one more commit in the metadata group.
