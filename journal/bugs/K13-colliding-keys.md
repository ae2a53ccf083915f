# K13. Keys that were chosen to collide made the backstop restart every node.

**How it showed.** Filling a dict with 100,000 keys of 16 bytes that shared one suffix took minutes and cost little fuel.

The project's own records admitted or suspected this bug, and an independent review of them confirmed it before the round of fixes.

**Cause.** The index of a dict hashed its keys with a fixed, public seed.

**Fix.** The seed is drawn at random in each process. The index is a cache that is never saved, and the first equal key wins whatever its
order, so no answer depends on it.

**Test.** `keys_that_were_chosen_to_collide_do_not`, in `crates/machine/src/heap/key.rs`.

**Cost.** At first a step's fuel depended on the seed: see [K13b](K13b-fuel-and-the-seed.md).
