//! Lanes: the queues for rows over which a tenant's steps are likely to conflict.
//!
//! Steps wait in a *lane* for a span of rows, and leave it in series that lock those. A lane is made in two ways:
//!
//! - If a tenant's steps here usually write into the range that they scan first, two that scan the same range are sure
//!   to conflict. So each such range has a lane for as long as a step wants it, and no work is wasted.
//! - Any other step first runs with no lock, so rows that everybody only reads keep nobody waiting. A conflict shows
//!   where that is wrong, and makes a lane that lasts for a while.
//!
//! Lanes that turn out to overlap become one. They expire, so that they can come apart again.

use std::collections::VecDeque;
use std::time::Duration;

use crate::ids::{Moment, ResidentId};
use crate::leader::fair::Tenant;
use crate::step::SeriesId;
use crate::store::footprint::Footprint;
use crate::store::tables::Write;

const LIFETIME: Duration = Duration::from_secs(2);
/// For each tenant. Further contested rows are added to the oldest lane.
const OPEN_LANES_MAX: usize = 512;
/// While a place has this many lanes, only conflicts make more.
const FORESEEN_LANES_MAX: usize = 384;
const HABITS_MAX: usize = 8;

pub struct Lane {
    pub tenant: Tenant,
    pub rows: Footprint,
    /// Whether its steps write the rows. Otherwise they only need others not to, and may run side by side.
    pub is_exclusive: bool,
    pub has_had_conflict: bool,
    /// Each with its rank, which is lower for older steps.
    pub steps: VecDeque<(u64, ResidentId)>,
    /// It takes no new steps from then on.
    closes_at: Moment,
    /// Whether it stays until then, even with no steps.
    is_lasting: bool,
    pub stall: Option<Stall>,
}

/// Why a lane is not worth trying.
#[derive(Clone, Copy, PartialEq)]
pub enum Stall {
    Lock(SeriesId),
    /// Another lane, or a writer, must have the rows first.
    Turn,
}

/// For a few tenants, newest first: one bit for each of their last scanning steps, set if it wrote what it had scanned.
#[derive(Default)]
pub struct Habits(Vec<(Tenant, u8)>);

impl Habits {
    pub fn note(&mut self, tenant: Tenant, scanned: &Footprint, writes: &[Write]) {
        let rewrites = writes.iter().any(|write| scanned.has(&write.table, &write.key));
        match self.0.iter_mut().find(|(known, _)| *known == tenant) {
            Some((_, history)) => *history = *history << 1 | u8::from(rewrites),
            None => {
                self.0.truncate(HABITS_MAX - 1);
                self.0.insert(0, (tenant, if rewrites { u8::MAX } else { 0 }));
            }
        }
    }

    pub fn rewrites(&self, tenant: Tenant) -> bool {
        self.0.iter().any(|(it, history)| *it == tenant && history.count_ones() > u8::BITS / 2)
    }
}

/// The oldest lane is first.
#[derive(Default)]
pub struct Lanes(Vec<Lane>);

impl Lane {
    fn new(now: Moment, tenant: Tenant) -> Lane {
        let (rows, is_exclusive, has_had_conflict, steps, is_lasting, stall) = Default::default();
        Lane {
            tenant,
            rows,
            is_exclusive,
            has_had_conflict,
            steps,
            closes_at: now + LIFETIME,
            is_lasting,
            stall,
        }
    }

    fn is_open_to(&self, now: Moment, tenant: Tenant) -> bool {
        self.tenant == tenant && now < self.closes_at
    }
}

impl Lanes {
    pub fn get_mut(&mut self, position: usize) -> &mut Lane {
        &mut self.0[position]
    }

    pub fn get(&self, position: usize) -> &Lane {
        &self.0[position]
    }

    pub fn steps(&self) -> usize {
        self.0.iter().map(|lane| lane.steps.len()).sum()
    }

    pub fn lengths(&self) -> impl Iterator<Item = (Tenant, usize)> {
        self.0.iter().map(|lane| (lane.tenant, lane.steps.len()))
    }

    /// The lane for a step that reads these rows. If there is none, it gets one for the rows that it is expected to write.
    pub fn find(
        &mut self,
        now: Moment,
        tenant: Tenant,
        rows: &Footprint,
        own_rows: Option<&Footprint>,
    ) -> Option<&mut Lane> {
        let is_wanted = |lane: &Lane| lane.is_open_to(now, tenant) && lane.rows.overlaps(rows);
        if let Some(position) = self.0.iter().rposition(is_wanted) {
            return Some(&mut self.0[position]);
        }
        let rows =
            own_rows.filter(|it| !it.is_empty() && self.0.len() < FORESEEN_LANES_MAX)?.clone();
        self.0.push(Lane { rows, is_exclusive: true, ..Lane::new(now, tenant) });
        self.0.last_mut()
    }

    /// The lane that has these rows from now on.
    pub fn open(&mut self, now: Moment, tenant: Tenant, rows: &Footprint) -> &mut Lane {
        self.expire(now);
        let is_open = |lane: &Lane| lane.is_open_to(now, tenant);
        let is_touched = |lane: &Lane| is_open(lane) && lane.rows.overlaps(rows);
        let is_full = self.0.iter().filter(|lane| is_open(lane)).count() >= OPEN_LANES_MAX;
        let oldest = || self.0.iter().position(is_open).filter(|_| is_full);
        let position = self.0.iter().position(is_touched).or_else(oldest).unwrap_or_else(|| {
            self.0.push(Lane::new(now, tenant));
            self.0.len() - 1
        });
        let others: Vec<Lane> = self.0.extract_if(position + 1.., |it| is_touched(it)).collect();
        self.unstall(None);
        let lane = &mut self.0[position];
        lane.is_lasting = true;
        lane.rows.add_all(rows);
        for other in others {
            lane.rows.add_all(&other.rows);
            lane.steps.extend(other.steps);
            lane.is_exclusive |= other.is_exclusive;
            lane.has_had_conflict |= other.has_had_conflict;
        }
        lane
    }

    pub fn expire(&mut self, now: Moment) {
        self.0.retain(|lane| {
            let is_wanted = lane.is_lasting || lane.stall.is_some();
            (is_wanted && now < lane.closes_at) || !lane.steps.is_empty()
        });
    }

    /// Call this when the order of the lanes has changed, or with a series whose lock has ended.
    pub fn unstall(&mut self, released: Option<SeriesId>) {
        for lane in &mut self.0 {
            lane.stall.take_if(|stall| {
                *stall == Stall::Turn || Some(*stall) == released.map(Stall::Lock)
            });
        }
    }

    pub fn unstall_all(&mut self) {
        self.0.iter_mut().for_each(|lane| lane.stall = None);
    }

    /// Of the lanes that are worth trying, the one whose first step is oldest: that step's rank, and the lane's position.
    /// `may_go` is given a tenant and a lane's first step.
    pub fn next(&self, may_go: impl Fn(Tenant, ResidentId) -> bool) -> Option<(u64, usize)> {
        let mut oldest = None;
        for (position, lane) in self.0.iter().enumerate() {
            if lane.stall.is_none()
                && let Some(&(rank, id)) = lane.steps.front()
                && oldest.is_none_or(|(least, _)| rank < least)
                && may_go(lane.tenant, id)
            {
                oldest = Some((rank, position));
            }
        }
        oldest
    }

    /// Whether a lane with an older first step wants some of the same rows. Narrow lanes could otherwise starve a wide one.
    pub fn is_behind_another(&self, position: usize) -> bool {
        let lane = &self.0[position];
        self.0.iter().any(|other| {
            other.steps.front().is_some_and(|first| *first < lane.steps[0])
                && other.tenant == lane.tenant
                && other.rows.overlaps(&lane.rows)
        })
    }
}
