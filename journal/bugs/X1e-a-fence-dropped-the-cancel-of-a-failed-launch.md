# X1e. A cancel of a launch that had already failed was dropped with its lost home

**How it showed.** A launch's `main` failed while a child was in doubt. `waypoint cancel B ID` exited 0, and the home was then lost. When the hop was settled, the child went on and wrote a row.

A review of the fix of [X1d](X1d-a-fence-dropped-cancellations.md) found it, and showed it on a cluster of 18 nodes.

**Cause.** A launch keeps its first reason to stop, so the list that every place had heard said that `main` had failed. That was enough for the cancel to succeed. But a place that fenced the lost home kept only the entries whose reason was the owner's request.

**Fix.** `Cancellations::fence` keeps every entry that stops a whole launch, whatever its reason.

**Test.** `a_cancel_of_a_launch_that_had_failed_holds_while_its_lost_home_is_replaced`, in `transcripts/launches.rs`.

**Cost.** After a loss, each place may keep more of the lost home's last list until its batches are forgotten.
