//! What steps cost their owners. The host shares its cores by that, and *throttles* an owner that takes too much.
//!
//! A place has no clock for CPU time, so a cost is an estimate in microseconds, for all the replicas together.

use super::Scheduler;
use crate::common::tenant::{OwnerCounts, Tenant};
use crate::ids::LaunchKey;
use crate::leader::Leader;
use crate::step::Effects;

const FUEL_PER_MICROSECOND: u64 = 400;
/// Restoring, saving and recording the smallest step.
const STEP_MICROS: usize = 40;
/// A write or a post. A child costs as much as a step.
const ITEM_MICROS: usize = 5;
/// A record's bytes are saved, compared, sent and logged.
const BYTES_PER_MICROSECOND: usize = 200;
/// Rows, and the images of agents that stay, are also flushed and compacted.
const KEPT_BYTES_PER_MICROSECOND: usize = 50;

fn owner_of(launch: &LaunchKey) -> Tenant {
    Tenant::of_owner(launch.owner()).unwrap_or_default()
}

/// What a step's effects cost, besides the bytes of their record.
pub fn item_micros(Effects { writes, posts, spawned, resident, .. }: &Effects) -> usize {
    let stays = !resident.boundaries.is_empty() && resident.leaves_whole_for().is_none();
    let row_bytes: usize = writes.iter().flat_map(|it| &it.value).map(|it| it.len()).sum();
    let kept_bytes = row_bytes + if stays { resident.size_bytes() } else { 0 };
    STEP_MICROS * (1 + spawned.len())
        + ITEM_MICROS * (writes.len() + posts.len())
        + kept_bytes / KEPT_BYTES_PER_MICROSECOND
}

impl Scheduler {
    /// Fuel is charged whether or not its step commits.
    pub(super) fn charge_fuel(&mut self, tenant: Tenant, fuel: u64) {
        self.costs.add(tenant, (fuel / FUEL_PER_MICROSECOND) as usize);
    }

    pub(super) fn charge_inline_fuel(&mut self, launch: &LaunchKey, fuel: u64) {
        self.inline_fuel += fuel;
        self.charge_fuel(owner_of(launch), fuel);
    }

    pub(super) fn charge_record(&mut self, launch: &LaunchKey, item_micros: usize, bytes: usize) {
        self.costs.add(owner_of(launch), item_micros + bytes / BYTES_PER_MICROSECOND);
    }
}

impl Leader {
    pub fn take_costs(&mut self) -> OwnerCounts {
        std::mem::take(&mut self.scheduler.costs)
    }

    pub fn set_throttled(&mut self, owner: Tenant, is_throttled: bool) {
        self.draft.throttled.retain(|it| *it != owner);
        self.draft.throttled.extend(is_throttled.then_some(owner));
    }

    pub(super) fn is_throttled(&self, launch: &LaunchKey) -> bool {
        self.draft.throttled.iter().any(|owner| *owner == owner_of(launch))
    }
}
