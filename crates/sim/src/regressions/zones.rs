//! With three zones, the loss of any one stops nothing, whatever has happened to the nodes before.

use futures_util::future::try_join_all;
use waypoint_node::Response;

use super::*;

const ZONES: u32 = 3;
/// This is long before a replacement, so a place must go on with the two replicas that it has left.
const WRITE_LIMIT: Duration = Duration::from_secs(2);

fn entry(number: u32, zone: u32) -> waypoint_node::NodeEntry {
    waypoint_node::NodeEntry { zone: Some(zone.to_string()), ..node_entry(number) }
}

/// Neighbours in the ring share a zone, as in racks that were filled one after another.
fn racks() -> Scenario {
    let map = ClusterMap::new((0..9).map(|it| entry(it, it / 3)).collect(), 18, ROOMY);
    let calm = Scenario::calm(9);
    let settings = waypoint_node::Settings { replace_after: 10 * SECOND, ..calm.settings };
    Scenario { map: Arc::new(map), settings, ..calm }
}

async fn lose_each_zone(sim: &Sim, dead: &[NodeId]) -> Checked {
    for zone in 0..ZONES {
        let map = sim.map();
        let is_in_zone = |it: &NodeId| {
            map.nodes[it.0 as usize].zone == Some(zone.to_string()) && !dead.contains(it)
        };
        let nodes = Vec::from_iter(map.node_ids().filter(is_in_zone));
        nodes.iter().try_for_each(|node| sim.world().stop(*node, Stop::PowerLost))?;
        let write = async |(node, place): (NodeId, PlaceId)| {
            let write = Request::Command { place, command: Command::OpenSession };
            let answer = sim.ask(node, write, WRITE_LIMIT).await;
            let is_done = matches!(answer, Some(Response::Reply(Reply::Session(_))));
            require!(is_done, "{place:?} has stopped for {node} with zone {zone}: {answer:?}");
            Ok(())
        };
        let survivors = map.node_ids().filter(|it| !nodes.contains(it) && !dead.contains(it));
        let pairs = survivors.flat_map(|node| map.place_ids().map(move |place| (node, place)));
        try_join_all(pairs.map(write)).await?;
        edit(sim, Edit::AddTable(format!("after-{zone}").into())).await?;
        nodes.iter().try_for_each(|node| sim.world().start(*node))?;
        for node in nodes {
            wait_until_recovered(sim, node).await?;
        }
        sim.sleep(2 * SECOND).await;
    }
    Ok(())
}

async fn lose_each_zone_after_changes(sim: &Sim) -> Checked {
    let map = edit(sim, Edit::AddNode(entry(9, 1))).await?;
    sim.world().host(NodeId(9)).first_map = Some(map);
    sim.world().start(NodeId(9))?;
    wait_until_arranged(sim).await?;
    require!(sim.map().groups_at(NodeId(9)).count() >= 3, "the new node has no share");
    edit(sim, Edit::DrainNode(N0)).await?;
    wait_until_arranged(sim).await?;
    sim.world().stop(NodeId(6), Stop::PowerLost)?;
    wait_until(sim, "n6 is marked as down", || sim.map().down.contains(&NodeId(6))).await?;
    wait_until_arranged(sim).await?;
    lose_each_zone(sim, &[N0, NodeId(6)]).await
}

#[test]
fn every_place_serves_every_node_through_the_loss_of_a_zone() {
    run(racks, async |sim| lose_each_zone(sim, &[]).await);
}

#[test]
fn that_holds_after_an_addition_a_removal_and_a_replacement() {
    run(racks, async |sim| lose_each_zone_after_changes(sim).await);
}
