//! Homes slow their launches while steps queue at a place on another node.

use super::*;
use crate::programs::{Source, release};

const VISITOR: &str = "\
from waypoint import travel
def main():
    travel('depot-0')
    for _ in range(200):
        bytes(32_000)
";

#[test]
fn most_launches_stay_at_their_home_while_another_node_is_slow_to_run_their_steps() {
    const LAUNCHES: u64 = 3000;
    let scenario = || {
        let mut scenario = cluster(3, 2);
        scenario.settings.agents_under_way_max = 200;
        scenario
    };
    run(scenario, async |sim| {
        let (home, code) = (PlaceId(1), release(Source { name: "visitor", text: VISITOR }, 0));
        launch_as(sim, "batch", "first", home, &code, "[]").await;
        sim.world().host(N0).job_slowness = SECOND;
        let ids = Vec::from_iter((0..LAUNCHES).map(|id| id.to_string()));
        for wave in ids.chunks(500) {
            let launches = wave.iter().map(|id| launch_as(sim, "batch", id, home, &code, "[]"));
            futures_util::future::join_all(launches).await;
            sim.sleep(SECOND / 2).await;
        }
        let mut most = 0;
        for _ in 0..50 {
            let led = status(sim, N0).led.into_iter().find(|it| it.place == PLACE);
            most = led.ok_or("the place has moved")?.summary.agents.max(most);
            sim.sleep(SECOND / 10).await;
        }
        require!((200..LAUNCHES / 2).contains(&most), "{most} agents were at the slow place");
        Ok(())
    });
}
