# K8h. A launch that was first named after the loss recovery was reported with only its arguments

**How it showed.** In a transcript, a launch's home and registrar were both lost, and one replica of the home survived. The launch got its `PlaceLost` report, but the replica's images of its agents were dropped,
and its children were not reported at all.

Who found it was not recorded.

**Cause.** A node sends its images first, and names its launches only once the loss recovery is over. The stand-in kept images only until that recovery's last phase, when this launch had no record yet.

**Fix.** The images are kept in the home, like the salvaged outcomes. A stand-in keeps those of a launch that it does not know until the launch is named or repeated, or its batch is forgotten (`place/src/state/salvage.rs`).

**Tests.** `a_launch_that_is_first_named_after_the_loss_recovery_is_reported_with_its_image`, which was expected to fail, and the test after it, in `transcripts/launches.rs`.

**Cost.** A stand-in holds these images for longer, and they are not counted against any owner until then. The format of states changes.
