# C20e. A long wait for health failed when the only node with the new token restarted

**How it showed.** A review of [C20d's fix](C20d-waits-with-a-token-that-is-refused.md), which caused it, found it. `status --wait-healthy` had waited a minute for another reason, and exited 2 when that node was down for 2 s.

**The cause.** The minute for which a refused token is borne counted from the start of the wait.

**The fix.** It counts from the first of the refusals in a row.

**The test** is the case `clients:long-wait-outlasts-a-restart-of-the-node-with-the-token`.

**What it cost.** Nothing.
