//! Machines are installed afresh, and must not take their cluster or its places for new ones.

use waypoint_node::METADATA_GROUP;

use super::*;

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

#[test]
fn a_founding_does_without_an_absent_machine_although_a_process_is_killed_in_the_middle_of_it() {
    for (seed, millis) in (0..).zip([0, 1, 2, 5, 10, 50, 200, 500, 1000]) {
        let sim = &Sim::of(cluster(3, 1), Random::new(seed), Detail::Nothing);
        let told = sim.drive(async {
            [N0, N1].into_iter().try_for_each(|node| sim.world().start(node))?;
            if millis == 0 {
                // The first map must not reach its disk.
                sim.sleep(SECOND).await;
                sim.world().host(N1).disk.slowness = SECOND;
            }
            wait_until(sim, "the disks are named", || sim.used_ticket.get().is_some()).await?;
            sim.sleep(Duration::from_millis(millis)).await;
            let synced = sim.world().host(N1).disk.durable.clone();
            sim.world().stop(N1, Stop::Killed)?;
            sim.world().host(N1).disk.durable = synced;
            sim.world().host(N1).disk.slowness = Duration::ZERO;
            sim.world().start(N1)?;
            sim.at_most(30 * SECOND, write(sim, PLACE)).await.ok_or("it waits for n2")?;
            Ok(())
        });
        assert_eq!(told, Ok(()), "after {millis} ms");
    }
}

/// This is the known issue OP5. After its reboot, the disk of n0 may be an image from before a founding with n2.
#[test]
#[should_panic(expected = "the founding waits for the absent machine")]
fn two_machines_found_a_cluster_although_one_reboots_after_it_was_named() {
    let sim = &Sim::unobserved(cluster(3, 1));
    let told = sim.drive(async {
        cut(sim, N0, N1);
        [N0, N1].into_iter().try_for_each(|node| sim.world().start(node))?;
        wait_until(sim, "n0 has the first map", || status(sim, N0).map_version > 0).await?;
        sim.world().stop(N0, Stop::PowerLost)?;
        sim.world().start(N0)?;
        heal(sim);
        let session = sim.at_most(30 * SECOND, write(sim, PLACE)).await;
        require!(session.is_some(), "the founding waits for the absent machine");
        Ok(())
    });
    assert_eq!(told, Ok(()));
}
