//! What steps cost their owners. The host shares its cores by that, and *throttles* an owner that takes too much.
//!
//! A place has no clock for CPU time, so a cost is an estimate in microseconds, for all the replicas together.

use super::Scheduler;
use crate::agent::resident::Resident;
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
/// Rows are also flushed and compacted.
const ROW_BYTES_PER_MICROSECOND: usize = 50;
/// An agent that stays is parked and woken at every replica.
const STAY_MICROS: usize = 40;
/// However little of its image has changed, every replica copies all of it, flushes it and compacts it. That is about six
/// bytes on disks for each, and a host has about a core for each 70 MB/s of disk.
const IMAGE_BYTES_PER_MICROSECOND: usize = 12;
/// [`STAY_MICROS`] covers an image of this size.
const SMALL_IMAGE_BYTES: usize = 4 << 10;

fn owner_of(launch: &LaunchKey) -> Tenant {
    Tenant::of_owner(launch.owner()).unwrap_or_default()
}

fn stays(resident: &Resident) -> bool {
    !resident.boundaries.is_empty() && resident.leaves_whole_for().is_none()
}

/// By how much the agent is larger than a small one, if it stays. Its record may have only what has changed.
pub fn bulky_image_bytes(Effects { resident, .. }: &Effects) -> usize {
    if stays(resident) { resident.size_bytes().saturating_sub(SMALL_IMAGE_BYTES) } else { 0 }
}

/// What a step's effects cost, besides the bytes of their record.
pub fn item_micros(effects @ Effects { writes, posts, spawned, resident, .. }: &Effects) -> usize {
    let row_bytes: usize = writes.iter().flat_map(|it| &it.value).map(|it| it.len()).sum();
    STEP_MICROS * (1 + spawned.len())
        + ITEM_MICROS * (writes.len() + posts.len())
        + row_bytes / ROW_BYTES_PER_MICROSECOND
        + crate::knob!("X_S", STAY_MICROS) * usize::from(stays(resident))
        + bulky_image_bytes(effects) / crate::knob!("X_K", IMAGE_BYTES_PER_MICROSECOND)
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
