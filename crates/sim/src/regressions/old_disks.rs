//! A node loses its disk after the cluster has changed, and starts with what it knew long ago.

use waypoint_node::{Request, Stored};

use super::*;
use crate::world::Stop;

fn restart_with(sim: &Sim, node: NodeId, disk: Stored) -> Checked {
    sim.world().stop(node, Stop::PowerLost)?;
    sim.world().host(node).disk.durable = disk;
    sim.world().host(node).disk.is_bad = true;
    sim.world().start(node)
}

async fn wait_until_recovered(sim: &Sim, node: NodeId) -> Checked {
    let has_recovered = || {
        let status = status(sim, node);
        status.recovering == 0 && status.map_version == sim.map().version
    };
    wait_until(sim, "the node has recovered", has_recovered).await
}

/// Grows a cluster from n0 alone to three nodes, and then gives n0 the disk.
async fn check_that_the_first_node_waits_for_the_others(sim: &Sim, disk: Stored) -> Checked {
    grow_by(sim, 2).await?;
    require!(sim.map().replicas(PLACE).len() == 3, "the place has not grown");
    let before = write(sim, PLACE).await;
    isolate(sim, &[N0]);
    restart_with(sim, N0, disk)?;
    let request = Request::Command { place: PLACE, command: Command::OpenSession };
    let response = sim.ask(N0, request, 10 * SECOND).await;
    require!(response.is_none(), "n0 has begun a second history, with {response:?}");
    require!(status(sim, N0).recovering > 0, "n0 has recovered without asking anyone");
    heal(sim);
    wait_until_recovered(sim, N0).await?;
    require!(write(sim, PLACE).await > before, "a write was lost");
    Ok(())
}

#[test]
fn the_first_node_of_a_cluster_that_has_grown_does_not_serve_alone_from_an_empty_disk() {
    run(
        || cluster(1, 1),
        async |sim| check_that_the_first_node_waits_for_the_others(sim, Stored::default()).await,
    );
}

#[test]
fn a_replica_that_is_rolled_back_to_when_it_was_the_only_one_recovers_from_the_others() {
    run(
        || cluster(1, 1),
        async |sim| {
            write(sim, PLACE).await;
            edit(sim, Edit::AddTable("so that the disk holds a map".into())).await?;
            sim.sleep(SECOND).await;
            let backup = sim.world().host(N0).disk.durable.clone();
            check_that_the_first_node_waits_for_the_others(sim, backup).await
        },
    );
}

#[test]
fn a_node_with_an_empty_disk_is_found_although_every_other_node_that_it_knows_is_gone() {
    run(
        || cluster(3, 2),
        async |sim| {
            grow_by(sim, 2).await?;
            for node in [N1, N2] {
                edit(sim, Edit::DrainNode(node)).await?;
            }
            wait_until_arranged(sim).await?;
            [N1, N2].into_iter().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
            restart_with(sim, N0, Stored::default())?;
            require!(status(sim, N0).map_version == 1, "n0 knows of the new nodes");
            wait_until_recovered(sim, N0).await
        },
    );
}

async fn roll_back_to_when_alone(sim: &Sim, others_restart: bool) -> Checked {
    write(sim, PLACE).await;
    edit(sim, Edit::AddTable("so that the disk holds a map".into())).await?;
    sim.sleep(SECOND).await;
    let backup = sim.world().host(N0).disk.durable.clone();
    grow_by(sim, 2).await?;
    let mut before = 0;
    for _ in 0..5 {
        before = write(sim, PLACE).await;
    }
    sim.sleep(SECOND).await;
    if others_restart {
        [N1, N2].into_iter().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
    }
    restart_with(sim, N0, backup)?;
    if others_restart {
        [N1, N2].into_iter().try_for_each(|node| sim.world().start(node))?;
    }
    wait_until_recovered(sim, N0).await?;
    require!(write(sim, PLACE).await > before, "a write was lost");
    sim.sleep(10 * SECOND).await;
    write(sim, PLACE).await;
    Ok(())
}

#[test]
fn a_rolled_back_only_replica_starts_no_term_before_it_adopts_the_newer_map() {
    run(|| cluster(1, 1), async |sim| roll_back_to_when_alone(sim, false).await);
}

#[test]
fn a_rolled_back_only_replica_starts_no_term_when_all_nodes_restart_together() {
    run(|| cluster(1, 1), async |sim| roll_back_to_when_alone(sim, true).await);
}

/// The whole machine is restored, so nothing tells n0 that the cluster has grown until it gets the later map.
#[test]
fn a_lone_replica_that_has_served_from_an_old_disk_does_not_bring_its_entries_to_the_others() {
    run(
        || cluster(1, 1),
        async |sim| {
            write(sim, PLACE).await;
            let backup = sim.world().host(N0).disk.durable.clone();
            grow_by(sim, 2).await?;
            write(sim, PLACE).await;
            let before = write(sim, PLACE).await;
            sim.sleep(SECOND).await;
            isolate(sim, &[N0]);
            sim.world().is_observed = false;
            sim.world().stop(N0, Stop::PowerLost)?;
            sim.world().host(N0).first_map = Some(sim.scenario.map.clone());
            sim.world().host(N0).disk.watermark = None;
            restart_with(sim, N0, backup)?;
            for _ in 0..20 {
                let command = Command::CreateTable("alone".into());
                let response =
                    sim.ask(N0, Request::Command { place: PLACE, command }, SECOND).await;
                require!(response.is_some(), "n0 does not serve alone");
                sim.ask(
                    N0,
                    Request::Command { place: PLACE, command: Command::OpenSession },
                    SECOND,
                )
                .await;
            }
            sim.world().stop(N0, Stop::Killed)?;
            sim.world().host(N0).first_map = Some(sim.map());
            heal(sim);
            sim.world().start(N0)?;
            wait_until_recovered(sim, N0).await?;
            sim.sleep(20 * SECOND).await;
            let next = write(sim, PLACE).await;
            require!(next == before + 1, "write {before} was followed by {next}");
            Ok(())
        },
    );
}

#[test]
fn old_machines_that_start_again_with_empty_disks_found_no_cluster() {
    run(
        || cluster(3, 2),
        async |sim| {
            grow_by(sim, 3).await?;
            for node in [N0, N1, N2] {
                edit(sim, Edit::DrainNode(node)).await?;
            }
            wait_until_arranged(sim).await?;
            isolate(sim, &[N0, N1, N2]);
            for node in [N0, N1, N2] {
                sim.world().host(node).first_map = Some(sim.scenario.map.clone());
                restart_with(sim, node, Stored::default())?;
            }
            let request = Request::Command { place: PLACE, command: Command::OpenSession };
            let response = sim.ask(N0, request, 10 * SECOND).await;
            require!(response.is_none(), "they have answered with {response:?}");
            require!(!status(sim, N0).halted.is_empty(), "they do not say why they wait");
            Ok(())
        },
    );
}

/// Their watermarks are gone, but the `cluster.json` that they are given shows that they have run.
#[test]
fn machines_that_are_all_installed_afresh_with_a_later_description_do_not_begin_a_place_again() {
    run(
        || cluster(9, 9),
        async |sim| {
            sim.world().is_observed = false;
            let place = PlaceId(4);
            write(sim, place).await;
            edit(sim, Edit::DrainNode(NodeId(5))).await?;
            wait_until_arranged(sim).await?;
            let latest = sim.map();
            let nodes = latest.replicas(place);
            for &node in nodes {
                sim.world().stop(node, Stop::PowerLost)?;
                sim.world().host(node).disk = Default::default();
                sim.world().host(node).first_map = Some(latest.clone());
            }
            nodes.iter().try_for_each(|node| sim.world().start(*node))?;
            let request = Request::Command { place, command: Command::OpenSession };
            let response = sim.ask(nodes[0], request, 10 * SECOND).await;
            require!(response.is_none(), "they have answered with {response:?}");
            require!(!status(sim, nodes[0]).halted.is_empty(), "they do not say why they wait");
            Ok(())
        },
    );
}

/// This is an open bug, which the README lists among the known issues.
#[test]
#[should_panic = "they serve an empty place"]
fn machines_that_are_all_installed_afresh_with_the_first_description_do_not_begin_a_place_again() {
    run(
        || cluster(9, 9),
        async |sim| {
            sim.world().is_observed = false;
            let (place, first) = (PlaceId(4), sim.map());
            write(sim, place).await;
            let nodes = first.replicas(place);
            for &node in nodes {
                sim.world().stop(node, Stop::PowerLost)?;
                sim.world().host(node).disk = Default::default();
                sim.world().host(node).first_map = Some(first.clone());
            }
            nodes.iter().try_for_each(|node| sim.world().start(*node))?;
            let written = sim.at_most(30 * SECOND, write(sim, place)).await;
            require!(written.is_none(), "they serve an empty place");
            Ok(())
        },
    );
}

/// n0 leads, and its followers commit its first entry before it has synced that. Its disk is not bad.
#[test]
fn a_first_leader_that_loses_its_unsynced_entries_does_not_count_as_emptied() {
    for seed in 0..TIMINGS {
        let sim = &Sim::of(cluster(3, 1), Random::new(seed), Detail::Nothing);
        let told = sim.drive(async {
            sim.world().is_observed = false;
            sim.world().host(N0).disk.slowness = SECOND / 20;
            sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
            let last = |node| sim.world().host(node).disk.last_index(PLACE.into());
            wait_until(sim, "a follower has an entry", || last(N1).max(last(N2)) > 0).await?;
            sim.world().hang_disk(N0);
            sim.sleep(SECOND).await;
            require!(last(N0) == 0, "n0 has synced an entry");
            require!(last(N1).min(last(N2)) > 0, "a follower lacks it");
            sim.world().host(N1).disk.watermark = Some(Default::default());
            let disk = sim.world().host(N0).disk.durable.clone();
            sim.world().stop(N0, Stop::PowerLost)?;
            sim.world().release_disk(N0);
            sim.world().stop(N1, Stop::PowerLost)?;
            restart_with(sim, N0, disk)?;
            restart_with(sim, N1, Stored::default())?;
            sim.at_most(30 * SECOND, write(sim, PLACE)).await.ok_or("the place has halted")?;
            Ok::<(), String>(())
        });
        assert_eq!(told, Ok(()), "with seed {seed}:{}", sim.world().describe_what_is_left());
    }
}
