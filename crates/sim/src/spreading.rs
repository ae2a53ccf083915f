//! Tests of how replicas follow the load.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use waypoint_node::{ClusterMap, Settings};
use waypoint_place::PlaceId;

use crate::check::require;
use crate::crowd::Wanderer;
use crate::scenario::{ROOMY, Scenario, node_entry};
use crate::sim::Sim;

const SECOND: Duration = Duration::from_secs(1);
const NODES: u32 = 9;
/// The first three places, which all begin with a replica on the third node.
const BUSY_PLACES: u32 = 3;

/// The most busy places that one of their preferred leaders holds in the end. The map must be still for the second half of the run.
fn most_shared(settings: Settings) -> usize {
    let map = Arc::new(ClusterMap::new((0..NODES).map(node_entry).collect(), 2 * NODES, ROOMY));
    let sim = &Sim::unobserved(Scenario { map, settings, ..Scenario::calm(NODES) });
    let told = sim.drive(async {
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
        let directory = sim.map().directory();
        let wanderer = Wanderer { depots: BUSY_PLACES, hops: 700 };
        let agents = (0..12).map(|number| wanderer.wander(sim, &directory, number));
        let watch = async {
            sim.sleep(30 * SECOND).await;
            let settled = sim.map();
            sim.sleep(30 * SECOND).await;
            require!(sim.map() == settled && !settled.needs_arranging(), "replicas keep moving");
            Ok(())
        };
        try_join(try_join_all(agents), watch).await.map(drop)
    });
    assert_eq!(told, Ok(()));
    let map = sim.map();
    let held = |node| map.groups_at(node).filter(|it| *it < PlaceId(BUSY_PLACES)).count();
    (0..BUSY_PLACES).map(|place| held(map.replicas(PlaceId(place))[0])).max().unwrap()
}

#[test]
fn replicas_leave_busy_nodes_only_if_agents_queue_and_then_stay() {
    let settings = Settings { busy_load: 1, ..Settings::default() };
    assert_eq!(most_shared(settings.clone()), 3);
    assert_eq!(most_shared(Settings { busy_agents: 0, ..settings }), 1);
}
