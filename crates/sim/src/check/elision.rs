//! Checks payload elision, in which a node leaves out the images of agents that have already left.
//! A state that lacks the image of one of its residents is called *hollow*.
//!
//! Each checkpoint is checked when it is written. Few are ever read again, so one that lacks a
//! needed image would otherwise go unnoticed unless its node crashed at the right moment.
//!
//! The rest of the module only counts events, to show that runs reach hollow states and continue
//! from them.

use std::collections::BTreeMap;

use waypoint_node::{Entry, GroupId, METADATA_GROUP, Node, NodeId, Write};
use waypoint_place::{Malformed, PlaceId, State, VersionedState};

use super::Checked;
use super::replicas::Replicas;
use crate::world::Log;

#[derive(Default)]
pub struct Elision {
    /// The checkpoints written in this turn. They are checked at its end, once the later states
    /// that justify their elisions have been seen.
    checkpoints: Vec<(PlaceId, u64, Result<VersionedState, Malformed>)>,
    /// The size of each entry's first copy, by group, term and index. A smaller copy has been
    /// elided.
    entry_bytes: BTreeMap<(GroupId, u64, u64), usize>,
    /// The term in which a replica last voted for itself, if it was hollow then.
    hollow_candidates: BTreeMap<(NodeId, PlaceId), u64>,
}

fn is_hollow(state: &State) -> bool {
    state.lacks_payload_for(state)
}

fn has_hollow_replica(node: &Node, place: PlaceId) -> bool {
    node.with_replica(place, |_, state| is_hollow(state)) == Some(true)
}

/// A node that has just started has applied nothing after its checkpoints.
pub fn note_start(node: &Node, log: &mut Log) {
    let hollow = node.map().place_ids().filter(|place| has_hollow_replica(node, *place));
    log.count("payload elision: restart from a hollow checkpoint", hollow.count() as u64);
}

impl Elision {
    pub fn note_write(&mut self, id: NodeId, node: &Node, write: &Write, log: &mut Log) {
        match write {
            Write::Entries { group, entries } => {
                let elided = entries.iter().filter(|entry| self.is_elided(*group, entry));
                log.count("payload elision: elided entry stored", elided.count() as u64);
            }
            Write::HardState { group, term, vote, .. } => {
                let place = PlaceId(group.0);
                self.hollow_candidates.remove(&(id, place));
                if *vote == Some(id) && has_hollow_replica(node, place) {
                    self.hollow_candidates.insert((id, place), *term);
                }
            }
            _ => {}
        }
    }

    pub fn note_checkpoint(
        &mut self,
        place: PlaceId,
        index: u64,
        state: Result<VersionedState, Malformed>,
    ) {
        // A metadata group has no agents, and when it is founded again its indexes start afresh.
        if place != METADATA_GROUP {
            self.checkpoints.push((place, index, state));
        }
    }

    fn is_elided(&mut self, group: GroupId, entry: &Entry) -> bool {
        let first = self.entry_bytes.entry((group, entry.term, entry.index));
        entry.data.len() < *first.or_insert(entry.data.len())
    }

    /// Checks the checkpoints of this turn. Call this at the end of a node's turn.
    pub fn check(&mut self, id: NodeId, replicas: &mut Replicas, log: &mut Log) -> Checked {
        for (place, index, state) in self.checkpoints.drain(..) {
            let failure = |error| format!("in a checkpoint of {place:?}: {error}");
            let state = state.map_err(|it| failure(it.to_string()))?.into_current();
            log.count("payload elision: hollow checkpoint written", u64::from(is_hollow(&state)));
            replicas.check_state(id, place, index, &state).map_err(failure)?;
        }
        Ok(())
    }

    pub fn note_leads(&mut self, id: NodeId, node: &Node, log: &mut Log) {
        if self.hollow_candidates.keys().all(|(candidate, _)| *candidate != id) {
            return;
        }
        for led in node.status().led {
            let was_hollow = self.hollow_candidates.remove(&(id, led.place)) == Some(led.term);
            log.count("payload elision: election won by a hollow replica", u64::from(was_hollow));
        }
    }
}
