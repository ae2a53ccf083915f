//! Tests of what must happen even in an otherwise idle cluster: a new map spreads, and a node that
//! is asked to stop transfers its leaderships.

use std::sync::Arc;
use std::time::Duration;

use waypoint_node::{ClusterMap, Edit, Node, NodeId, Request, Response};

use crate::check::require;
use crate::scenario::{ROOMY, Scenario, regional_entry};
use crate::sim::Sim;
use crate::world::Stop;

/// There are three nodes in each region, so most regions have no replica of the metadata group, and
/// share no group with any other region.
const NODES: u32 = 36;

fn cluster_of_regions() -> Sim {
    let nodes = (0..NODES).map(|number| regional_entry(number, number, number / 3));
    let map = Arc::new(ClusterMap::new(nodes.collect(), NODES, ROOMY));
    Sim::unobserved(Scenario { map, ..Scenario::calm(NODES) })
}

#[test]
fn a_new_map_reaches_a_region_whose_branch_of_the_tree_is_dead() {
    let (sim, branch) = (&cluster_of_regions(), NodeId(1));
    let told = sim.drive(async {
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
        sim.sleep(Duration::from_secs(5)).await;
        sim.world().stop(branch, Stop::PowerLost)?;
        let edit = Request::EditMap(Edit::AddTable("late".into()));
        let response = sim.ask(NodeId(0), edit, Duration::from_secs(5)).await;
        require!(matches!(response, Some(Response::Map(_))), "the edit got {response:?}");
        sim.sleep(Duration::from_secs(10)).await;
        for id in sim.nodes().into_iter().filter(|node| *node != branch) {
            let version = sim.world().host(id).node().map(|node| node.map().version);
            require!(version == Some(sim.map().version), "{id} has only map {version:?}");
        }
        Ok(())
    });
    assert_eq!(told, Ok(()));
}

#[test]
fn a_node_that_is_asked_to_stop_soon_leads_nothing_and_leaves_no_place_unled() {
    let sim = &Sim::unobserved(Scenario::calm(5));
    let leads = |id| sim.world().host(id).status().map_or(0, |status| status.led.len());
    let told = sim.drive(async {
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
        sim.sleep(Duration::from_secs(5)).await;
        let (stopping, all) = (NodeId(0), sim.nodes().into_iter().map(leads).sum::<usize>());
        require!(sim.world().host(stopping).places_led() > 0, "it has no place to hand over");
        sim.world().want_stop(stopping);
        let limit = sim.now() + Duration::from_millis(400);
        while !sim.world().host(stopping).node().is_some_and(Node::may_stop) {
            require!(sim.now() < limit, "it lingers");
            sim.sleep(Duration::from_millis(1)).await;
        }
        let led: Vec<usize> = sim.nodes().into_iter().map(leads).collect();
        require!(led[0] == 0 && led.iter().sum::<usize>() == all, "the nodes lead {led:?}");
        Ok(())
    });
    assert_eq!(told, Ok(()));
}
