# D6. One flipped bit in one `cluster.json` deleted a place from every node

**How it showed.** With its version flipped from 1 to 9, a node spread its old map as the newest. With a flipped name, it sent one place's writes to another.

An independent review of storage reported this bug before the round of fixes.

**The cause.** The file had no checksum, and a node adopted the file's map if its version was higher.

**The fix.** The file has a checksum, which the command, the server and the Python client check. A node never adopts a later map from it ([R1](R1-tokens-erased.md)). The checksum leaves out
hosts and addresses, which people edit to reach a node through a proxy. Such an edit stays on its machine once the cluster has started, because edits of the map are based on the metadata group's document.

**The test.** `any_edit_but_that_of_an_address_is_noticed`, in `config/tests/directory.rs`.

**The cost.** The file's format is now 2, and format 1 is refused.
