# Leads on the takeover of schedules, receipts and paged loss recovery

An independent tester (a model) read these in the code. None has been shown on real processes yet.

| lead | where |
|---|---|
| While there is no schedule, no registry takes over. So the first `schedule set`, and `schedule list`, wait for as long as the first registry is down. | `stand_by` in `server/src/http/schedules/succession.rs` |
| A takeover drops the time that a batch has rested since the last look, because two places' clocks cannot be compared. A tick that is not among the last 100 has no looks in between, so `--keep` begins again. | `Timer::look` in `schedule/src/expiry.rs` |
| The keeper serves nothing while both other candidates are down. With four nodes that takes n0 and n3, and with six nodes in two zones it takes the second zone. Release 0.4 went on. | `latest_epoch` in `succession.rs` |
| After one candidate is declared lost, a healthy keeper serves nothing until the third candidate answers. | `take_over` in `succession.rs` |
| A receipt is not copied again when its place is lost. After a later loss of the home, the repeat of an acknowledged message gets `outcome_unknown`. So does one from before `upgrade finalize`. | `place/src/leader/send.rs` |
| A first `send` to a launch that ended long before its home was lost gets `outcome_unknown`. The Python client's `send` names only `LaunchEnded` and `NoSuchLaunch`. | `server/src/http/send.rs` |
| A place that retires during the recount of cancelled children drops it, and its successor does not begin it again. | `continue_recount` in `place/src/state/recount.rs` |
