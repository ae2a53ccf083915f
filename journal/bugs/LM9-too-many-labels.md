# LM9. Launches with too many labels killed the node that should refuse them

**Who found it.** An independent tester (a model).

**How it showed.** Six requests, each with 3.3 million labels in one launch, killed a node of 1 GiB.

**The cause.** The whole map was built before its size was checked. In the same way, half a million launches with 16 labels each were parsed before their number was.

**The fix.** Parsing keeps 17 labels at most, and only counts the rest. The launches are counted before they are parsed, and each reserves 2 KiB.

**The test.** `labels_are_limited_while_they_are_parsed`.

**What it cost.** The refusal no longer names the launch by its position, but gives the line and column.
