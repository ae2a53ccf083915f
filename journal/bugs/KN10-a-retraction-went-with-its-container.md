# KN10. A new container took a stale watermark for exact

**How it showed.** It was not seen on real processes. A node that is killed while its cluster's directory hangs, and comes back in a new container with an empty disk, would vouch for too short a log. Beside a second bad disk, the place would not halt.

**Found by** a review (by a model).

**Cause.** The [retraction](../decisions/390-a-hung-cluster-directory.md) is a file in `/dev/shm`, and its absence was taken for proof.

**Fix.** A watermark that can be retracted names the mount of `/dev/shm`, by its device and time of birth. Under another mount it is not exact.

**Test.** `a_file_whose_retraction_may_have_gone_with_its_container_is_not_exact` in `crates/server/src/watermark.rs`.

**Cost.** Two idle nodes that lose both their disks and their containers always need `place accept-loss`.
