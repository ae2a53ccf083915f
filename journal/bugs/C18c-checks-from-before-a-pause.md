# C18c. A node that woke from a pause forgot a batch, or gave up a place, on the strength of checks that no longer held.

**How it showed.** A node was paused during a `forget`. The command tried another node, was refused, and exited 1. When the first node woke, the batch had
ended and the command's hang-up had not arrived, so it freed the outcomes. Likewise, `declare-lost` without `force` gave up a place that served, if the node that
was asked was paused for 3 s during its check.

A review of the clients found both. By reading, `place retire` could close a place after it had been refused, and `node remove` could take a live node for dead.

**Cause.** A request went on after a pause as if no time had passed, except that its timeouts had run out. `declare-lost` took any error for the place's
silence, also if its own node had been cut off or its disk had hung since the check began.

**Fix.** The gateway notices when its process has not run for a second (`http/pauses.rs`). A request that was open then, or is read within a second afterwards,
gets `unavailable` in place of its step that cannot be undone. This covers `forget`, `declare-lost`, `place retire`, `node remove` and `place add`. A deadline would have missed a
request that waited in its socket. `declare-lost` also keeps asking the place until it has counted 3 s in which its node heard from the metadata group.

A try whose answer is lost can still take effect, as any request can, if its node runs and is only slow to reach the places. Its timeouts bound that, and the clients
[report no refusal of a `forget`](C18f-a-refusal-after-an-unanswered-forget.md) after such a try.

**Test.** The cases `clients:refused-forget-is-not-carried-out-later`, `clients:paused-node-gives-up-no-serving-place` and
`clients:paused-node-retires-and-removes-nothing`, and the unit test in `http/pauses.rs`.

**Cost.** Those requests are repeated after a pause. A node reads the clock five times a second. `declare-lost` without `force` always waits the whole 3 s, and makes up to 15 more rounds with the metadata group.
