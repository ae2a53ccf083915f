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
/// A step is *bulky* if it leaves an agent of this size at the place. However small its record is, every replica copies, flushes
/// and compacts the whole image. That is about six bytes on disks for each, and a host has about 70 MB/s for each core.
const BULKY_BYTES_MIN: usize = 256 << 10;
const BULKY_BYTES_PER_MICROSECOND: usize = 12;

#[derive(Clone, Default)]
pub struct Costs {
    pub micros: OwnerCounts,
    pub bulky_steps: OwnerCounts,
}

/// What a step's effects cost, besides the bytes of their record.
pub struct Price {
    micros: usize,
    is_bulky: bool,
}

fn owner_of(launch: &LaunchKey) -> Tenant {
    Tenant::of_owner(launch.owner()).unwrap_or_default()
}

pub fn price_of(Effects { writes, posts, spawned, resident, .. }: &Effects) -> Price {
    let stays = !resident.boundaries.is_empty() && resident.leaves_whole_for().is_none();
    let row_bytes: usize = writes.iter().flat_map(|it| &it.value).map(|it| it.len()).sum();
    let image_bytes = if stays { resident.size_bytes() } else { 0 };
    let is_bulky = image_bytes >= BULKY_BYTES_MIN;
    let micros = STEP_MICROS * (1 + spawned.len())
        + ITEM_MICROS * (writes.len() + posts.len())
        + row_bytes / KEPT_BYTES_PER_MICROSECOND
        + image_bytes
            / if is_bulky { BULKY_BYTES_PER_MICROSECOND } else { KEPT_BYTES_PER_MICROSECOND };
    Price { micros, is_bulky }
}

impl Scheduler {
    /// Fuel is charged whether or not its step commits.
    pub(super) fn charge_fuel(&mut self, tenant: Tenant, fuel: u64) {
        self.costs.micros.add(tenant, (fuel / FUEL_PER_MICROSECOND) as usize);
    }

    pub(super) fn charge_inline_fuel(&mut self, launch: &LaunchKey, fuel: u64) {
        self.inline_fuel += fuel;
        self.charge_fuel(owner_of(launch), fuel);
    }

    pub(super) fn charge_record(&mut self, launch: &LaunchKey, price: Price, bytes: usize) {
        self.costs.micros.add(owner_of(launch), price.micros + bytes / BYTES_PER_MICROSECOND);
        if price.is_bulky {
            self.costs.bulky_steps.add(owner_of(launch), 1);
        }
    }
}

impl Leader {
    pub fn take_costs(&mut self) -> Costs {
        std::mem::take(&mut self.scheduler.costs)
    }

    pub fn has_taken_bulky_step(&self) -> bool {
        self.scheduler.costs.bulky_steps.total() > 0
    }

    pub fn set_throttled(&mut self, owner: Tenant, is_throttled: bool) {
        self.draft.throttled.retain(|it| *it != owner);
        self.draft.throttled.extend(is_throttled.then_some(owner));
    }

    pub(super) fn is_throttled(&self, launch: &LaunchKey) -> bool {
        self.draft.throttled.iter().any(|owner| *owner == owner_of(launch))
    }
}
