# Leads on the takeover of schedules, receipts and paged loss recovery

An independent tester (a model) saw each of these once or twice, or only read it in the code. None has a case. The machine was very short of CPU.

## Seen

- **A loss recovery with 40,000 sleepers at one depot had not ended after 100 s,** with no fault. It was seen once, at a load average of 300. With 12,000 it took 6 s.
- **`list --since` leaves out a lost home's launches from before `upgrade finalize`, and exits 1,** after a single loss. Its remedy is to repeat the launch, although every launch has its outcome.
- **The repeat of an acknowledged message gets `outcome_unknown`** if it was sent before `upgrade finalize`, or after two places are lost together. The API says that of messages that were never acknowledged.
- **`schedule show` takes 4 to 6 s, and `run` about 2 s,** while the first registry is down, long after the takeover.
- **A schedule with `--overlap wait` and a tick each second was still 126 s late,** a minute after the last fault. It skipped none.

## From reading

| lead | where |
|---|---|
| A takeover drops the time that a batch has rested since the last look, because two places' clocks cannot be compared. A tick that is not among the last 100 has no looks in between, so the rest of `--keep` begins again. Two tries did not set that scene in time. | `Timer::look` in `schedule/src/expiry.rs` |
| A receipt is not copied again when its place is lost. So a later loss of the home leaves none. | `place/src/leader/send.rs` |
| A page of `Report` also waits for letters that were in the outbox before it. If one of those waits for room that only a large ending would free, [EF5](EF5-a-waiting-page-holds-up-large-results.md) could last for ever. | `turn_of` in `place/src/leader/load.rs` |
| A place that retires during the recount of cancelled children drops it, and its successor does not begin it again. | `continue_recount` in `place/src/state/recount.rs` |
| After a loss, a launch's start is when its registrar heard the verdict. If that registrar was down, it may be hours late, and `list --since` then has too many. | `settle_claim` in `place/src/state/claims.rs` |

**Not tried:** `upgrade finalize` in the middle of a loss recovery, power cuts, wrong clocks, full or hung disks beside a takeover, owners' schedules, `accept-loss` of a registry, frozen zones, and children with the same id.
