# P1f. After a home was lost, `output` ended early although every line had survived, and one line could be dropped

**How it showed.** In a transcript. An agent printed a number every second, its home was lost, and a replica of the home survived. All that it printed after the home went down was in `output_after_gap`, although there was no gap.
If the replica had read a letter in an entry that may not have been committed, that letter's line was nowhere, although its sender had sent it again.

Who found it was not recorded.

**Cause.** [P1e](P1e-a-hole-in-the-output.md) counted only the replica's own text as restored, and a replica with no text sent nothing. The output of doubtful entries was taken back, but their letters still counted as read,
and so were taken for repeats.

**Fix.** The stand-in keeps count of the letters that the restored output covers (`continue_output`, in `place/src/home/launch.rs`). The next letter of each machine continues `output`, whenever it comes. Doubtful entries do not count.

**Tests.** `output_has_a_gap_only_if_the_replica_of_a_lost_home_lacks_a_letter`, in `transcripts/launches.rs`, and the test before it, which used to accept the early end.

**Cost.** One more field in a launch's record. If no replica of the home survives until the launch is judged, nothing shows whether the lost letters had output, so the later lines are still in `output_after_gap`.
