//! A group may wait for a dead node only if a second fault came before it could exclude that node (K2), or if
//! that node was its ally in an earlier exclusion (K2c).

use std::collections::BTreeMap;
use std::time::Duration;

use waypoint_node::{Lane, NodeId};
use waypoint_place::PlaceId;

use super::{Checked, require};
use crate::sim::Sim;
use crate::world::Weather;

const POLL_EVERY: Duration = Duration::from_millis(20);
/// For the messages and syncs of an exclusion, once it is due.
const AGREED_WITHIN: Duration = Duration::from_secs(2);
/// A slow control lane delays each of these: two round trips.
const MESSAGES: u32 = 4;
/// A replica vouches only once it has its ally's entries, and their programs. Any slow lane may delay each of these: a
/// round trip for the entries, one for a manifest and one for its modules.
const MESSAGES_TO_CATCH_UP: u32 = 6;

/// Fails if a group that no second fault disturbs does not exclude the dead node in time. Otherwise it never returns.
pub async fn watch(sim: &Sim, dead: NodeId) -> Checked {
    let mut free_since = BTreeMap::new();
    let (mut delay_max, mut other_delay_max) = (Duration::ZERO, Duration::ZERO);
    loop {
        for weather in &sim.world().network.weather {
            if let Weather::SlowLane { lane, delay_max_ms } = *weather {
                let max = if lane == Lane::Control { &mut delay_max } else { &mut other_delay_max };
                *max = Duration::from_millis(delay_max_ms).max(*max);
            }
        }
        let patience = sim.scenario.settings.exclude_after + AGREED_WITHIN + MESSAGES * delay_max;
        let map = sim.map();
        let free = map.groups_at(dead).filter(|group| is_free_to_exclude(sim, *group, dead));
        let since = |group| (group, free_since.get(&group).copied().unwrap_or(sim.now()));
        free_since = free.map(since).collect::<BTreeMap<PlaceId, Duration>>();
        for (group, since) in &free_since {
            let catching_up = match is_one_catching_up(sim, *group, dead) {
                true => MESSAGES_TO_CATCH_UP * other_delay_max,
                false => Duration::ZERO,
            };
            let is_due = sim.now() > *since + patience + catching_up;
            require!(!is_due, "{group:?} has not excluded {dead}, and could since {since:?}");
        }
        sim.sleep(POLL_EVERY).await;
    }
}

/// Whether both survivors have stored the pact, and one of them vouches already.
fn is_one_catching_up(sim: &Sim, group: PlaceId, dead: NodeId) -> bool {
    let vouches = |node: NodeId| {
        let mut world = sim.world();
        let promises = &world.host(node).disk.durable.groups.get(&group.into())?.exclusion;
        promises.pacts.iter().any(|pact| pact.excluded == dead).then_some(promises.vouches)
    };
    let map = sim.map();
    let all: Option<Vec<bool>> = map.members(group).filter(|it| *it != dead).map(vouches).collect();
    all.is_some_and(|all| all.contains(&true))
}

fn is_free_to_exclude(sim: &Sim, group: PlaceId, dead: NodeId) -> bool {
    let map = sim.map();
    let others = Vec::from_iter(map.members(group).filter(|node| *node != dead));
    let is_undisturbed = |node: &NodeId| {
        let status = sim.world().host(*node).status();
        status.is_some_and(|it| {
            !(sim.world().is_paused(*node) || it.is_disk_hung || it.is_disk_full)
                && it.map_version == map.version
                && !it.unsettled.contains(&group)
                && it.unreachable.contains(&dead)
                && others.iter().all(|other| !it.unreachable.contains(other))
        })
    };
    others.len() == 2
        && map.founding.is_born(group)
        && !sim.world().network.cut_off_places.contains(&group)
        && map.configuration(group).arrival.is_none()
        && !map.directory().is_regional_registry(group)
        && !sim.is_excluded(group, dead)
        && others.iter().all(is_undisturbed)
}

/// The known issue through which this very group waits for the dead node.
pub fn cause_of_wait(sim: &Sim, group: PlaceId, dead: NodeId) -> Result<&'static str, String> {
    let others = Vec::from_iter(sim.map().members(group).filter(|node| *node != dead));
    let is_bound = |node: &NodeId| {
        let mut world = sim.world();
        let stored = world.host(*node).disk.durable.groups.get(&group.into());
        stored.is_some_and(|it| it.exclusion.pacts.iter().any(|pact| pact.ally == dead))
    };
    let is_recovering = |node: &NodeId| {
        let status = sim.world().host(*node).status();
        status.is_some_and(|it| it.recovering > 0 && it.unsettled.contains(&group))
    };
    if others.iter().any(is_bound) {
        return Ok("K2c: a removal had to be forced, because an exclusion could not end");
    }
    require!(others.iter().any(is_recovering), "{group:?} waits for {dead} for no known reason");
    Ok("K2: a removal had to be forced, because a replica could not recover")
}
