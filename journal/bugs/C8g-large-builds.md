# C8g. The Python client was refused for a top level that `waypoint launch` runs

**How it showed.** An owner's top level that needed more than the default budget, or the operator's that needed over 1,500,000,000 fuel, was refused with `BudgetExceeded` if a node built it.

Who found it was not recorded.

**Cause.** A node built one program at a time and could not stop a build, so [it bounded the budget](C8e-a-top-level-that-never-ends.md).

**Fix.** A node tries the default budget first. If that is too little, and the launch's limits are higher, it builds again with the budget that the command would give. Those *large* builds wait in a queue of their own, so they hold
up no others. A build always runs in a child process first, and the child of a large one is killed when its client goes away.

**Tests.** `a_node_gives_an_owners_top_level_the_budget_that_the_command_gives_it` in `crates/server/src/http/budgets.rs`, and `an_endless_top_level_holds_up_no_ordinary_build_and_ends_when_its_client_goes` in `crates/cli/tests/api/owners.rs`.

**Cost.** A large build first spends the default budget in vain. A node may run two builds at once. An endless top level with the operator's unlimited fuel holds up other large builds at a node for as long as its client waits there.
The Python client waits 65 s for a build at first, and at most about 22 minutes after several tries.
