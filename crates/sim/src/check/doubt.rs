//! Checks that every hop in doubt resolves soon after the *healing*, the moment when all faults
//! end.
//!
//! A place without a leader may have hops in its log that no replica has applied yet. So such a
//! place counts as in doubt until it has a leader, and the hops that it then holds are timed from
//! the healing.

use std::collections::BTreeSet;
use std::time::Duration;

use waypoint_node::Settings;
use waypoint_place::{PlaceId, Sequence};

use super::{Checked, require};
use crate::scenario::default_settings_with_relays;
use crate::sim::Sim;

const RESOLVED_WITHIN: Duration = Duration::from_secs(10);
const POLL_EVERY: Duration = Duration::from_millis(20);
/// The labels of a histogram's buckets, each with its upper bound in milliseconds.
const BUCKETS: [(u128, &str); 7] = [
    (500, "healed: last doubt resolved in  0 to 0.5 s"),
    (1000, "healed: last doubt resolved in  0.5 to 1 s"),
    (2000, "healed: last doubt resolved in  1 to 2 s"),
    (3000, "healed: last doubt resolved in  2 to 3 s"),
    (5000, "healed: last doubt resolved in  3 to 5 s"),
    (7000, "healed: last doubt resolved in  5 to 7 s"),
    (u128::MAX, "healed: last doubt resolved in  7 to 10 s"),
];

type Hops = BTreeSet<(PlaceId, Sequence)>;

/// Call this at the healing. The time limit is promised only for the default settings.
pub async fn watch(sim: &Sim) -> Checked {
    if ![Settings::default(), default_settings_with_relays()].contains(&sim.scenario.settings) {
        return Ok(());
    }
    let (healed_at, mut has_seen_doubt) = (sim.now(), false);
    let mut left: Vec<(PlaceId, Option<Hops>)> =
        sim.places().into_iter().map(|place| (place, None)).collect();
    while !left.is_empty() {
        let waited = sim.now() - healed_at;
        require!(waited <= RESOLVED_WITHIN, "in doubt or unled {waited:?} after healing: {left:?}");
        left.retain_mut(|(place, old)| {
            let Some(hops) = hops_in_doubt(sim, *place) else { return true };
            let old = old.get_or_insert_with(|| hops.clone());
            old.retain(|hop| hops.contains(hop));
            has_seen_doubt |= !old.is_empty();
            !old.is_empty()
        });
        sim.sleep(POLL_EVERY).await;
    }
    if has_seen_doubt {
        let waited = sim.now() - healed_at - POLL_EVERY;
        sim.tell(format_args!("the last hop in doubt resolved {waited:?} after the healing"));
        let bucket = BUCKETS.iter().find(|(bound_ms, _)| waited.as_millis() < *bound_ms);
        sim.reach(bucket.expect("the last has no bound").1);
    }
    Ok(())
}

/// `None` unless the place has a leader in the highest term that any of its disks has seen.
fn hops_in_doubt(sim: &Sim, place: PlaceId) -> Option<Hops> {
    let world = sim.world();
    let stored = world.hosts.iter().filter_map(|host| host.disk.durable.groups.get(&place.into()));
    let term = stored.map(|group| group.term).max()?;
    let mut nodes = world.hosts.iter().filter_map(|host| host.node());
    let leader = nodes
        .find(|node| node.status().led.iter().any(|led| led.place == place && led.term >= term))?;
    leader.with_replica(place, |_, state| state.hops_in_doubt().collect())
}
