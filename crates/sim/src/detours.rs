//! What detours cost when they are of no use: once the network has healed, and when a place is gone.

use std::time::Duration;

use futures_util::future::join_all;
use waypoint_node::{Edit, NodeId, Request, Response};
use waypoint_place::{Command, PlaceId};

use crate::check::{Checked, require};
use crate::scenario::Scenario;
use crate::sim::Sim;
use crate::world::{Host, Stop};

const ASKER: NodeId = NodeId(0);
const FAR_PLACE: PlaceId = PlaceId(8);
const SECOND: Duration = Duration::from_secs(1);

fn run(script: impl AsyncFnOnce(&Sim) -> Checked) {
    run_on(16, script)
}

fn run_on(nodes: u32, script: impl AsyncFnOnce(&Sim) -> Checked) {
    let sim = &Sim::unobserved(Scenario::calm(nodes));
    let told = sim.drive(async {
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
        sim.sleep(5 * SECOND).await;
        script(sim).await
    });
    assert_eq!(told, Ok(()));
}

async fn is_answered_within(sim: &Sim, timeout: Duration) -> bool {
    let request = Request::Command { place: FAR_PLACE, command: Command::OpenSession };
    matches!(sim.ask(ASKER, request, timeout).await, Some(Response::Reply(_)))
}

fn count_relayed(sim: &Sim) -> u64 {
    sim.world().hosts.iter().filter_map(Host::status).map(|status| status.counters.relayed).sum()
}

fn count_items(sim: &Sim) -> u64 {
    sim.world().hosts.iter().map(|host| host.sent.items + host.sent.forwarded).sum()
}

#[test]
fn a_command_takes_a_detour_until_the_link_is_mended_and_then_all_falls_silent() {
    run(async |sim| {
        sim.world().network.cuts.push((NodeId(FAR_PLACE.0), ASKER));
        require!(is_answered_within(sim, 3 * SECOND).await, "no detour was found");
        require!(is_answered_within(sim, SECOND / 10).await, "the detour was not kept");
        sim.world().network.cuts.clear();
        for _ in 0..8 {
            sim.sleep(SECOND).await;
            require!(is_answered_within(sim, SECOND / 10).await, "a command was lost");
        }
        let relayed = count_relayed(sim);
        require!(is_answered_within(sim, SECOND / 10).await, "the usual way does not work");
        require!(count_relayed(sim) == relayed, "the detour was not left");
        sim.sleep(10 * SECOND).await;
        let items = count_items(sim);
        sim.sleep(10 * SECOND).await;
        require!(count_items(sim) == items, "the idle cluster talks");
        Ok(())
    });
}

#[test]
fn a_place_that_is_gone_costs_a_few_items_a_second_and_none_once_nobody_asks() {
    run(async |sim| {
        let replicas = sim.map().replicas(FAR_PLACE).to_vec();
        replicas.into_iter().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
        sim.sleep(10 * SECOND).await;
        let items = count_items(sim);
        require!(!is_answered_within(sim, 60 * SECOND).await, "the dead have answered");
        let per_second = (count_items(sim) - items) / 60;
        println!("{per_second} items a second");
        require!(per_second <= 30, "{per_second} items a second go in search of three nodes");
        sim.sleep(10 * SECOND).await;
        let items = count_items(sim);
        sim.sleep(10 * SECOND).await;
        require!(count_items(sim) == items, "the search goes on");
        Ok(())
    });
}

/// The bound for each place is that of the test above, so the cost grows no faster than the loss.
#[test]
fn a_third_of_six_hundred_nodes_gone_costs_no_more_for_each_place_than_one_place_does() {
    run_on(600, async |sim| {
        let gone = 200..400;
        gone.clone().try_for_each(|node| sim.world().stop(NodeId(node), Stop::PowerLost))?;
        sim.sleep(5 * SECOND).await;
        let items = count_items(sim);
        let request = |place| Request::Command { place, command: Command::OpenSession };
        let ask = |place| sim.ask(ASKER, request(PlaceId(place)), 20 * SECOND);
        join_all(gone.clone().map(ask)).await;
        let per_second = (count_items(sim) - items) / 20 / gone.len() as u64;
        println!("{per_second} items a second for each place");
        require!(per_second <= 30, "{per_second} items a second go in search of each place");
        sim.sleep(10 * SECOND).await;
        let items = count_items(sim);
        sim.sleep(5 * SECOND).await;
        require!(count_items(sim) == items, "the search goes on");
        Ok(())
    });
}

#[test]
fn a_node_that_can_reach_the_metadata_group_only_through_relays_can_edit_the_map() {
    const EDITOR: NodeId = NodeId(36);
    run_on(64, async |sim| {
        let cuts = sim.map().metadata_replicas.clone().into_iter();
        sim.world().network.cuts.extend(cuts.flat_map(|node| [(node, EDITOR), (EDITOR, node)]));
        let edit = Request::EditMap(Edit::AddTable("stock".into()));
        let response = sim.ask(EDITOR, edit, 3 * SECOND).await;
        require!(matches!(response, Some(Response::Map(_))), "the edit ended with {response:?}");
        Ok(())
    });
}

/// Every path through only one other node has a link that loses large packets.
#[test]
fn a_large_command_takes_a_detour_that_carries_large_packets() {
    run(async |sim| {
        let map = sim.map();
        for end in [ASKER, NodeId(FAR_PLACE.0)] {
            let far = map.node_ids().filter(|it| !map.neighbours_of(end).contains(it));
            sim.world().network.narrow.extend(far.flat_map(|it| [(end, it), (it, end)]));
        }
        let command = Command::CreateTable("x".repeat(5000).into());
        let response = sim.ask(ASKER, Request::Command { place: FAR_PLACE, command }, 10 * SECOND);
        require!(response.await.is_some(), "no detour was found");
        Ok(())
    });
}
