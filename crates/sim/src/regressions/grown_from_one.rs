//! A cluster has grown from one node, and that node gets a disk from when it was alone.

use super::*;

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
