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

const SLEEPER: &str = "\
from waypoint import sleep
def main():
    sleep(100)
";

const LAUNCHES: u64 = 3000;

#[test]
fn most_launches_stay_at_their_home_while_another_node_is_slow_to_run_their_steps() {
    launch_towards_a_slow_place(500, SECOND / 2, LAUNCHES / 2);
}

/// This is K18, which is among the known issues.
#[test]
#[should_panic(expected = "agents were at the slow place")]
fn most_of_one_burst_of_launches_stays_at_its_home_too() {
    launch_towards_a_slow_place(LAUNCHES as usize, Duration::ZERO, LAUNCHES / 3);
}

fn launch_towards_a_slow_place(per_wave: usize, pause: Duration, too_many: u64) {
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
        for wave in ids.chunks(per_wave) {
            let launches = wave.iter().map(|id| launch_as(sim, "batch", id, home, &code, "[]"));
            sim.at_most(5 * SECOND, futures_util::future::join_all(launches))
                .await
                .ok_or("the launches were not acknowledged")?;
            sim.sleep(pause).await;
        }
        let mut most = 0;
        for _ in 0..50 {
            let led = status(sim, N0).led.into_iter().find(|it| it.place == PLACE);
            most = led.ok_or("the place has moved")?.summary.agents.max(most);
            sim.sleep(SECOND / 10).await;
        }
        require!((200..too_many).contains(&most), "{most} agents were at the slow place");
        Ok(())
    });
}

#[test]
fn a_batch_that_never_goes_to_a_slow_place_starts_at_once_beside_one_that_queues_there() {
    let scenario = || {
        let mut scenario = cluster(3, 6);
        scenario.settings.agents_under_way_max = 200;
        scenario
    };
    run(scenario, async |sim| {
        let visitor = release(Source { name: "visitor", text: VISITOR }, 0);
        let sleeper = release(Source { name: "sleeper", text: SLEEPER }, 0);
        launch_as(sim, "batch", "first", PlaceId(1), &visitor, "[]").await;
        launch_as(sim, "other", "first", PlaceId(1), &sleeper, "[]").await;
        sim.world().host(N0).job_slowness = SECOND;
        for wave in 0..4 {
            let ids = Vec::from_iter((0..500).map(|id| format!("{wave}-{id}")));
            let launches =
                ids.iter().map(|id| launch_as(sim, "batch", id, PlaceId(1), &visitor, "[]"));
            futures_util::future::join_all(launches).await;
            sim.sleep(SECOND / 2).await;
        }
        // The first is the queueing batch's home, and the second is led by the slow place's node.
        for (node, home) in [(N1, PlaceId(1)), (N0, PlaceId(3))] {
            let ids = Vec::from_iter((0..100).map(|id| format!("{}-{id}", home.0)));
            let launches = ids.iter().map(|id| launch_as(sim, "other", id, home, &sleeper, "[]"));
            futures_util::future::join_all(launches).await;
            sim.sleep(SECOND / 2).await;
            let led = status(sim, node).led.into_iter().find(|it| it.place == home);
            let agents = led.ok_or("the home has moved")?.summary.agents;
            require!(agents >= 100, "only {agents} agents have started at {home:?}");
        }
        let led = status(sim, N0).led.into_iter().find(|it| it.place == PLACE);
        let queued = led.ok_or("the place has moved")?.summary.agents;
        require!((256..1500).contains(&queued), "{queued} agents were at the slow place");
        Ok(())
    });
}
