//! Keeps the end of a launcher through the loss of all its batch's keepers.
//!
//! Every home learns that a launcher has begun, so without its end the batch would seem unfinished. The keepers are chosen
//! by number, and may all be on the same nodes, as a panel's registries are. The end then goes to places on other nodes too.

use std::hash::{DefaultHasher, Hash, Hasher};

use waypoint_node::ClusterMap;
use waypoint_place::launchers::{LauncherCommand, LauncherState};
use waypoint_place::schedules::PLAN_LAUNCHER;
use waypoint_place::{Command, Name, PlaceId};

use super::gateway::Call;

/// One of them may be offline.
const COPIES: usize = 2;

impl Call {
    /// The places besides the keepers that must get this command, if it reports an end.
    pub(super) fn places_for_end(&self, batch: &Name, command: &Command) -> Vec<PlaceId> {
        if !reports_an_end(command) {
            return Vec::new();
        }
        let directory = self.directory();
        let mut places =
            Vec::from_iter(directory.living().filter(|it| !directory.is_registry(*it)));
        let mut hasher = DefaultHasher::new();
        batch.hash(&mut hasher);
        let first = hasher.finish() as usize % places.len().max(1);
        places.rotate_left(first);
        apart_from(&self.gateway.node.map(), &directory.keepers_of(batch), places)
    }

    /// Whom to ask whether a launcher has ended that one keeper takes to be unfinished.
    pub(super) fn places_that_may_know_ends(&self, batch: &Name) -> Vec<PlaceId> {
        let directory = self.directory();
        match directory.has_lost_keepers_of(batch) {
            true => directory.living().collect(),
            false => directory.keepers_of(batch),
        }
    }
}

/// Any other launcher that has failed is unfinished with or without its report. A plan would seem to run for ever.
fn reports_an_end(command: &Command) -> bool {
    let Command::Launchers(command) = command else { return false };
    let LauncherCommand::Report { launcher, .. } = &**command else { return false };
    launcher.state == LauncherState::Finished
        || (launcher.state == LauncherState::Failed && launcher.tag.id == PLAN_LAUNCHER)
}

/// If two nodes can take all the keepers with them, the first of the places that would outlast those.
fn apart_from(map: &ClusterMap, keepers: &[PlaceId], mut places: Vec<PlaceId>) -> Vec<PlaceId> {
    let has_all = |node: &_| keepers.iter().all(|keeper| map.replicas(*keeper).contains(node));
    let common = Vec::from_iter(map.node_ids().filter(has_all));
    if common.len() < 2 {
        return Vec::new();
    }
    let shared = |place| map.replicas(place).iter().filter(|it| common.contains(it)).count();
    places.retain(|place| shared(*place) < common.len());
    places.sort_by_cached_key(|place| shared(*place));
    places.truncate(COPIES);
    places
}
