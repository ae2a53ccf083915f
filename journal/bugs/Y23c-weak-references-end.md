# Y23c. A weak reference went on giving an object that nothing else held

**How it showed.** A reference that had been followed 200,000 times outlived its object. So did one to an object that a top level had made, and any that an installed package followed. `len` of a `WeakSet` in a loop ran out of fuel.

Who found it was not recorded.

**The cause.** Each check searched the agent's memory, so checks were rationed. A check that failed could only stop the program.

**The fix.** The checks use [the remembered paths of Y9c](Y9c-watching-loose-generators.md), so they need no ration, and a container in which nothing has changed is not checked again.
They cover what the build made, and installed packages. A reference whose object is unheld is emptied, and its container forgets it. An object in a cycle lasts until `gc.collect()`.

**The tests.** `oracle::lifetimes`, `a_weak_reference_ends_with_its_object`, and the last row of `what_looks_for_generators_and_weak_references_lets_ordinary_programs_run`. The case is `weak-reference-followed-often`.

**What it cost.** Taking the length of a weak container that has changed costs time in proportion to its size: doing so after each of 8,000 additions took 8 to 13 s on a busy machine.
Finding an old object unheld searches all the agent's memory, so doing that thousands of times beside a large heap can still exhaust the fuel.

**What is left.** Y23d, among the known issues.
