//! Lanes: the queues for rows over which a tenant's steps have lately conflicted.
//!
//! A step first runs with no lock, because most steps at a place have nothing to do with each other. A conflict shows
//! where that is wrong, and makes a *lane* for the span of rows that it was over. For a while, the tenant's steps that
//! come to read those rows then wait in the lane, and leave it in series that lock them. So a hot range costs a few
//! wasted steps every few seconds, and rows that everybody only reads keep nobody waiting.
//!
//! Lanes that turn out to overlap become one. They expire, so that they can come apart again.

use std::collections::VecDeque;
use std::time::Duration;

use crate::ids::{Moment, ResidentId};
use crate::leader::fair::Tenant;
use crate::store::footprint::Footprint;

const LIFETIME: Duration = Duration::from_secs(2);
/// For each tenant. Further contested rows are added to the lane that has waited longest.
const OPEN_LANES_MAX: usize = 128;

pub struct Lane {
    pub tenant: Tenant,
    pub rows: Footprint,
    /// Whether its steps write the rows. Otherwise they only need others not to, and may run side by side.
    pub is_exclusive: bool,
    pub steps: VecDeque<ResidentId>,
    /// It takes no new steps from then on.
    closes_at: Moment,
    /// It was found unable to start, and no lock has ended since.
    pub is_stalled: bool,
}

/// The lane that has waited longest is first.
#[derive(Default)]
pub struct Lanes(Vec<Lane>);

impl Lane {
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

    /// The lane for a step that reads these rows, if there is one.
    pub fn find(&mut self, now: Moment, tenant: Tenant, rows: &Footprint) -> Option<&mut Lane> {
        self.0.iter_mut().rfind(|lane| lane.is_open_to(now, tenant) && lane.rows.overlaps(rows))
    }

    /// The lane that has these rows from now on.
    pub fn open(&mut self, now: Moment, tenant: Tenant, rows: &Footprint) -> &mut Lane {
        self.expire(now);
        let is_open = |lane: &Lane| lane.is_open_to(now, tenant);
        let is_touched = |lane: &Lane| is_open(lane) && lane.rows.overlaps(rows);
        let is_full = self.0.iter().filter(|lane| is_open(lane)).count() >= OPEN_LANES_MAX;
        let oldest = || self.0.iter().position(is_open).filter(|_| is_full);
        let position = self.0.iter().position(is_touched).or_else(oldest).unwrap_or_else(|| {
            self.0.push(Lane {
                tenant,
                rows: Footprint::default(),
                is_exclusive: false,
                steps: VecDeque::new(),
                closes_at: now + LIFETIME,
                is_stalled: false,
            });
            self.0.len() - 1
        });
        let others: Vec<Lane> = self.0.extract_if(position + 1.., |it| is_touched(it)).collect();
        self.unstall();
        let lane = &mut self.0[position];
        lane.rows.add_all(rows);
        for other in others {
            lane.rows.add_all(&other.rows);
            lane.steps.extend(other.steps);
            lane.is_exclusive |= other.is_exclusive;
        }
        lane
    }

    pub fn expire(&mut self, now: Moment) {
        self.0.retain(|lane| now < lane.closes_at || !lane.steps.is_empty());
    }

    pub fn unstall(&mut self) {
        self.0.iter_mut().for_each(|lane| lane.is_stalled = false);
    }

    /// The position of the first lane that is worth trying. `may_go` is given a tenant and a lane's first step.
    pub fn next(&self, may_go: impl Fn(Tenant, ResidentId) -> bool) -> Option<usize> {
        self.0.iter().position(|lane| {
            !lane.is_stalled && lane.steps.front().is_some_and(|id| may_go(lane.tenant, *id))
        })
    }

    /// Whether a lane that has waited longer wants some of the same rows. Narrow lanes could otherwise starve a wide one.
    pub fn is_behind_another(&self, position: usize) -> bool {
        let lane = &self.0[position];
        self.0[..position].iter().any(|other| {
            !other.steps.is_empty()
                && other.tenant == lane.tenant
                && other.rows.overlaps(&lane.rows)
        })
    }

    pub fn move_to_back(&mut self, position: usize) {
        self.0[position..].rotate_left(1);
    }
}
