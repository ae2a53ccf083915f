# K3h. After Ctrl-C had stopped a Python launcher, `results --wait` exited 0

**How it showed.** A review of the clients found it. The reader printed 6 of 100 outcomes, and exited 0. After the same signal to `waypoint launch`, it exits 1.

**The cause.** The client wrote its lease as `abandoned` after any exception. That state is for a launcher that fails by itself, and it fails no reader.
But Python turns Ctrl-C into `KeyboardInterrupt`, and the usual handler of SIGTERM raises `SystemExit`.

**The fix.** Only an `Exception` abandons the lease. After anything else the client stops renewing it, as a killed launcher does.

**The test** is `test_a_launcher_that_is_interrupted_counts_as_killed`, in `python/tests/test_client.py`.

**What it cost.** An input that calls `sys.exit` at a bad line counts as killed too. Readers then wait 8 s, and fail until the launch is repeated or the batch is cancelled.
