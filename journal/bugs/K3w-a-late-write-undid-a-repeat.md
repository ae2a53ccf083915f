# K3w. A dead launcher's last write arrived late, and undid its repeat

**How it showed.** A review of [K3q's fix](K3q-a-lease-with-one-copy.md), which caused it, found it. A `launch` and its node were cut off. It was killed, and repeated elsewhere. When the link returned, `results --wait` exited 1.

**The cause.** The node repeated a renewal that no place had ever stored. Its number was higher than that of the copy which the repeat had overtaken.

**The fix.** A node repeats only a write that some place has stored.

**The test** is the case `scale:repeat-beside-a-node-that-is-cut-off`.

**What it cost.** It caused [K3y](K3y-a-lost-renewal-ended-the-repeats.md).
