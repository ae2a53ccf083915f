# Y1b. An agent that had imported a late module with over 16 MiB of data could not hop

**How it showed.** `main` imported a table of 50,000 rows, whose module imported `string`, and its next hop was refused as `too_large`. It had worked before the fix of Y1.

Who found it was not recorded.

**The cause.** A late module runs in the agent, since it may read the agent's state, and so all that it made was the agent's to carry.

**The fix.** The module still runs in the agent. But the program now ships the plain data that the module made in the build's rehearsal, if that is over 256 KiB. When the agent's
import ends, each string, tuple, list, dict or set that has a *twin* with exactly the same contents is replaced by it (`module/twins.rs`). A twin is frozen, so an image only
names it, and a change copies it. Where the agent's state has made the data differ, there is no twin, and that part travels as before.

Running the module early, and checking at the `import` that the agent had changed nothing that it read, was considered and not built. It would have needed
a record of every read, and agents that failed the check would have had other classes than those that passed it.

**The test.** `an_agent_carries_only_what_differs_from_the_rehearsal_of_a_late_module`.

**What it cost.** The program is larger by the data, as it was before Y1 was fixed. If that would take it over 29 MiB, it ships only those that fit, and an agent carries the rest (`a_late_module_too_large_to_ship_whole_ships_in_part`). Such an import takes more fuel, in proportion to the
agent's memory. `move` and `ref` of a twin raised `TypeError` at first, which is [Y1c](Y1c-late-modules-and-other-agents.md).
Instances other than [decimals and dates](Y1d-twins-of-decimals.md) have no twins, though their attributes do. Each takes some 30 bytes of an image.
