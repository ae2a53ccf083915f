# P1j. After a home was lost, a child's line came before one that its parent had printed earlier

**How it showed.** A review of [P1h's fix](P1h-one-rule-for-restored-output.md), which caused it, found it. `main` printed `ordered` and spawned a child that printed `confirmed`, while their home was down. `output_after_gap` had them the other way round.

**The cause.** That fix put the surviving letters in the order of their arrival, and places send theirs again in any order.

**The fix.** No letter comes before the one that announces its machine, as when a home reads them itself.

**The test** is the case `promises:child-after-its-parent`.

**What it cost.** Nothing. After the gap, lines of agents that know of each other only through messages or rows are still in the order of their arrival.
