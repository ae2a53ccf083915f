//! A *series*: steps that one worker runs one after another, each seeing the writes of those before it.
//!
//! Steps that want the same rows must follow one another anyway. In a series they do so without a trip to
//! their place in between, which would take longer than they do.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::{AgentStep, Effects, Reads, Tier};
use crate::ids::{Moment, ResidentId};
use crate::store::tables::Tables;

/// Numbers the series of one leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SeriesId(pub u64);

pub struct Series {
    pub(crate) id: SeriesId,
    pub(crate) tier: Tier,
    /// When its first step was first attempted.
    pub(crate) since: Moment,
    /// All of one tenant. Only the first may have been paused.
    pub(crate) steps: Vec<AgentStep>,
    pub(crate) tables: Tables,
    /// The leader sets this when a writer waits for its lock, or a step for its ticket. See `Urgency::is_awaited`.
    pub(crate) is_awaited: Arc<AtomicBool>,
    /// Present if it has several steps. The leader sets it when a writer waits, and no further step then begins.
    pub(crate) gives_way: Option<Arc<AtomicBool>>,
}

/// What the first steps of a [`Series`] did. The others have not begun.
pub struct SeriesDone {
    pub(crate) id: SeriesId,
    pub(crate) fuel_spent: u64,
    pub(crate) attempts: Vec<(ResidentId, Attempt)>,
}

pub enum Attempt {
    Finished(Box<(Effects, Reads)>),
    /// It must go on, or begin again, in a later tier. Or it was told to stop.
    Unfinished(Box<AgentStep>),
}

impl Series {
    pub fn run(self) -> SeriesDone {
        let Series { id, tier, steps, mut tables, gives_way, .. } = self;
        let (count, version, mut fuel_spent) = (steps.len(), tables.version(), 0);
        let mut attempts = Vec::with_capacity(count);
        for mut step in steps {
            if tables.version() != version {
                (step.tables, step.reads.series) = (tables.clone(), Some(id));
            }
            let Some(effects) = step.attempt(tier, &mut fuel_spent) else {
                attempts.push((step.id, Attempt::Unfinished(Box::new(step))));
                break;
            };
            let is_last = attempts.len() + 1 == count
                || tier.allowance().is_none_or(|it| fuel_spent >= it.fuel)
                || gives_way.as_ref().is_some_and(|it| it.load(Relaxed));
            // The step's copy goes first, so that the writes need not copy its pages.
            drop(step.tables);
            if !is_last {
                tables.write_all(&effects.writes);
            }
            attempts.push((step.id, Attempt::Finished(Box::new((effects, step.reads)))));
            if is_last {
                break;
            }
        }
        SeriesDone { id, fuel_spent, attempts }
    }
}

impl SeriesDone {
    pub fn effects(&self) -> impl Iterator<Item = &Effects> {
        self.attempts.iter().filter_map(|(_, attempt)| attempt.effects())
    }
}

impl Attempt {
    pub fn effects(&self) -> Option<&Effects> {
        match self {
            Attempt::Finished(finished) => Some(&finished.0),
            Attempt::Unfinished(_) => None,
        }
    }
}
