//! A node that has fallen behind takes in only a bounded part of what awaits it, and goes on with all else meanwhile.

use futures_util::future::{join, join_all};
use waypoint_node::Response;

use super::*;

/// Far fewer than are usually a backlog.
const COMMANDS: usize = 4000;

fn with_backlogs_from(waiting_inputs_max: usize) -> Scenario {
    let mut scenario = Scenario { holds_work: true, ..cluster(3, 12) };
    scenario.settings.waiting_inputs_max = waiting_inputs_max;
    scenario
}

/// The node's peers take commands for its places while it is paused.
async fn fall_behind(sim: &Sim, node: NodeId) -> Checked {
    let led = Vec::from_iter(status(sim, node).led.iter().map(|it| it.place));
    let places = led.iter().filter(|place| sim.places().contains(place)).cycle().take(COMMANDS);
    let peer = NodeId((node.0 + 1) % 3);
    let commands = places.map(|&place| {
        sim.ask(peer, Request::Command { place, command: Command::OpenSession }, 30 * SECOND)
    });
    sim.world().pause(node, SECOND / 10);
    let watch = async {
        let deadline = sim.now() + SECOND;
        while !sim.world().host(node).holds_work() {
            require!(sim.now() < deadline, "{node} has taken in its whole backlog at once");
            sim.sleep(Duration::from_micros(10)).await;
        }
        let answer = sim.ask(node, Request::Status, SECOND / 100).await;
        require!(answer.is_some(), "{node} does not say how it is");
        Ok(())
    };
    let (replies, watched) = join(join_all(commands), watch).await;
    let answered = replies.iter().filter(|it| matches!(it, Some(Response::Reply(_)))).count();
    require!(answered == COMMANDS, "only {answered} commands were answered");
    watched
}

#[test]
fn a_backlog_is_worked_off_in_parts() {
    run(|| with_backlogs_from(100), async |sim| fall_behind(sim, N0).await);
}

/// For each new map and each report to the coordinator, the node's own thread handles all the inputs that wait.
#[test]
fn few_inputs_wait_while_the_cluster_changes() {
    run(
        || with_backlogs_from(1 << 15),
        async |sim| {
            add_node(sim).await?;
            sim.sleep(SECOND).await;
            fall_behind(sim, N0).await
        },
    );
}
