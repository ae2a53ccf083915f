# K3e. `results --wait` exited 0 without the launches of a paused launcher that another had been taken to repeat

**How it showed.** A launcher was paused before its first line, or began with the same id as another. The other finished, and a reader succeeded. The first then sent its launches, whose outcomes that reader lacked.

Who found it was not recorded.

**Cause.** Such a launcher cannot be told from one that died and was repeated, so its lease is closed. It learnt of that only after it had sent everything.

**Fix.** A closed lease now stops its launcher, as a fence does. After 6 s without a successful write, by the monotonic clock or by the time of day, a launcher sends no request until it has renewed its lease and read it back.
If the lease is closed, it exits 1, and says to repeat the launch. So it is just as if it had died, and the reader had every outcome of the batch. The command and the Python client do this, and the API's reference asks it of other clients.

Never overtaking such a lease would have been simpler. But after a launcher was killed in its build, no repeat could then let a reader succeed.

At first the check came only before a request began. A busy Python launcher that was paused then still sent over a thousand launches, so both clients now check again as they write the body.

**What is left (K3l).** The check is the launcher's. A request that has passed it can still arrive after the lease is closed: if the pause begins in the instant before it is written, if it is held up for as long on its way,
or if the launcher wakes in the instant in which a reader closes the lease. The launcher then exits 1, as it did before. Only a registrar that knew of leases could refuse that request.
The second case of the Python test below is expected to fail.

**Tests.** `a_paused_launcher_and_a_reader_that_lacks_its_launches_never_both_succeed` in `crates/cli/tests/cluster/scripts.rs`, and `test_a_launcher_whose_lease_was_closed_during_a_pause_sends_no_more` in `python/tests/test_client.py`.

**Cost.** Such a launcher must be repeated, where it used to send the rest. After 6 s of silence, any launcher waits for all three places that keep its lease before it sends more. It used to wait for them only at its end.

**Since then.** [Launchers and attempts](../decisions/155-launchers-and-attempts.md) replaced leases, which closed what was open here.
