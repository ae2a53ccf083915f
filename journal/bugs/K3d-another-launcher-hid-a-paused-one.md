# K3d. If another launcher of the batch finished, `results --wait` exited 0 without a paused launcher's later launches

**How it showed.** Two launchers sent different launches to one batch. One was paused for over 8 s, and the other finished. The reader succeeded, and only the paused launcher failed, later.

Who found it was not recorded.

**Cause.** Any launcher that finished was taken for a repeat of every silent one.

**Fix.** Before it sends its first launch, a launcher adds the checksum of that launch's id to its lease. A launcher that finishes overtakes only the leases that have the same checksum, or none.

**Tests.** `only_a_repeat_overtakes_a_launcher` in `crates/place/tests/transcripts/clients.rs`, `results_waits_for_a_launcher_that_has_sent_nothing_and_not_for_one_that_has_died` in `crates/cli/tests/cluster/scripts.rs`, and
`test_results_give_up_on_a_launcher_that_has_died` in `python/tests/test_client.py`.

**Cost.** A launcher writes its lease once more. After a launcher has been killed, sending only the rest of its input no longer lets `results --wait` succeed: repeat it from its first line, or cancel the batch once it has ended.
Leases have one more field, which changes the protocol and the data format.

A launcher that is paused before its first line, or shares its first id with another, is [K3e](K3e-a-closed-lease-stops-its-launcher.md).
