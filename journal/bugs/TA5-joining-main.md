# TA5. Joining `main` gave its value as parsed JSON

**How it showed.** `main` returned `{7: (Decimal("12345678901234567.89"), date(2027, 1, 9))}`. A child that joined it got the key `"7"`, a rounded float and a string.

An independent tester (a model) found it.

**The cause.** `main` ended with only the JSON of the launch's result, and the home answered its joiners with that.

**The fix.** It ends with a parcel too (`End::JsonAndCopy`), if it has made an agent, its program names `me`, and JSON would change the value. That needs format 14.
A parcel that would take the step's effects over 16 MiB is left out, and the join then raises `Gone`. Failing `main` instead would break launches in which nobody joins it.

**The test.** The case `join-of-main`.

**What it cost.** Such a result is walked again, and is sent home and kept twice until the launch ends.
