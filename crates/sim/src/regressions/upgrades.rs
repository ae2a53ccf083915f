//! A cluster from before format 14 raises itself, and one of format 14 waits to be told.

use waypoint_node::BlobKey;
use waypoint_place::{BASE_VERSION, VERSION, VERSION_14};

use super::*;
use crate::programs::{release, source};

fn of_format(format: u8, nodes: u32) -> Scenario {
    let mut scenario = cluster(nodes, 5);
    Arc::make_mut(&mut scenario.map).cluster_version = format;
    scenario
}

fn stored_map(sim: &Sim, node: NodeId) -> Option<ClusterMap> {
    ClusterMap::decode(sim.world().host(node).disk.durable.blobs.get(&BlobKey::Map)?)
}

fn has_format(sim: &Sim, node: NodeId, format: u8) -> bool {
    stored_map(sim, node).is_some_and(|map| map.cluster_version == format)
}

/// Each node in turn is absent until the others have raised the cluster. Those start one by one, and each loses its
/// power once, at a time that the seed chooses.
#[test]
fn an_old_cluster_raises_itself_whichever_nodes_start_or_die() {
    for seed in 0..40 {
        let sim = &Sim::of(of_format(BASE_VERSION, 5), Random::new(seed), Detail::Nothing);
        let absent = NodeId(seed as u32 % 5);
        let told = sim.drive(async {
            let present = Vec::from_iter(sim.nodes().into_iter().filter(|it| *it != absent));
            let pause = || sim.sleep(SECOND / 100 * sim.random().below(60) as u32);
            for node in &present {
                sim.world().start(*node)?;
                pause().await;
            }
            for node in &present {
                sim.world().stop(*node, Stop::PowerLost)?;
                pause().await;
                sim.world().start(*node)?;
            }
            let are_raised = || present.iter().all(|node| has_format(sim, *node, VERSION));
            wait_until(sim, "the cluster has raised itself", are_raised).await?;
            sim.world().start(absent)?;
            wait_until(sim, "the last node follows", || has_format(sim, absent, VERSION)).await?;
            let outcome = run_agent(sim, PLACE, &release(source!("lottery"), 0), "[0]").await;
            require!(outcome.result.is_ok(), "{outcome:?}");
            Ok(())
        });
        assert_eq!(told, Ok(()), "with seed {seed}");
    }
}

/// Its nodes may still go back to the last release.
#[test]
fn a_cluster_of_format_14_waits_to_be_told() {
    run(
        || of_format(VERSION_14, 3),
        async |sim| {
            let format = edit(sim, Edit::AddTable("prices".into())).await?.cluster_version;
            require!(format == VERSION_14, "it has format {format}");
            // A node that has missed the switch to format 14 would ask for this.
            let format = edit(sim, Edit::RaiseVersion(VERSION_14)).await?.cluster_version;
            require!(format == VERSION_14, "it has been raised to {format}");
            Ok(())
        },
    );
}
