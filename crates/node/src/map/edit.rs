//! The changes that can be made to the map. Making one twice is the same as making it once.

use serde::{Deserialize, Serialize};
use waypoint_place::{PlaceId, Standing};

use super::{ClusterMap, Handover, PlaceEntry};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Changes nothing, and so is how to get the current map.
    Nothing,
    Access(super::AccessEdit),
    /// The steward does the rest, once the place is empty.
    Retire {
        place: PlaceId,
        drops_tables: bool,
    },
    /// The steward then holds a census.
    DeclareLost(PlaceId),

    // The steward's own.
    BeginHandover(PlaceId),
    AbandonHandover {
        attempt: u64,
    },
    FinishHandover {
        attempt: u64,
    },
    FinishCensus {
        round: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EditError {
    #[error(transparent)]
    Access(#[from] super::AccessError),
    #[error("the cluster has no such place")]
    UnknownPlace,
    #[error("it is the last open place, and there must be one to take over its launches")]
    LastPlace,
    #[error("the place has been retired, so there is nothing to lose")]
    AlreadyRetired,
}

impl ClusterMap {
    /// The next version, or `None` if the edit has nothing left to do.
    pub fn edited(&self, edit: &Edit) -> Result<Option<ClusterMap>, EditError> {
        let mut next = self.clone();
        let is_current =
            |attempt| self.handover.is_some_and(|handover| handover.attempt == attempt);
        match *edit {
            Edit::Access(ref edit) => next.access.edit(edit)?,
            Edit::Retire { place, drops_tables } => next.retire(place, drops_tables)?,
            Edit::DeclareLost(place) => next.declare_lost(place)?,
            Edit::BeginHandover(place) => next.begin_handover(place)?,
            Edit::AbandonHandover { attempt } if is_current(attempt) => next.handover = None,
            Edit::FinishHandover { attempt } if is_current(attempt) => next.finish_handover(),
            Edit::FinishCensus { round } => {
                drop(next.census.take_if(|census| census.round == round))
            }
            Edit::Nothing | Edit::AbandonHandover { .. } | Edit::FinishHandover { .. } => {}
        }
        Ok((next != *self).then(|| ClusterMap { version: self.version + 1, ..next }))
    }

    fn entry_mut(&mut self, place: PlaceId) -> Result<&mut PlaceEntry, EditError> {
        self.places.get_mut(place.0 as usize).ok_or(EditError::UnknownPlace)
    }

    /// The next open place, so that retirements spread their load.
    fn successor_for(&self, place: PlaceId) -> Result<PlaceId, EditError> {
        let count = self.places.len() as u32;
        let mut others = (1..count).map(|step| PlaceId((place.0 + step) % count));
        others
            .find(|other| self.standing(*other) == Some(Standing::Open))
            .ok_or(EditError::LastPlace)
    }

    fn retire(&mut self, place: PlaceId, drops_tables: bool) -> Result<(), EditError> {
        if self.entry_mut(place)?.listing.standing == Standing::Open {
            self.successor_for(place)?;
        }
        let entry = self.entry_mut(place)?;
        if matches!(entry.listing.standing, Standing::Open | Standing::Retiring) {
            entry.listing.standing = Standing::Retiring;
            entry.drops_tables |= drops_tables;
        }
        Ok(())
    }

    /// One at a time, so that no estate is sent to a place that is sealed, and none during a census.
    fn begin_handover(&mut self, place: PlaceId) -> Result<(), EditError> {
        if self.handover.is_none()
            && self.census.is_none()
            && self.standing(place) == Some(Standing::Retiring)
        {
            let successor = self.successor_for(place)?;
            self.handover = Some(Handover { attempt: self.version, place, successor });
        }
        Ok(())
    }

    fn finish_handover(&mut self) {
        if let Some(Handover { place, successor, .. }) = self.handover.take() {
            self.replace(place, |standing| match standing {
                Standing::Lost { .. } => Standing::Lost { successor },
                _ => Standing::Retired { successor },
            });
        }
    }

    fn declare_lost(&mut self, place: PlaceId) -> Result<(), EditError> {
        match self.entry_mut(place)?.listing.standing {
            Standing::Lost { .. } => return Ok(()),
            Standing::Retired { .. } => return Err(EditError::AlreadyRetired),
            Standing::Open | Standing::Retiring => {}
        }
        let successor = self.successor_for(place)?;
        let lost = self.replace(place, |_| Standing::Lost { successor });
        let census = self.census.get_or_insert_default();
        census.round = self.version;
        census.lost.extend(lost);
        // A place that was handing over to this one may have sent its estate already.
        match self
            .handover
            .take_if(|handover| [handover.place, handover.successor].contains(&place))
        {
            Some(handover) => self.declare_lost(handover.place),
            None => Ok(()),
        }
    }

    /// Ends a place, and gives a new standing to it and to all that it answered for, which it
    /// returns. That is why successors never form a chain.
    fn replace(
        &mut self,
        place: PlaceId,
        new_standing: impl Fn(Standing) -> Standing,
    ) -> Vec<PlaceId> {
        let directory = self.directory();
        let affected: Vec<PlaceId> =
            self.place_ids().filter(|each| directory.resolve(*each) == place).collect();
        for each in &affected {
            let entry = &mut self.places[each.0 as usize];
            entry.listing.standing = new_standing(entry.listing.standing);
            entry.replicas.clear();
        }
        affected
    }
}
