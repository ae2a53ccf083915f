//! Nodes that are short of CPU stretch their timeouts. A hop must still end within ten seconds of a healing.

use std::pin::pin;

use futures_util::future::select;

use super::*;
use crate::programs::{Source, release};

const LATE_HOPPER: &str = "\
from waypoint import sleep, travel
def main():
    sleep(5)
    travel('depot-0')
    sleep(1000)
";
/// Its replicas are at n3, n4 and n5, and so share no node with [`PLACE`].
const SOURCE: PlaceId = PlaceId(3);

/// Makes the nodes' ticks late enough for the greatest slowdown.
async fn starve(sim: &Sim, nodes: &[NodeId]) -> Checked {
    loop {
        nodes.iter().for_each(|node| sim.world().pause(*node, Duration::from_millis(150)));
        sim.sleep(Duration::from_millis(157)).await;
    }
}

/// An agent leaves a starved node while its destination is out of reach.
fn hop_across(fault: impl Fn(&Sim) -> Checked, healing: impl Fn(&Sim) -> Checked) {
    for seconds in [10, 20, 35, 45, 70] {
        let script = async |sim: &Sim| {
            let in_doubt = || {
                let led = sim.nodes().into_iter().filter_map(|it| sim.world().host(it).status());
                let led = led.flat_map(|it| it.led).find(|it| it.place == SOURCE);
                led.map(|it| it.summary.in_doubt)
            };
            let code = release(Source { name: "hopper", text: LATE_HOPPER }, 0);
            launch_agent(sim, SOURCE, &code, "[]").await;
            sim.sleep(2 * SECOND).await;
            fault(sim)?;
            sim.sleep(seconds * SECOND).await;
            require!(in_doubt() == Some(1), "no hop is in doubt");
            healing(sim)?;
            let healed_at = sim.now();
            wait_until(sim, "the hop has ended", || in_doubt() == Some(0)).await?;
            let took = sim.now() - healed_at;
            require!(took < 10 * SECOND, "the hop took {took:?} after a fault of {seconds} s");
            Ok(())
        };
        let scenario = || Scenario { settings: Default::default(), ..cluster(6, 6) };
        for starved in [vec![N3], (0..6).map(NodeId).collect()] {
            run(scenario, async |sim| {
                select(pin!(script(sim)), pin!(starve(sim, &starved))).await.factor_first().0
            });
        }
    }
}

#[test]
fn a_hop_from_a_starved_node_ends_soon_after_its_destination_restarts() {
    hop_across(
        |sim| [N0, N1, N2].into_iter().try_for_each(|it| sim.world().stop(it, Stop::Killed)),
        |sim| [N0, N1, N2].into_iter().try_for_each(|it| sim.world().start(it)),
    );
}

/// The destination keeps its leader and its term, so no news of either prompts a retry.
#[test]
fn a_hop_from_a_starved_node_ends_soon_after_a_silent_partition() {
    let part = |sim: &Sim| {
        isolate(sim, &[N0, N1, N2]);
        Ok(())
    };
    hop_across(part, |sim| {
        heal(sim);
        Ok(())
    });
}
