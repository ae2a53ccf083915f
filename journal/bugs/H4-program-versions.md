# H4. Each version of a program held its own copy of every module, and nothing counted them

**How it showed.** Twenty small programs imported one module with 14 million numbers. All three nodes were killed for memory.

An independent review of runaway programs reported this bug before the round of fixes.

**Cause.** Linking decodes every module again, and linked programs were in no sum.

**Fix.** Linked programs are in [the account of memory](H1-agents-that-keep-spawning.md). An upload gets `busy` if programs would take over a sixth of the node's memory, or over a
quarter if the new one is small. A program that a peer already has is still fetched, because an entry may name it.

**Test.** `a_node_refuses_a_program_that_does_not_fit_beside_the_others_until_those_are_freed` in `crates/sim/src/regressions/code.rs`, and the case `runaway:program_versions`.

**Cost.** A release with very large top-level data may have to wait until earlier ones have ended.
