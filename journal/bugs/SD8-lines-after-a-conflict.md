# SD8. Whether lines after a conflict were launched depended on timing

**How it showed.** After a failover, some of the 50,000 lines behind a conflicting one were launched, and others were not.

An independent tester (a model) found it.

**The cause.** Only the ids that this driver had seen were checked before later lines were sent.

**The fix.** As for SD15: all are launched. The table of 900,000 ids is gone. Within one read of the output, a line whose id has come before is sent after the others, so the first wins.

**The tests.** `bad_lines_stop_no_others_and_are_kept_with_their_text_through_a_failover`, in `crates/cli/tests/cluster/schedules/plans.rs`.

**What it cost.** Nothing.
