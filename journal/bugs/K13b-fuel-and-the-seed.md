# K13b. The random seed of a dict's index could change a step's fuel, and with it `now()`.

**How it showed.** Among 600,000 tuples that were put into one dict, some cost more fuel than the others, and which ones differed from process to process.

Who found it was not recorded.

**Cause.** Comparing two compound keys costs fuel, and two keys could share a hash of 32 bits by chance. Keys that share a hash whatever the seed
were also compared in the order of the index.

**Fix.** The hash has 64 bits and is mixed better, and keys with the same hash are compared in the order of their entries. Among a million keys, the
chance that any two share a hash is now about 3 in 100 million.

**Test.** `the_price_of_a_key_does_not_depend_on_the_seed`, in `crates/machine/src/heap/key.rs`.

**Cost.** An index takes 12 bytes for each entry instead of 8, and a hash takes one more multiplication.
