# D15. A node whose reads hang is shown as down.

**This is open.** Its places fail over, and no answer is wrong.

**The cause.** A quiet node reads its store on its own thread, so it cannot say what is wrong. [Entry 281](../decisions/281-deleting-ranges.md#reads-from-a-hung-disk) says what a fix would take.

**The test.** The case `store:hung-reads` is expected to fail. It first requires a right dump while the reads hang, and that part holds.
