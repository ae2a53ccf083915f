# K3x. A dead launcher's last renewal can still undo its repeat

**How it showed.** A review of [K3w's fix](K3w-a-late-write-undid-a-repeat.md) found it. If the link returned half a second after the repeat, `results --wait` printed every outcome and exited 1. It is older than that fix.

**The cause.** The first try of the renewal was still waiting at the node. A later renewal is taken to show that the launcher lives.

**What was tried.** Two fixes were built, and neither was kept, because each turned a true failure of `results --wait` into a false success.

- A reader let a finished repeat count for a lease that had lapsed again. That passed the test below. But the places get the very same writes from a launcher that outlives another with the same first id, and then dies with more to send.
  The reader now exited 0 for that one too. The case `clients:launcher-that-outlives-its-repeat-is-missed` guards against this.
- A node withdrew a write that no place had stored when its client hung up. That passed the review's script in 3 of 3 runs. But if a `launch` began and was killed during a short outage of the lease places, that write was its only trace,
  and the reader exited 0 in 2 of 2 runs, where it exits 1 today. Withdrawing only later writes was not built. One of those may become the only copy after a loss ([K3q](K3q-a-lease-with-one-copy.md)), and a write that has left the node cannot be withdrawn.

A safe fix must know whether the renewal was made before the repeat finished. Nothing that a place stores shows that, and two launchers' clocks cannot be trusted to. The error is on the safe side: every outcome is printed.

**The test** is the case `clients:repeat-outlasts-a-late-renewal`, which is expected to fail. It sends the late renewal itself, so that it does not depend on timing.

**Since then.** [Launchers and attempts](../decisions/155-launchers-and-attempts.md) replaced leases, which closed what was open here.
