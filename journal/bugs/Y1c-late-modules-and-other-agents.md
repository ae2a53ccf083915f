# Y1c. Late modules gave wrong answers where they met other agents

**How it showed.**

1. After a child had returned a class of a late module that imports nothing, `sys.modules[cls.__module__]` raised `KeyError`.
2. An inner agent hopped in a late module's top level. Its caller's `import` then gave half of the module, and an `AttributeError` that it could catch.
3. A late module's top level spawned a child, which returned one of the module's functions or instances. That was not equal to the original.
4. `move` and `ref` of a list raised `TypeError` once it had become a [twin](Y1b-twins.md).

Who found it was not recorded.

**The causes.** (1) The build runs such a module early, so it did not count as missing. (2) The caller drops the traveller's frames without unwinding them.
(3) Objects got their lasting names only when the import ended. (4) A twin is frozen, and a frozen object cannot move.

**The fixes.**

1. A message's frozen classes, functions and instances name their modules too, and a module that has only run early is imported.
2. The caller keeps what was defined before the hop. A global that the module lacks, or that the rest of the top level is bound to set, is `Unsupported`.
   Running the top level again in the caller was considered and not built: it would repeat its effects, and make the caller hop.
   So is a list, a dict or a set that the rest is bound to change by a method such as `append`, or by assigning to an item, which was at first shown unchanged.
   What the rest changes in any other way, or only in a branch, does not reach the caller, like any other change after a hop.
3. `spawn`, `ref` and `agent` first name what the running top levels have made so far. What a loop makes between two of them is kept only while the module holds it.
4. `move` and `ref` first put an object of the agent's own, with the same id, in the twin's place.

**The tests.** In `crates/conformance/tests/agents/main.rs`: `receiving_from_a_module_that_the_build_ran_early_imports_it`,
`what_a_top_level_binds_after_it_has_left_with_an_inner_agent_is_unsupported`, `what_comes_back_from_an_agent_that_a_top_level_made_keeps_its_identity`
and `the_shipped_data_of_a_late_module_can_move`.

**What it cost.** Each `spawn`, `ref` and `agent` takes a little more fuel, and in a late top level it takes fuel in proportion to what the module holds.
Moving a twin takes fuel in proportion to the shipped data and the agent's memory. If a top level makes a different number of agents in two importers, what it
defined before its last one may have different names in them, and then arrives as a copy.
