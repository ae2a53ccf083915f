# Y1. A module that a function imports ran at the build, whether or not the program reached it (also Y2 and Y3)

**How it showed.** `main` set `settings.VAT = 7` and then imported `prices`, which computed 119 and not 107. The module of a branch that was never
taken added its rule to a registry, set every agent's rounding, or seeded `random`.

An independent review of the language reported this bug before the round of fixes.

**The cause.** The build ran such a module early unless a fingerprint showed that it had changed another module. The fingerprint did not
cover what the module read, the library's state, or modules that it was the first to import.

**The fix.** The fingerprint is gone. A module of the program that only a function imports now runs in the agent that reaches the `import`.
Two things keep the programs that worked before working:

- Such a module may need the compiler or the disk, for `exec`, a computed import or a package's version. So the build rehearses it in a machine that
  it throws away, and ships all that was asked for there. It also ships the imports of the branches that the rehearsal did not take.
- A module that imports and prints nothing cannot tell when it runs. The build still runs it, but keeps it out of `sys.modules` until it is imported.

**The tests.** `a_late_module_sees_the_agents_state_and_one_that_is_never_imported_changes_nothing` in `crates/compiler/tests/build.rs`, and the random
programs of `tests/oracle/agents.py imports`. The test that expected a late module to print at the build now expects it not to.

**What it cost.** A program with a late module runs its main top level twice at the build. Each agent pays for the top level of a late module that imports
something, and carries what it made.

**A gap that was found later.** A large table that imported only `math` had become too large to hop with. The build now runs such a module too, since no program can change `math`, `cmath` or `itertools`.
The test is `a_late_table_that_imports_only_math_costs_an_agent_nothing`. Other large late modules are [Y1b](Y1b-twins.md).
