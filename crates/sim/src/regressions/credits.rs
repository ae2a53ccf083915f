//! Launches that need more than their nodes' memory, with and without an outage.

use futures_util::future::join;

use super::*;
use crate::programs::{Source, release};

fn small_nodes(nodes: u32, places: u32) -> Scenario {
    let mut scenario = cluster(nodes, places);
    scenario.settings.memory_bytes = Some(120 << 20);
    scenario
}

#[test]
fn parcels_that_would_fill_the_nodes_wait_for_a_place_that_is_down() {
    parcels_wait_for(PlaceId(3), r#"["depot-3"]"#, 0);
}

#[test]
fn parcels_wait_for_a_place_that_is_down_but_for_a_node_of_their_home() {
    parcels_wait_for(PlaceId(2), r#"["depot-2"]"#, 1);
}

fn parcels_wait_for(place: PlaceId, arguments: &'static str, shared_nodes: usize) {
    let text = "
from waypoint import receive, send, sleep, spawn, travel
def take(far):
    travel(far)
    return sum(len(receive()) for _ in range(50))
def deliver(far, parcel):
    travel(far)
    return len(parcel)
def main(far):
    children = [spawn(take, far)]
    sleep(2)
    for _ in range(50):
        send(children[0], bytes(300_000))
        children.append(spawn(deliver, far, bytes(300_000)))
        sleep(0.2)
    return sum(child.join() for child in children)
";
    let script = async |sim: &Sim| {
        let (map, code) = (sim.map(), release(Source { name: "parcels", text }, 0));
        let far = map.replicas(place).iter().filter(|it| !map.replicas(PLACE).contains(it));
        let far: Vec<NodeId> = far.copied().collect();
        require!(far.len() == 3 - shared_nodes, "the place's own nodes are {far:?}");
        launch_agent(sim, PLACE, &code, arguments).await;
        let outage = async {
            sim.sleep(SECOND).await;
            far.iter().for_each(|node| isolate(sim, &[*node]));
            sim.sleep(60 * SECOND).await;
            heal(sim);
        };
        let (outcome, ()) = join(run_agent(sim, PLACE, &code, arguments), outage).await;
        require!(outcome.result == Ok("30000000".to_owned()), "{:?}", outcome.result);
        Ok(())
    };
    run(|| small_nodes(6, 4), script);
}

#[test]
fn launches_that_together_fill_the_nodes_and_all_need_more_do_not_all_wait_for_ever() {
    let text = "
from waypoint import sleep
def main():
    cargo = []
    while True:
        sleep(1)
        cargo.append(bytes(500_000))
";
    let script = async |sim: &Sim| {
        let (mut client, code) = (Client::new(sim), release(Source { name: "greedy", text }, 0));
        let launches = || (0..6).map(|number| (format!("batch-{number}"), PlaceId(number % 3)));
        for (batch, home) in launches() {
            launch_in(sim, &batch, home, &code, "[]").await;
        }
        // Each now goes on until it would not fit alone, which takes 40 steps, the later ones in turn.
        // The last ends after more than 200 s.
        sim.sleep(300 * SECOND).await;
        let mut kinds = Vec::new();
        for (batch, home) in launches() {
            let results = Command::Results { batch: batch.into(), from: 0, wait: false };
            if let Reply::Results(results) = client.command(home, results).await {
                let reports = results.outcomes.iter().filter_map(|it| it.result.as_ref().err());
                kinds.extend(reports.map(|it| it.failure.kind.clone()));
            }
        }
        require!(kinds == ["BudgetExceeded"; 6], "the launches have ended with {kinds:?}");
        Ok(())
    };
    run_within(400 * SECOND, || small_nodes(3, 3), script);
}
