# K13. Keys that were chosen to collide made the backstop restart every node.

**How it showed.** Filling a dict with 100,000 keys of 16 bytes that shared one suffix took minutes and cost little fuel.

**Cause.** The index of a dict hashed its keys with a fixed, public seed.

**Fix.** The seed is drawn at random in each process. The index is a cache that is never saved, and the first equal key wins whatever its
order, so no answer depends on it.

**Test.** `keys_that_were_chosen_to_collide_do_not`, in `crates/machine/src/heap/key.rs`.

**Cost.** Comparing two compound keys costs fuel. So in a table of very many such keys, where two may share a hash of 32 bits by chance, a
step's fuel can differ by a few units from one process to another. Only the leader runs a step, so replicas cannot differ.
