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

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use smallvec::SmallVec;

use super::workers::Pool;
use crate::ids::{Moment, ResidentId};
use crate::leader::fair::Tenant;
use crate::leader::row_index::{Found, RowIndex};
use crate::step::SeriesId;
use crate::store::footprint::Footprint;
use crate::store::tables::Write;

const LIFETIME: Duration = Duration::from_secs(2);
/// For each tenant. Further contested rows are added to the oldest lane.
const LASTING_LANES_MAX: usize = 512;
/// While a place has this many lanes, or this many that its index cannot sort, only conflicts make more.
const FORESEEN_LANES_MAX: usize = 4096;
const UNSORTED_LANES_MAX: usize = 384;
const HABITS_MAX: usize = 8;

/// Older lanes have lower ones.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LaneId(u64);

/// A step in a lane.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Member {
    /// Lower for older steps.
    pub rank: u64,
    pub id: ResidentId,
    pub pool: Pool,
}

pub struct Lane {
    pub tenant: Tenant,
    rows: Footprint,
    /// Whether its steps write the rows. Otherwise they only need others not to, and may run side by side.
    pub is_exclusive: bool,
    pub has_had_conflict: bool,
    pub steps: VecDeque<Member>,
    /// It takes no new steps from then on.
    closes_at: Moment,
    pub stall: Option<Stall>,
}

/// Why a lane is not worth trying.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stall {
    /// Another lane, or a writer, must have the rows first.
    Turn,
    Lock(SeriesId),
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

#[derive(Default)]
pub struct Lanes {
    all: BTreeMap<LaneId, Box<Lane>>,
    made: u64,
    by_rows: RowIndex<LaneId>,
    /// Those that are worth trying, by their first steps.
    ready: BTreeSet<(Tenant, Pool, u64, LaneId)>,
    stalled: BTreeSet<(Stall, LaneId)>,
    /// Those that stay until they close, even with no steps.
    lasting: BTreeSet<LaneId>,
    /// How many steps each tenant has in them. None is zero.
    lengths: SmallVec<[(Tenant, usize); 1]>,
}

impl Lane {
    pub fn rows(&self) -> &Footprint {
        &self.rows
    }

    fn is_open_to(&self, now: Moment, tenant: Tenant) -> bool {
        self.tenant == tenant && now < self.closes_at
    }

    fn place_among_ready(&self, id: LaneId) -> Option<(Tenant, Pool, u64, LaneId)> {
        let first = self.steps.front().filter(|_| self.stall.is_none())?;
        Some((self.tenant, first.pool, first.rank, id))
    }
}

impl Lanes {
    pub fn get(&self, id: LaneId) -> &Lane {
        &self.all[&id]
    }

    /// A lane that this leaves with no step and no stall ends, unless it is lasting.
    pub fn change<T>(&mut self, id: LaneId, change: impl FnOnce(&mut Lane) -> T) -> T {
        let lane = self.all.get_mut(&id).expect("the lane has not ended");
        let (ready, stall, length) = (lane.place_among_ready(id), lane.stall, lane.steps.len());
        let result = change(lane);
        if ready != lane.place_among_ready(id) {
            ready.inspect(|it| _ = self.ready.remove(it));
            self.ready.extend(lane.place_among_ready(id));
        }
        if stall != lane.stall {
            stall.inspect(|it| _ = self.stalled.remove(&(*it, id)));
            self.stalled.extend(lane.stall.map(|it| (it, id)));
        }
        match self.lengths.iter_mut().find(|(tenant, _)| *tenant == lane.tenant) {
            Some((_, sum)) => *sum = *sum + lane.steps.len() - length,
            None => self.lengths.push((lane.tenant, lane.steps.len())),
        }
        self.lengths.retain(|(_, sum)| *sum > 0);
        if lane.steps.is_empty() && lane.stall.is_none() && !self.lasting.contains(&id) {
            self.by_rows.remove(id, &lane.rows);
            self.all.remove(&id);
        }
        result
    }

    pub fn steps(&self) -> usize {
        self.lengths().map(|(_, steps)| steps).sum()
    }

    pub fn lengths(&self) -> impl Iterator<Item = (Tenant, usize)> {
        self.lengths.iter().copied()
    }

    fn with_any_of(&self, rows: &Footprint) -> Found<LaneId> {
        self.by_rows.find(rows, |id| &self.all[&id].rows)
    }

    fn make(&mut self, now: Moment, tenant: Tenant, rows: Footprint, is_exclusive: bool) -> LaneId {
        self.made += 1;
        let (id, closes_at) = (LaneId(self.made), now + LIFETIME);
        let (has_had_conflict, steps, stall) = Default::default();
        self.by_rows.insert(id, &rows);
        let lane = Lane { tenant, rows, is_exclusive, has_had_conflict, steps, closes_at, stall };
        self.all.insert(id, Box::new(lane));
        id
    }

    /// The lane for a step that reads these rows. If there is none, it gets one for the rows that it is expected to write.
    /// The caller must add the step.
    pub fn find(
        &mut self,
        now: Moment,
        tenant: Tenant,
        rows: &Footprint,
        own_rows: Option<&Footprint>,
    ) -> Option<LaneId> {
        let is_open = |id: &LaneId| self.all[id].is_open_to(now, tenant);
        if let Some(id) = self.with_any_of(rows).into_iter().rfind(is_open) {
            return Some(id);
        }
        let has_room =
            self.all.len() < FORESEEN_LANES_MAX && self.by_rows.unsorted() < UNSORTED_LANES_MAX;
        let rows = own_rows.filter(|it| !it.is_empty() && has_room)?;
        Some(self.make(now, tenant, rows.clone(), true))
    }

    /// The lane that has these rows from now on.
    pub fn open(&mut self, now: Moment, tenant: Tenant, rows: &Footprint) -> LaneId {
        self.expire(now);
        let is_open = |id: &LaneId| self.all[id].is_open_to(now, tenant);
        let touched = Found::from_iter(self.with_any_of(rows).into_iter().filter(is_open));
        let lasting = || self.lasting.iter().copied().filter(is_open);
        let oldest = || lasting().next().filter(|_| lasting().count() >= LASTING_LANES_MAX);
        let id = touched.first().copied().or_else(oldest);
        let id = id.unwrap_or_else(|| self.make(now, tenant, rows.clone(), false));
        self.lasting.insert(id);
        self.widen(id, rows);
        for &other in touched.iter().skip(1) {
            self.lasting.remove(&other);
            let (rows, steps, is_exclusive, has_had_conflict) = self.change(other, |it| {
                it.stall = None;
                (
                    it.rows.clone(),
                    std::mem::take(&mut it.steps),
                    it.is_exclusive,
                    it.has_had_conflict,
                )
            });
            self.widen(id, &rows);
            self.change(id, |lane| {
                lane.steps.extend(steps);
                lane.is_exclusive |= is_exclusive;
                lane.has_had_conflict |= has_had_conflict;
            });
        }
        self.unstall(None);
        id
    }

    fn widen(&mut self, id: LaneId, more: &Footprint) {
        let rows = &mut self.all.get_mut(&id).expect("the lane has not ended").rows;
        self.by_rows.remove(id, rows);
        rows.add_all(more);
        self.by_rows.insert(id, rows);
    }

    pub fn expire(&mut self, now: Moment) {
        while let Some(&id) = self.lasting.first()
            && self.all[&id].closes_at <= now
        {
            self.lasting.pop_first();
            self.change(id, |_| ());
        }
    }

    /// Call this when the order of the lanes has changed, or with a series whose lock has ended.
    pub fn unstall(&mut self, released: Option<SeriesId>) {
        for stall in [Stall::Turn].into_iter().chain(released.map(Stall::Lock)) {
            while let Some(&(_, id)) =
                self.stalled.range((stall, LaneId(0))..).next().filter(|it| it.0 == stall)
            {
                self.change(id, |lane| lane.stall = None);
            }
        }
    }

    pub fn unstall_all(&mut self) {
        while let Some(&(_, id)) = self.stalled.first() {
            self.change(id, |lane| lane.stall = None);
        }
    }

    /// Of the lanes that are worth trying, the one whose first step is oldest, with that step's rank. `may_go` is given a
    /// tenant and its oldest such step for a pool.
    pub fn next(&self, may_go: impl Fn(Tenant, Member) -> bool) -> Option<(u64, LaneId)> {
        let oldest_of_each = std::iter::successors(self.ready.first(), |&&(tenant, pool, ..)| {
            self.ready.range((tenant, pool, u64::MAX, LaneId(0))..).next()
        });
        let fit = oldest_of_each.filter(|(tenant, .., id)| may_go(*tenant, self.all[id].steps[0]));
        fit.map(|&(_, _, rank, id)| (rank, id)).min()
    }

    /// Whether a lane with an older first step wants some of the same rows. Narrow lanes could otherwise starve a wide one.
    pub fn is_behind_another(&self, id: LaneId) -> bool {
        let lane = &self.all[&id];
        self.all.len() > 1
            && self.with_any_of(&lane.rows).iter().map(|id| &self.all[id]).any(|other| {
                other.tenant == lane.tenant
                    && other.steps.front().is_some_and(|first| *first < lane.steps[0])
            })
    }
}
