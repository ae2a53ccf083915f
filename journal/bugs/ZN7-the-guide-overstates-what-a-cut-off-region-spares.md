# ZN7. The guide said that a cut-off region holds up no change to the cluster.

**How it showed.** `node remove` and `place add` in one region waited for another.

**Found by** an independent tester (a model).

**Cause.** The sentence never described the design, and other pages contradicted it. `place add` waits for every place, and a replica moves only while its group's others are up.

**Fix.** The guide says which changes wait.

**Test.** None: only the sentence changed.

**Cost.** None.
