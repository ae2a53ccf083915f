# Y8b. A message lost an attribute of a top-level network, and the identity of a zone with a cache (also Y4b)

**How it showed.** A child set `YARD.label` on a top-level `ip_network` and returned it without the label. A day had 23 hours after a message if the program's own `tzinfo` had filled a cache.

Who found it was not recorded.

**The cause.** Any change to a value of the library's that can be hashed was taken for the filling of a cache. A zone that had changed arrived as a copy, and arithmetic asks whether two zones are one object.

**The fix.** Setting a public attribute that the class does not have is a change. `datetime` takes two zones that have one lasting name for one.

**The test.** `tests/agents/changed_values_arrive_whole.py`.

**What it cost.** Comparing or subtracting times in two zones calls one more native.
