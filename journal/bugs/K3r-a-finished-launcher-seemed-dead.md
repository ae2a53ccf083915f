# K3r. After many later launchers, one that had finished was taken for one that had died

**How it showed.** One of a batch's three lease places was down when its `launch` finished. `results --wait` exited 0. After 2,100 launches in other batches, it exited 1, and said that a launcher had stopped renewing its lease.

A review of the clients found it.

**Cause.** The place that was down kept the last `sending` write. The other two had `finished`, which wins, but each kept only an owner's last 1,024 ended leases. Then only the stale copy was left.

**Fix.** Finished leases have a limit for each batch, so other batches cannot displace them. They go when the batch is forgotten. A batch whose input was empty now also exists until then.

**Test.** `a_finished_lease_outlasts_the_launchers_of_other_batches`, in `transcripts/clients.rs`. The test of [K3b](K3b-paused-launcher-is-overlooked.md) required a finished lease to be dropped. It now requires that of an abandoned one.

**Cost.** Each batch that is not forgotten keeps its finished leases at three places, where they count towards its owner's memory. At first they also [slowed every launcher](K3v-finished-leases-slowed-others.md).

**Still open (K3s).** Over 1,024 later launchers of the same batch displace the lease as before. Without a limit, the list that a reader polls would grow without bound. Repairing the stale copy on a read would help only
a batch that is read in time. A full fix needs the three places to tell each other of the end, which was not built. `a_finished_lease_outlasts_the_launchers_of_its_own_batch` shows it, and is expected to fail.

**Since then.** [Launchers and attempts](../decisions/155-launchers-and-attempts.md) replaced leases, which closed what was open here.
