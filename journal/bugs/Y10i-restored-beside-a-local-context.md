# Y10i. A decimal setting that an inner agent restored by hand stayed changed for its caller, if it also used `localcontext`.

**How it showed.** `f` set the precision to 3, hopped, did a sum in a `with localcontext()` block, and put the precision back. Its caller had 3 until it joined `f`.

Who found it was not recorded.

**The cause.** Any mention of `localcontext` in the rest of `f` made all its assignments count as inside such a block.

**The fix.** The search of the code ahead leaves out each `with localcontext(...)` block, and an assignment that it still finds takes the setting back.

**The test.** `a_setting_that_is_restored_outside_a_localcontext_block_goes_back_before_the_join`.

**What it cost.** It is a judgement like the others of [Y10c](Y10c-the-caller-cannot-know.md): an assignment outside the blocks that undoes nothing now takes the setting back too, as it did without them.

**What is left.** The old rule holds if `f` hops inside such a block, or if a block yields, is given a context, or is entered without a `with` statement.
An assignment elsewhere may then well be to the block's context. The case `precision-restored-beside-a-stack` is expected to fail.
