# TG3. A slow database held up a block on another for 19 s.

**Found by** an independent tester (a model), before any release had it.

**Cause.** As in TG1, agents of a few megabytes kept all the turns.

**Fix.** That of TG1. Blocks that hold over 16 MiB still share the turns of their node.

**Test.** `blocks_that_hold_much_memory_take_turns` in `crates/cli/tests/cluster/attempts.rs`.
