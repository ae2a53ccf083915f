# Y23i. Two binaries with the same version numbers could not read each other's programs

**How it showed.** A review of the fixes of Y23h and Y25o found it. A node that was upgraded from 4e7c8ef3 did not start if it held a program that imports `dataclasses`, and said that the program was missing.
Both binaries said "protocol 9, data format 10". Neither had been released.

**The cause.** Stored programs name their natives, and those fixes changed the natives. Other fixes changed packets and records. Each pinned the formats again without raising their numbers, since those were still unreleased.

**The fix.** The numbers are now protocol 10, data format 11, place format 9 and module format 9. Older data is refused with a message that names both formats.

**The tests** are the pinned formats in `crates/formats/pinned`, which hold these numbers. The review's script was run again by hand.

**What it cost.** Nothing converts older data.

**It happened again.** The fixes of [R10f](R10f-cursors-and-sessions-after-an-accepted-loss.md) and P1m changed what nodes store, and how they apply letters, under the same numbers. Two reviews of those fixes found it:
an upgraded node could not start, and after a restart of all nodes an agent lost one message and got another twice. The numbers are now protocol 11, data format 12 and place format 10, so such an upgrade is refused.
