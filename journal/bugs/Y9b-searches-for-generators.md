# Y9b. Looking for dropped generators exhausted the fuel of programs that had worked

**How it showed.** Beside a list of 100,000 lists, 5,000 calls of `next(rows())` ran out of fuel, where `rows` has a `finally`. So did `any(... for row in rows())`, and a method
that returned `next(self.source)`, which drops nothing. A `main` that returned with 100 started generators in a list was `Unsupported`. A drop at a top level was silent.

Who found it was not recorded.

**The cause.** Only a generator that was called directly in a `for` statement was known to have no other holder. For any other, all the agent's memory was searched, large objects first if they were nearer.
Only 64 values were looked at in each of `main`'s variables.

**The fix.** The compiler lists the calls whose values only their reader holds (`Code::temporaries`), also through `enumerate`, `zip`, `map`, `islice` and generator expressions. A generator that is reached through
temporaries alone is closed with no search. A search opens large objects last. `main` looks through all that it holds. `row in rows()` and `del source` now close a generator too, and the build makes the check that an agent makes at its end.

**The tests.** `what_looks_for_generators_and_weak_references_lets_ordinary_programs_run` in `crates/conformance/tests/agents`, `tests/language/generator/dropped_or_held.py`, and a row of `what_would_differ_from_cpython_is_unsupported`.

**What it cost.** The format of modules changed. `del` of a name, and `in` with a call on its right, take a few more instructions. A top level that drops a generator in an unusual way now stops the build.

**What is left.** Nothing. [Y9c](Y9c-watching-loose-generators.md) has since replaced most of this.
