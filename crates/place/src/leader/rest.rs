//! Sharing the time that heavy records take.
//!
//! A long step or a scan runs on a worker thread, but its record is applied by the thread that runs the node's other
//! places too. So an owner that has caused a heavy record *rests*: it starts no long step and no long scan here until
//! the record is committed. If that was slow, it goes on resting for a few times as long. The
//! operator's agents never rest, and an agent that is killed need not.
//!
//! A heavy step that ends during a rest is *postponed*: it is discarded, because keeping it would take memory that no
//! account has, and is the first to run afterwards. Until it is recorded, its owner's long steps run one at a time.
//! No step is postponed twice, so none can starve.

use std::collections::BTreeMap;
use std::time::Duration;

use super::fair::Tenant;
use crate::ids::Moment;

/// A step is heavy if it has this many writes, posts and children, and a scan if its answer has this many bytes.
pub const HEAVY_ITEMS_MIN: usize = 4096;
pub const HEAVY_ANSWER_BYTES_MIN: usize = 2 << 20;
/// A commit that takes no longer than this holds nobody up, and needs no rest.
const QUICK_COMMIT: Duration = Duration::from_millis(300);
/// How many times as long as the remainder of the commit the rest is.
const REST_PER_COMMIT: u32 = 6;
/// A commit may also be slow because of a fault.
const REST_MAX: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Rests(BTreeMap<Tenant, Rest>);

#[derive(Default)]
struct Rest {
    /// The heavy records that are not committed, and the scans that are running.
    pending: usize,
    until: Moment,
}

impl Rests {
    pub fn contains(&self, tenant: Tenant) -> bool {
        self.0.contains_key(&tenant)
    }

    pub fn begin(&mut self, tenant: Tenant) {
        self.0.entry(tenant).or_default().pending += 1;
    }

    /// Follows each `begin`, with the time that the commit took.
    pub fn end(&mut self, now: Moment, tenant: Tenant, taken: Duration) {
        let rest = self.0.get_mut(&tenant).expect("it has begun");
        rest.pending -= 1;
        let pause = taken.saturating_sub(QUICK_COMMIT) * REST_PER_COMMIT;
        rest.until = (rest.until.max(now) + pause).min(now + REST_MAX);
    }

    pub fn expire(&mut self, now: Moment) {
        self.0.retain(|_, rest| rest.pending > 0 || now < rest.until);
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.0.values().filter(|rest| rest.pending == 0).map(|rest| rest.until).min()
    }
}
