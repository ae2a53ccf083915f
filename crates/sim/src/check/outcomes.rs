//! Checks that no outcome is left with a single copy, whatever places have retired or been lost.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_place::{Name, PlaceId, State};

use crate::sim::Sim;

/// Whether a second place has each outcome, as far as the first replica of each place shows.
pub fn have_two_copies(sim: &Sim) -> bool {
    let (map, mut holders) = (sim.map(), BTreeMap::<_, BTreeSet<PlaceId>>::new());
    let places: Vec<PlaceId> = map.directory().living().collect();
    for &place in &places {
        let mut world = sim.world();
        let node = world.host(map.replicas(place)[0]).node();
        let Some(held) = node.and_then(|it| it.with_replica(place, |_, state| launches(state)))
        else {
            return false;
        };
        held.into_iter().for_each(|launch| _ = holders.entry(launch).or_default().insert(place));
    }
    let directory = map.directory();
    let is_alone = |place: &PlaceId| directory.open_after(*place).next().is_none();
    holders.values().all(|places| places.len() > 1 || places.iter().all(is_alone))
}

/// The batch and the id of each outcome that a place holds.
fn launches(state: &State) -> Vec<(Name, Name)> {
    let all = state.outcomes().chain(state.witnessed_outcomes());
    all.map(|(_, batch, outcome)| (batch, outcome.id.clone())).collect()
}
