# KB9. A restored agent sleeps for longer than the doubt lasts

**How it showed.** It was a known issue, which a reviewer (a model) had read from the code. A restored cluster doubted its calls for a day. But its steady clock goes on from the backup. With a backup that is three days old, an agent makes the original's calls again for three days, and those could raise `TimeoutError`.

**The cause.** The doubt had a fixed length. [Decision 1040](../decisions/1040-only-a-clean-call-times-out.md) had dropped a longer one for its cost, which is no reason to answer wrongly.

**The fix.** The lapse keeps the time of day of the state that the place went back to. It lasts for the time from then until agents run again, and a day more. A second restore carries over what was left. Earlier releases ignore the field.

**The test.** `the_doubt_outlasts_the_lost_history_by_a_day`, in `crates/place/tests/transcripts/lapses.rs`. No real cluster has been run for so long.

**What it cost.** After the restore of a backup that is a month old, deadlines raise `InDoubt` for a month. After `accept-loss`, the time for which the place was idle counts too.

**What is left.** A launch that a client sends again after that time. The restored cluster has exactly the same state whether or not the original had that launch, so only doubting for ever would close this.

A new key for such a late launch would make its `TimeoutError` true of that key, but would book the order twice where the old key books it once. And doubting for ever would break the promise that a call which was never sent times out. So no fix keeps both promises.
