//! Retiring: how a place ends without anything that names it going wrong.
//!
//! It *closes*, and refuses arrivals until its agents and servers have left by themselves. Then it is
//! *sealed*: it decides nothing more, so that its outbox drains and its state stands still. Last it
//! *bequeaths* all that others may still want of it to a successor, in one ordinary letter, which
//! therefore arrives exactly once. Those who were left unanswered ask again, and once the cluster
//! map names the successor, that answers in its name, from the same floors and verdicts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::doom::Dooms;
use super::{Alarm, Event, Home, Item, State};
use crate::ids::{Name, PlaceId, Timestamp};
use crate::letter::{ClosedBatches, Letter};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lifecycle {
    #[default]
    Open,
    /// It has turned down the attempts to seal it up to this one, and a late copy changes nothing.
    Closed {
        declined: u64,
    },
    Sealed {
        successor: PlaceId,
    },
    Bequeathed,
}

/// What a retired place leaves behind. Tables and agents are never part of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Estate {
    homes: BTreeMap<PlaceId, Home>,
    /// The timeouts of those who wait for messages, by the clock below.
    alarms: Vec<(Timestamp, Alarm)>,
    clock: Timestamp,
    dooms: Dooms,
    /// Those that a later census must hear of.
    batches: Vec<Name>,
    /// The successor may have been added after these were cancelled or forgotten.
    closed: ClosedBatches,
}

impl Lifecycle {
    pub fn is_sealed(self) -> bool {
        matches!(self, Lifecycle::Sealed { .. } | Lifecycle::Bequeathed)
    }
}

impl Estate {
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.homes.values().flat_map(Home::programs)
    }

    /// A guess, and large enough that it is announced before it is sent.
    pub fn size_bytes(&self) -> usize {
        1 << 20
    }
}

impl State {
    /// Whether it still decides offers from this source. What a sealed place has sent to itself
    /// must be let in, or its outbox would never drain.
    pub(crate) fn listens_to(&self, source: PlaceId) -> bool {
        !self.census.is_lost(source) && (!self.lifecycle.is_sealed() || source == self.id)
    }

    /// About what its estate would come to.
    pub(crate) fn estate_bytes(&self) -> u64 {
        self.homes.values().map(Home::size_bytes).sum()
    }

    pub(crate) fn is_ready_to_bequeath(&self) -> bool {
        matches!(self.lifecycle, Lifecycle::Sealed { .. }) && self.outbox.len() == 0
    }

    pub(super) fn bequeath(&mut self, events: &mut Vec<Event>) {
        let Lifecycle::Sealed { successor } = self.lifecycle else { return };
        self.lifecycle = Lifecycle::Bequeathed;
        let estate = Estate {
            homes: std::mem::take(&mut self.homes),
            closed: self.closed_batches(),
            alarms: std::mem::take(&mut self.alarms).into_iter().collect(),
            clock: self.clock,
            dooms: std::mem::take(&mut self.dooms),
            batches: self.census.batches(),
        };
        self.outbox.push(successor, Item::letter(Letter::Estate(Box::new(estate))), events);
    }

    pub(super) fn inherit(&mut self, mut estate: Estate, events: &mut Vec<Event>) {
        // The two places' clocks may differ by anything, so what carries over is the time left.
        let now = self.clock;
        let translate =
            |due: Timestamp| Timestamp(now.0.saturating_add(due.0.saturating_sub(estate.clock.0)));
        let is_running_here = |batch: &&Name| self.running_in(batch) > 0;
        for home in estate.homes.values_mut() {
            home.for_each_running(|_, launch| launch.translate_timeouts(translate));
            home.forgotten.extend(estate.closed.forgotten.iter().filter(is_running_here).cloned());
        }
        self.homes.extend(estate.homes);
        self.alarms.extend(estate.alarms.into_iter().map(|(due, alarm)| (translate(due), alarm)));
        self.dooms.absorb(estate.dooms);
        estate.batches.iter().for_each(|batch| self.census.note_batch(batch));
        self.close_batches(estate.closed, events);
    }
}
