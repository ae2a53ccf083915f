//! Leadership leaves a slow node although nothing queues there, and returns once it is well.

use std::time::Duration;

use waypoint_node::NodeId;
use waypoint_place::PlaceId;

use super::{SECOND, cluster, leads, run, write};
use crate::check::require;
use crate::sim::Sim;

const SLOW: NodeId = NodeId(0);

async fn write_everywhere_for(sim: &Sim, length: Duration) {
    let end = sim.now() + length;
    for place in sim.places().into_iter().cycle().take_while(|_| sim.now() < end) {
        write(sim, place).await;
        sim.sleep(SECOND / 20).await;
    }
}

#[test]
fn a_node_on_a_slow_link_gives_up_its_only_place_until_the_link_is_mended() {
    run(
        || cluster(3, 3),
        async |sim| {
            sim.sleep(5 * SECOND).await;
            let links = sim.nodes().into_iter().map(|to| ((SLOW, to), SECOND / 8));
            sim.world().network.distances.extend(links);
            write_everywhere_for(sim, 15 * SECOND).await;
            for _ in 0..30 {
                require!(!leads(sim, SLOW, PlaceId(0)), "the slow node leads");
                write_everywhere_for(sim, SECOND).await;
            }
            sim.world().network.distances.clear();
            write_everywhere_for(sim, 30 * SECOND).await;
            require!(leads(sim, SLOW, PlaceId(0)), "the place has not returned");
            Ok(())
        },
    );
}
