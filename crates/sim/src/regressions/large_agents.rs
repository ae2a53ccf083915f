//! A large agent that arrives over slow, distant links holds up no other commit.

use std::time::Duration;

use waypoint_node::{Lane, Request, Response};
use waypoint_place::{Command, PlaceId};

use super::{SECOND, cluster, launch_in, run, run_agent};
use crate::check::{Checked, require};
use crate::programs::{Source, release};
use crate::sim::Sim;
use crate::world::Stop;

const HEAVY: &str = "\
from waypoint import sleep, travel
def main():
    cargo = 'x' * 4_000_000
    sleep(20)
    travel('depot-1')
    sleep(1000)
    return len(cargo)
";

const GROWING: &str = "\
from waypoint import sleep
def main():
    sleep(20)
    cargo = 'x' * 4_000_000
    sleep(1000)
    return len(cargo)
";

const RETURNING: &str = "\
import random
from waypoint import sleep
def main():
    sleep(20)
    return random.randbytes(2_000_000).hex()
";

#[test]
fn a_place_commits_while_a_large_agent_crosses_to_its_followers() {
    require_quick_commits_beside("heavy", HEAVY, 3);
}

#[test]
fn a_place_commits_while_an_agent_that_has_grown_there_crosses_to_its_followers() {
    require_quick_commits_beside("growing", GROWING, 2);
}

/// This is W1, which is among the known issues.
#[test]
#[should_panic(expected = "was held up")]
fn a_place_commits_while_a_large_result_crosses_to_its_followers() {
    require_quick_commits_beside("returning", RETURNING, 5);
}

fn require_quick_commits_beside(name: &'static str, text: &'static str, copies: u64) {
    run(
        || cluster(3, 3),
        async |sim| {
            set_apart(sim).await?;
            let code = release(Source { name, text }, 0);
            launch_in(sim, "batch", PlaceId(0), &code, "[]").await;
            sim.sleep(19 * SECOND).await;
            // The agent takes over 3 s to cross a link.
            sim.world().network.bytes_per_second = 1_250_000;
            let sent = || sim.world().hosts.iter().map(|host| host.sent.bytes).sum::<u64>();
            let (before, end) = (sent(), sim.now() + 25 * SECOND);
            for place in sim.places().into_iter().cycle().take_while(|_| sim.now() < end) {
                let write = Request::Command { place, command: Command::OpenSession };
                let response = sim.ask(sim.map().replicas(place)[0], write, SECOND / 2).await;
                require!(matches!(response, Some(Response::Reply(_))), "{place:?} was held up");
                sim.sleep(SECOND / 10).await;
            }
            let megabytes = (sent() - before) / 1_000_000;
            require!(megabytes == 4 * copies, "{copies} copies of 4 MB took {megabytes} MB");
            Ok(())
        },
    );
}

const CARRYING: &str = "\
from waypoint import travel
def main(place):
    cargo = 'x' * 200_000
    travel(f'depot-{place}')
    return len(cargo)
";

/// Some of the destinations must fetch the program, and so see the offer twice.
#[test]
fn a_large_agent_waits_only_once_for_an_image_that_never_reaches_the_partner() {
    for place in [3, 5, 7] {
        run(
            || cluster(10, 10),
            async |sim| {
                set_apart(sim).await?;
                let replicas = sim.map().replicas(PlaceId(place)).to_vec();
                let cuts = replicas[1..].iter().map(|to| (replicas[0], *to, Lane::Bulk));
                sim.world().network.lasting_cuts.extend(cuts);
                let (code, began) =
                    (release(Source { name: "carrying", text: CARRYING }, 0), sim.now());
                let outcome = run_agent(sim, PlaceId(0), &code, format!("[{place}]").leak()).await;
                require!(outcome.result.as_deref() == Ok("200000"), "it gave {:?}", outcome.result);
                require!(sim.now() < began + 8 * SECOND, "it took {:?}", sim.now() - began);
                Ok(())
            },
        );
    }
}

async fn set_apart(sim: &Sim) -> Checked {
    for node in sim.nodes() {
        let links = sim.nodes().into_iter().map(|to| ((node, to), Duration::from_millis(10)));
        sim.world().network.distances.extend(links);
        sim.world().stop(node, Stop::Killed)?;
        sim.world().start(node)?;
    }
    sim.sleep(10 * SECOND).await;
    Ok(())
}
