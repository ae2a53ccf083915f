//! A node loses its disk after the cluster has changed, and starts with what it knew long ago.

use waypoint_node::{BlobKey, Halt, METADATA_GROUP, Request, Response, Stored};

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
            require!(status(sim, N0).map_version == 0, "n0 knows of the new nodes");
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
            require!(status(sim, N0).map_version == 0, "they do not say why they wait");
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

/// Installs the machines of the place afresh, each with the `cluster.json` that it began with.
fn install_afresh(sim: &Sim, place: PlaceId) -> Result<Vec<NodeId>, String> {
    let nodes = sim.map().replicas(place).to_vec();
    sim.world().is_observed = false;
    for &node in &nodes {
        sim.world().stop(node, Stop::PowerLost)?;
        sim.world().host(node).disk = Default::default();
        sim.world().host(node).first_map.get_or_insert(sim.scenario.map.clone());
    }
    nodes.iter().try_for_each(|node| sim.world().start(*node))?;
    Ok(nodes)
}

async fn check_that_it_has_halted(sim: &Sim, place: PlaceId, node: NodeId, halt: Halt) -> Checked {
    let request = Request::Command { place, command: Command::OpenSession };
    require!(sim.ask(node, request, 10 * SECOND).await.is_none(), "they serve an empty place");
    require!(status(sim, node).halted.contains(&(place, halt)), "they do not say why they wait");
    Ok(())
}

/// Only the other nodes know that they have run, and those need not share a group with them.
#[test]
fn machines_that_are_all_installed_afresh_with_the_first_description_do_not_begin_a_place_again() {
    for (nodes, places, place) in
        [(9, 9, PlaceId(4)), (4, 1, PLACE), (9, 1, PLACE), (9, 1, METADATA_GROUP)]
    {
        run(
            || cluster(nodes, places),
            async |sim| {
                let nodes = install_afresh(sim, place)?;
                check_that_it_has_halted(sim, place, nodes[0], Halt::NoCopy).await
            },
        );
    }
}

#[test]
fn added_machines_that_are_all_installed_afresh_do_not_begin_a_place_again() {
    run(
        || cluster(3, 1),
        async |sim| {
            for _ in 0..5 {
                add_node(sim).await?;
            }
            for node in (3..8).map(NodeId) {
                let before_any_move = sim.world().host(NodeId(7)).first_map.clone();
                sim.world().host(node).first_map = before_any_move;
                sim.world().start(node)?;
            }
            for node in [N0, N1, N2] {
                edit(sim, Edit::DrainNode(node)).await?;
            }
            wait_until_arranged(sim).await?;
            let nodes = install_afresh(sim, PLACE)?;
            check_that_it_has_halted(sim, PLACE, nodes[0], Halt::NoCopy).await
        },
    );
}

#[test]
fn machines_that_are_installed_afresh_serve_nothing_alone_and_halt_once_another_node_is_reached() {
    run(
        || cluster(5, 1),
        async |sim| {
            isolate(sim, &[N0, N1, N2]);
            let nodes = install_afresh(sim, PLACE)?;
            let request = Request::Command { place: PLACE, command: Command::OpenSession };
            require!(
                sim.ask(N0, request, 10 * SECOND).await.is_none(),
                "they serve an empty place"
            );
            for _ in 0..2 {
                for &node in &nodes {
                    sim.world().stop(node, Stop::PowerLost)?;
                    sim.world().start(node)?;
                }
                sim.sleep(5 * SECOND).await;
                heal(sim);
                sim.sleep(10 * SECOND).await;
                check_that_it_has_halted(sim, PLACE, N0, Halt::NoCopy).await?;
            }
            Ok(())
        },
    );
}

#[test]
fn a_newcomers_first_disk_beside_an_empty_one_halts_the_place_even_without_watermarks() {
    run(
        || cluster(4, 1),
        async |sim| {
            let disk = || sim.world().host(N3).disk.durable.clone();
            let is_new = || disk().groups.values().any(|it| it.provenance.lost.is_some());
            let has_come = || disk().groups.contains_key(&PLACE.into()) && is_new();
            edit(sim, Edit::DrainNode(N2)).await?;
            wait_until(sim, "n3 has stored that it is new", has_come).await?;
            let first = disk();
            wait_until_arranged(sim).await?;
            write(sim, PLACE).await;
            sim.world().is_observed = false;
            for (node, disk) in [(N1, Stored::default()), (N3, first)] {
                sim.world().host(node).disk.watermark = None;
                restart_with(sim, node, disk)?;
            }
            sim.sleep(5 * SECOND).await;
            check_that_it_has_halted(sim, PLACE, N3, Halt::MayBeBehind).await
        },
    );
}

/// The new node knows only of the second disk.
#[test]
fn a_machine_that_goes_back_to_its_first_disk_halts_nothing() {
    run(
        || cluster(3, 1),
        async |sim| {
            let first = sim.world().host(N0).disk.durable.clone();
            restart_with(sim, N0, Stored::default())?;
            wait_until_recovered(sim, N0).await?;
            grow_by(sim, 1).await?;
            sim.sleep(5 * SECOND).await;
            sim.world().host(N0).disk.watermark = None;
            restart_with(sim, N0, first)?;
            sim.sleep(10 * SECOND).await;
            require!(status(sim, N0).halted.is_empty(), "one bad disk has halted a group");
            wait_until_recovered(sim, N0).await
        },
    );
}

/// Not even a late copy of the operator's request makes them.
#[test]
fn machines_that_are_a_whole_cluster_do_not_begin_it_again() {
    run(
        || cluster(3, 1),
        async |sim| {
            for node in install_afresh(sim, PLACE)? {
                sim.ask(node, Request::Found(sim.used_ticket.get().cloned()), SECOND).await;
            }
            let request = Request::Command { place: PLACE, command: Command::OpenSession };
            require!(
                sim.ask(N0, request, 10 * SECOND).await.is_none(),
                "they serve an empty place"
            );
            require!(status(sim, N0).map_version == 0, "they do not say why they wait");
            Ok(())
        },
    );
}

#[test]
fn a_node_that_restarts_beside_a_dead_one_is_not_ready_until_that_is_back() {
    run(
        || cluster(3, 1),
        async |sim| {
            let is_ready = async |node| {
                let response = sim.ask(node, Request::NodeMetrics { node, since: 0 }, SECOND).await;
                matches!(response, Some(Response::NodeMetrics(it)) if it.why_not_ready().is_none())
            };
            sim.world().stop(N2, Stop::Killed)?;
            sim.sleep(5 * SECOND).await;
            sim.world().stop(N1, Stop::Killed)?;
            sim.world().start(N1)?;
            wait_until_recovered(sim, N1).await?;
            sim.sleep(SECOND).await;
            require!(is_ready(N0).await, "a load balancer has no node left");
            require!(!is_ready(N1).await, "a rolling restart would go on");
            sim.world().start(N2)?;
            sim.sleep(5 * SECOND).await;
            require!(is_ready(N1).await && is_ready(N2).await, "they do not become ready");
            Ok(())
        },
    );
}

#[test]
fn a_node_whose_first_start_is_late_halts_nothing_although_the_others_have_restarted() {
    for seed in 0..TIMINGS {
        let sim = &Sim::of(cluster(5, 5), Random::new(seed), Detail::Nothing);
        let told = sim.drive(async {
            for millis in [0, 1, 10, 1000, 5000] {
                [N0, N1, N2].into_iter().try_for_each(|node| sim.world().start(node))?;
                sim.sleep(SECOND * millis / 1000).await;
                [N0, N1, N2]
                    .into_iter()
                    .try_for_each(|it| sim.world().stop(it, Stop::PowerLost))?;
            }
            sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
            sim.sleep(10 * SECOND).await;
            for place in sim.map().place_ids() {
                sim.at_most(10 * SECOND, write(sim, place)).await.ok_or("a place has halted")?;
            }
            Ok::<(), String>(())
        });
        assert_eq!(told, Ok(()), "with seed {seed}:{}", sim.world().describe_what_is_left());
    }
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

/// Some nodes start late, so that the machine may learn of its first disk only after its groups have begun.
#[test]
fn one_machine_that_is_installed_afresh_while_the_cluster_begins_halts_nothing() {
    for seed in 0..40 {
        let mut random = Random::new(seed);
        let (nodes, places) = random.pick(&[(3, 1), (5, 1), (5, 5), (7, 3)]);
        let sim = &Sim::of(cluster(nodes, places), Random::new(seed), Detail::Nothing);
        let told = sim.drive(async {
            let victim = random.pick(&[N0, N1, N2]);
            for step in 0..4 {
                for node in sim.nodes() {
                    let is_running = sim.world().host(node).life().is_some();
                    if step == 1 && node == victim {
                        sim.world().stop(node, Stop::PowerLost)?;
                        sim.world().host(node).disk.watermark = None;
                        restart_with(sim, node, Stored::default())?;
                    } else if step == 3 || random.percent(70) {
                        if !is_running {
                            sim.world().start(node)?;
                        }
                    } else {
                        sim.world().stop(node, Stop::PowerLost)?;
                    }
                }
                let longest = random.pick(&[10, 100, 8000]);
                sim.sleep(random.millis(1..=longest)).await;
            }
            sim.sleep(10 * SECOND).await;
            for node in sim.nodes() {
                wait_until_recovered(sim, node).await?;
            }
            for node in sim.nodes() {
                sim.world().stop(node, Stop::PowerLost)?;
                sim.world().host(node).disk.watermark = None;
                restart_with(sim, node, Stored::default())?;
                wait_until_recovered(sim, node).await?;
                sim.sleep(SECOND).await;
            }
            Ok::<(), String>(())
        });
        assert_eq!(told, Ok(()), "with seed {seed}:{}", sim.world().describe_what_is_left());
    }
}

/// After a crash, the note would make every empty replica count as lost again, when another disk may be bad.
#[test]
fn a_node_has_recovered_only_once_its_note_of_the_loss_is_gone_from_its_disk() {
    run(
        || cluster(9, 1),
        async |sim| {
            let node = NodeId(8);
            let has_note =
                || sim.world().host(node).disk.durable.blobs.contains_key(&BlobKey::Loss);
            sim.world().host(node).disk.slowness = SECOND / 20;
            restart_with(sim, node, Stored::default())?;
            wait_until(sim, "it has noted the loss", has_note).await?;
            wait_until_recovered(sim, node).await?;
            require!(!has_note(), "a crash would make its disk bad again");
            Ok(())
        },
    );
}

/// Cuts links and takes the power from these nodes, a few milliseconds apart.
async fn interrupt(sim: &Sim, nodes: &[NodeId], random: &mut Random) -> Checked {
    for _ in 0..random.pick(&[2, 4, 8]) {
        let (one, other) = (random.pick(nodes), random.pick(&sim.nodes()));
        if random.percent(30) {
            sim.world().stop(one, Stop::PowerLost)?;
            sim.world().start(one)?;
        } else if random.percent(25) {
            heal(sim);
        } else if one != other {
            cut(sim, one, other);
        }
        let longest = random.pick(&[2, 10, 50]);
        sim.sleep(random.millis(0..=longest)).await;
    }
    Ok(())
}

/// They are interrupted as they begin the place, and then reach the other nodes one by one.
#[test]
fn machines_that_are_installed_afresh_and_interrupted_do_not_go_on_with_an_empty_place() {
    for seed in 0..20 {
        let mut random = Random::new(seed);
        let sim = &Sim::of(cluster(5, 1), Random::new(seed), Detail::Nothing);
        let told = sim.drive(async {
            sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
            write(sim, PLACE).await;
            sim.sleep(SECOND).await;
            isolate(sim, &[N0, N1, N2]);
            let mut nodes = install_afresh(sim, PLACE)?;
            sim.sleep(random.millis(2990..=3030)).await;
            for _ in 0..3 {
                interrupt(sim, &[N0, N1, N2], &mut random).await?;
                let next = random.pick(&nodes);
                nodes.retain(|it| *it != next);
                heal(sim);
                for other in [N3, NodeId(4)] {
                    nodes.iter().for_each(|node| cut(sim, *node, other));
                }
                let longest = random.pick(&[10, 1000, 8000]);
                sim.sleep(random.millis(1..=longest)).await;
            }
            sim.sleep(20 * SECOND).await;
            let request = Request::Command { place: PLACE, command: Command::OpenSession };
            let response = sim.ask(N0, request, 10 * SECOND).await;
            require!(response.is_none(), "they serve an empty place");
            Ok::<(), String>(())
        });
        assert_eq!(told, Ok(()), "with seed {seed}:{}", sim.world().describe_what_is_left());
    }
}

/// Only n3 knows of n0's first disk, and n0 hears of that while another disk is bad.
#[test]
fn a_disk_that_has_recovered_is_not_bad_again_when_its_node_learns_of_an_earlier_one() {
    for seed in 0..TIMINGS {
        let sim = &Sim::of(cluster(4, 1), Random::new(seed), Detail::Nothing);
        let told = sim.drive(async {
            [N0, N3].into_iter().try_for_each(|node| sim.world().start(node))?;
            sim.sleep(SECOND).await;
            [N0, N3].into_iter().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
            sim.world().host(N0).disk = Default::default();
            [N0, N1, N2].into_iter().try_for_each(|node| sim.world().start(node))?;
            let before = write(sim, PLACE).await;
            wait_until_recovered(sim, N0).await?;
            sim.sleep(SECOND).await;
            [N0, N1].into_iter().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
            [N0, N3].into_iter().try_for_each(|node| sim.world().start(node))?;
            sim.sleep(5 * SECOND).await;
            sim.world().host(N1).disk.watermark = None;
            restart_with(sim, N1, Stored::default())?;
            let after = sim.at_most(30 * SECOND, write(sim, PLACE)).await;
            require!(after > Some(before), "one bad disk has halted the place");
            Ok::<(), String>(())
        });
        assert_eq!(told, Ok(()), "with seed {seed}:{}", sim.world().describe_what_is_left());
    }
}

/// Two nodes that share no group lose their disks, and are then given one new place.
fn add_a_place_at_two_nodes_with_emptied_disks(are_up: bool) {
    let emptied = [N3, NodeId(5)];
    run(
        || cluster(6, 1),
        async |sim| {
            edit(sim, Edit::AddTable("so that the disks hold a map".into())).await?;
            sim.sleep(SECOND).await;
            emptied.iter().try_for_each(|node| restart_with(sim, *node, Stored::default()))?;
            let up = sim.nodes().into_iter().collect();
            let away = || emptied.into_iter().filter(|_| !are_up);
            away().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
            let map = edit(sim, Edit::AddPlace { name: "annex".into(), region: None, up }).await?;
            let has_both = emptied.iter().all(|node| map.replicas(PlaceId(1)).contains(node));
            require!(has_both, "the place is elsewhere");
            sim.sleep(SECOND).await;
            away().try_for_each(|node| sim.world().start(node))?;
            let session = sim.at_most(30 * SECOND, write(sim, PlaceId(1))).await;
            require!(session.is_some(), "the new place does not serve");
            Ok(())
        },
    );
}

#[test]
fn a_place_that_is_added_at_two_nodes_with_emptied_disks_serves() {
    add_a_place_at_two_nodes_with_emptied_disks(true);
}

#[test]
fn a_place_that_is_added_while_two_nodes_with_emptied_disks_are_down_serves() {
    add_a_place_at_two_nodes_with_emptied_disks(false);
}

async fn crash_and_recover(sim: &Sim, node: NodeId) -> Checked {
    sim.world().stop(node, Stop::Killed)?;
    sim.world().start(node)?;
    wait_until_recovered(sim, node).await
}

/// Moves n0 to another machine, where it confirms a write after `meanwhile`, and then back to its old disk and bookmark.
fn move_a_node_away_and_back(
    beforehand: impl AsyncFn(&Sim) -> Checked,
    meanwhile: impl AsyncFn(&Sim, Stored) -> Checked,
) {
    run(
        || cluster(3, 1),
        async |sim| {
            beforehand(sim).await?;
            write(sim, PLACE).await;
            sim.sleep(SECOND).await;
            sim.world().stop(N0, Stop::Killed)?;
            let old_machine = {
                let mut world = sim.world();
                let disk = &mut world.host(N0).disk;
                (disk.durable.clone(), disk.watermark.clone(), disk.bookmark.take())
            };
            let old_disk_of_n2 = sim.world().host(N2).disk.durable.clone();
            sim.world().start(N0)?;
            wait_until_recovered(sim, N0).await?;
            meanwhile(sim, old_disk_of_n2).await?;
            sim.sleep(10 * SECOND).await;

            sim.world().stop(N2, Stop::Killed)?;
            let before = write(sim, PLACE).await;
            [N0, N1].into_iter().try_for_each(|node| sim.world().stop(node, Stop::Killed))?;
            {
                let mut world = sim.world();
                let disk = &mut world.host(N0).disk;
                (disk.durable, disk.watermark, disk.bookmark) = old_machine;
                disk.is_bad = true;
            }
            [N0, N2].into_iter().try_for_each(|node| sim.world().start(node))?;
            let request = Request::Command { place: PLACE, command: Command::OpenSession };
            let response = sim.ask(N0, request, 10 * SECOND).await;
            require!(response.is_none(), "the place went on without a write, with {response:?}");

            sim.world().start(N1)?;
            wait_until_recovered(sim, N0).await?;
            require!(write(sim, PLACE).await > before, "a write was lost");
            Ok(())
        },
    );
}

#[test]
fn a_node_that_is_moved_back_to_its_old_disk_and_bookmark_waits_for_a_dead_peer() {
    move_a_node_away_and_back(async |_| Ok(()), async |_, _| Ok(()));
}

#[test]
fn a_neighbour_with_an_old_or_empty_disk_still_catches_a_node_that_is_moved_back() {
    // Otherwise the old disk of n0 would show that n2 has begun a lineage, and n2 would wait for that reason.
    let make_n0_forget = async |sim: &Sim| {
        write(sim, PLACE).await;
        sim.sleep(5 * SECOND).await;
        crash_and_recover(sim, N2).await?;
        sim.sleep(5 * SECOND).await;
        restart_with(sim, N0, Stored::default())?;
        wait_until_recovered(sim, N0).await?;
        sim.sleep(10 * SECOND).await;
        Ok(())
    };
    for is_empty in [false, true] {
        move_a_node_away_and_back(make_n0_forget, async |sim, old_disk| {
            sim.sleep(5 * SECOND).await;
            crash_and_recover(sim, N0).await?;
            sim.sleep(5 * SECOND).await;
            restart_with(sim, N2, if is_empty { Stored::default() } else { old_disk })?;
            wait_until_recovered(sim, N2).await
        });
    }
}

#[test]
fn a_node_recovers_although_a_neighbour_behind_a_cut_link_has_missed_its_lineage() {
    run(
        || cluster(3, 1),
        async |sim| {
            let before = write(sim, PLACE).await;
            isolate(sim, &[N2]);
            sim.world().stop(N0, Stop::PowerLost)?;
            sim.world().start(N0)?;
            sim.sleep(5 * SECOND).await;
            require!(status(sim, N0).recovering > 0, "n0 has done without n2");

            sim.world().stop(N0, Stop::Killed)?;
            sim.sleep(SECOND).await;
            heal(sim);
            cut(sim, N0, N2);
            sim.world().start(N0)?;
            wait_until_recovered(sim, N0).await?;
            require!(write(sim, PLACE).await > before, "a write was lost");
            Ok(())
        },
    );
}
