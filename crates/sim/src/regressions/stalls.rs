//! Faults that are tolerated, and that once stalled a place or a repair for good.

use futures_util::future::join;
use waypoint_node::{Lane, METADATA_GROUP, Membership, Node, Request, Response, Settings, Stage};

use super::*;
use crate::membership::has_only_more_milestones;
use crate::world::Stop;

fn with_settings(scenario: Scenario, settings: Settings) -> Scenario {
    Scenario { settings, ..scenario }
}

fn restart(sim: &Sim, nodes: &[NodeId]) -> Checked {
    nodes.iter().try_for_each(|node| sim.world().stop(*node, Stop::PowerLost))?;
    nodes.iter().try_for_each(|node| sim.world().start(*node))
}

fn replacing_after(seconds: u32) -> Settings {
    Settings { replace_after: seconds * SECOND, ..Settings::default() }
}

#[test]
fn a_place_serves_after_its_other_replicas_restart_beside_a_dead_node() {
    run(
        || with_settings(cluster(3, 1), Settings::default()),
        async |sim| {
            sim.world().stop(N0, Stop::PowerLost)?;
            let mut before = write(sim, PLACE).await;
            sim.sleep(5 * SECOND).await;
            for nodes in [&[N1][..], &[N2], &[N1, N2]] {
                restart(sim, nodes)?;
                let after = write(sim, PLACE).await;
                require!(after > before, "a write was lost");
                before = after;
            }
            Ok(())
        },
    );
}

/// The restarts go on throughout the moves, so some fall in each of their stages.
#[test]
fn a_dead_node_of_the_metadata_group_is_replaced_while_the_others_keep_restarting() {
    run(
        || with_settings(cluster(5, 5), replacing_after(8)),
        async |sim| {
            let [dead, a, b] = sim.map().replicas(METADATA_GROUP)[..] else { unreachable!() };
            sim.world().stop(dead, Stop::PowerLost)?;
            sim.sleep(5 * SECOND).await;
            restart(sim, &[a, b])?;
            let (mut map, mut was_milestone_cut) = (sim.map(), false);
            while sim.map().groups_at(dead).next().is_some() {
                let earlier = std::mem::replace(&mut map, sim.map());
                let is_milestone = has_only_more_milestones(&map, &earlier);
                // Each leader begins with a milestone, so a cut after every one would allow no move.
                if map.version != earlier.version && !(is_milestone && was_milestone_cut) {
                    was_milestone_cut = is_milestone;
                    restart(sim, &[a, b])?;
                }
                sim.sleep(SECOND / 1000).await;
            }
            wait_until_arranged(sim).await
        },
    );
}

#[test]
fn two_replicas_that_cannot_reach_each_other_recover_through_the_third() {
    run(
        || cluster(3, 1),
        async |sim| {
            cut(sim, N1, N2);
            restart(sim, &[N1, N2])?;
            write(sim, PLACE).await;
            Ok(())
        },
    );
}

/// The only way from n1 to n2 is through n3, and not in the control lane.
#[test]
fn the_answers_of_a_recovery_keep_to_the_lane_in_which_their_detour_works() {
    run(
        || with_default_settings(4, 4),
        async |sim| {
            [N0, N1].into_iter().for_each(|node| cut(sim, node, N2));
            let control = [(N1, N3), (N3, N1)].map(|(from, to)| (from, to, Lane::Control));
            sim.world().network.lasting_cuts.extend(control);
            restart(sim, &[N1])?;
            sim.sleep(SECOND / 10).await;
            let has_recovered = || !status(sim, N1).unsettled.contains(&PLACE);
            wait_until(sim, "it has recovered", has_recovered).await
        },
    );
}

fn with_default_settings(nodes: u32, places: u32) -> Scenario {
    with_settings(cluster(nodes, places), Settings::default())
}

/// A command whose record is about this large.
fn large_command(bytes: usize) -> Command {
    Command::CreateTable("x".repeat(bytes).into())
}

fn coordinator(sim: &Sim) -> NodeId {
    let is_coordinator = |node: &NodeId| leads(sim, *node, METADATA_GROUP);
    sim.map().members(METADATA_GROUP).find(is_coordinator).expect("the metadata group is led")
}

#[test]
fn a_leader_that_loses_large_packets_gives_up_its_place_and_does_not_take_it_back() {
    run(
        || with_default_settings(3, 1),
        async |sim| {
            sim.world().network.narrow.extend([(N0, N1), (N0, N2)]);
            let request = Request::Command { place: PLACE, command: large_command(4000) };
            let response = sim.ask(N1, request, 8 * SECOND).await;
            require!(response.is_some(), "the write was not confirmed");
            sim.sleep(30 * SECOND).await;
            require!(!leads(sim, N0, PLACE), "the leadership has returned to the broken node");
            Ok(())
        },
    );
}

/// The leader has nothing large to commit, since nothing large reaches it.
#[test]
fn a_leader_that_no_large_packet_reaches_gives_up_its_place() {
    for loses_its_own_too in [false, true] {
        run(
            || with_default_settings(4, 1),
            async |sim| {
                for node in [N1, N2, N3] {
                    let own = loses_its_own_too.then_some((N0, node));
                    sim.world().network.narrow.extend(own.into_iter().chain([(node, N0)]));
                }
                write_within(sim, N3, 4000, 15 * SECOND).await?;
                sim.sleep(120 * SECOND).await;
                write_within(sim, N3, 4000, 15 * SECOND).await
            },
        );
    }
}

/// Each short pause makes the sender ask who leads, and so the leader tests its links with large packets.
#[test]
fn small_writes_do_not_wait_for_the_test_of_links_that_lose_large_packets() {
    run(
        || with_default_settings(4, 1),
        async |sim| {
            write_within(sim, N3, 1, SECOND).await?;
            for from in sim.nodes() {
                let links = sim.nodes().into_iter().map(|to| (from, to));
                sim.world().network.narrow.extend(links);
            }
            sim.world().network.narrow_hold_up = 5 * SECOND;
            for number in 0..200 {
                if number % 50 == 0 {
                    sim.world().pause(N0, SECOND * 12 / 10);
                }
                write_within(sim, N3, 1, 3 * SECOND).await?;
                sim.sleep(SECOND / 5).await;
            }
            Ok(())
        },
    );
}

/// The edit begins by reading the map, which commits nothing large.
#[test]
fn the_map_can_be_edited_although_no_large_packet_leaves_the_coordinator() {
    run(
        || with_default_settings(9, 100),
        async |sim| {
            let coordinator = coordinator(sim);
            let others = sim.nodes().into_iter().filter(|node| *node != coordinator);
            sim.world().network.narrow.extend(others.map(|node| (coordinator, node)));
            let request = Request::EditMap(Edit::AddTable("ledger".into()));
            require!(sim.ask(N1, request, 15 * SECOND).await.is_some(), "there was no answer");
            Ok(())
        },
    );
}

#[test]
fn a_large_command_crosses_a_slow_link_once_and_unseats_no_leader() {
    const BYTES: usize = 2_000_000;
    run(
        || with_default_settings(3, 1),
        async |sim| {
            sim.world().network.bytes_per_second = 200_000;
            let request = Request::Command { place: PLACE, command: large_command(BYTES) };
            require!(sim.ask(N1, request, 30 * SECOND).await.is_some(), "there was no answer");
            let sent = sim.world().host(N1).sent.bytes as usize;
            require!(sent < BYTES * 3 / 2 && leads(sim, N0, PLACE), "{sent} bytes were sent");
            Ok(())
        },
    );
}

async fn remove(sim: &Sim, node: NodeId) -> Checked {
    edit(sim, Edit::DrainNode(node)).await?;
    let is_removed = || sim.map().membership(node) == Membership::Removed;
    wait_until(sim, "the node is removed", is_removed).await
}

#[test]
fn a_replica_moves_to_a_node_that_its_leader_cannot_reach() {
    run(
        || with_default_settings(4, 1),
        async |sim| {
            cut(sim, N0, N3);
            remove(sim, N2).await
        },
    );
}

/// The leader is the only replica that reaches both others, and the only one that misses the newcomer.
#[test]
fn a_replica_moves_although_every_possible_leader_misses_some_member() {
    run(
        || with_default_settings(4, 1),
        async |sim| {
            cut(sim, N1, N2);
            cut(sim, N0, N3);
            sim.sleep(5 * SECOND).await;
            remove(sim, N0).await
        },
    );
}

/// The same, but the leader hears the newcomer, and only fails to get a snapshot to it.
#[test]
fn a_replica_moves_although_the_only_leader_that_can_fill_the_newcomer_misses_a_member() {
    run(
        || with_default_settings(4, 1),
        async |sim| {
            write(sim, PLACE).await;
            cut(sim, N1, N2);
            sim.world().network.lasting_cuts.extend([N0, N2].map(|from| (from, N3, Lane::Bulk)));
            sim.sleep(25 * SECOND).await;
            edit(sim, Edit::DrainNode(N2)).await?;
            sim.sleep(60 * SECOND).await;
            require!(sim.map().replicas(PLACE).contains(&N3), "the replica has not moved");
            Ok(())
        },
    );
}

/// The coordinator must hear a replica that is cut off from the others, or it would replace it as a silent one.
fn place_apart_from_the_coordinator(sim: &Sim) -> (PlaceId, [NodeId; 3]) {
    let (map, coordinator) = (sim.map(), coordinator(sim));
    let place = map.place_ids().find(|it| !map.replicas(*it).contains(&coordinator));
    let place = place.expect("no node holds every place");
    (place, map.replicas(place).try_into().expect("it has three replicas"))
}

#[test]
fn a_replica_that_has_restarted_and_is_cut_off_from_both_others_can_be_moved() {
    run(
        || with_default_settings(6, 6),
        async |sim| {
            let (place, [first, second, leaving]) = place_apart_from_the_coordinator(sim);
            [first, second].into_iter().for_each(|node| cut(sim, node, leaving));
            sim.sleep(5 * SECOND).await;
            restart(sim, &[leaving])?;
            sim.sleep(5 * SECOND).await;
            require!(status(sim, leaving).unsettled.contains(&place), "it has recovered");
            remove(sim, leaving).await
        },
    );
}

/// This is K6f, which is among the known issues.
#[test]
#[should_panic(expected = "until the replica is replaced")]
fn a_replica_that_stays_cut_off_from_both_others_is_replaced() {
    run(
        || with_settings(cluster(6, 6), replacing_after(5)),
        async |sim| {
            let (place, [first, second, apart]) = place_apart_from_the_coordinator(sim);
            [first, second].into_iter().for_each(|node| cut(sim, node, apart));
            let is_replaced = || !sim.map().replicas(place).contains(&apart);
            wait_until(sim, "the replica is replaced", is_replaced).await
        },
    );
}

/// The other two have excluded the old replica, so they ignore the newcomer too while it has a vote.
#[test]
fn a_replica_that_is_cut_off_from_both_others_moves_although_the_newcomer_restarts() {
    run(
        || with_default_settings(6, 6),
        async |sim| {
            let (place, [first, second, leaving]) = place_apart_from_the_coordinator(sim);
            [first, second].into_iter().for_each(|node| cut(sim, node, leaving));
            sim.sleep(5 * SECOND).await;
            let fault = async {
                while !sim.map().configuration(place).is_joint() {
                    sim.sleep(SECOND / 10_000).await;
                }
                let newcomer = sim.map().configuration(place).newcomer().expect("it is joint");
                sim.world().stop(newcomer, Stop::Killed)?;
                sim.sleep(SECOND / 2).await;
                sim.world().start(newcomer)
            };
            let (removed, restarted) = join(remove(sim, leaving), fault).await;
            restarted.and(removed)
        },
    );
}

#[test]
fn a_move_to_a_node_that_no_replica_can_reach_is_tried_elsewhere() {
    run(
        || with_default_settings(9, 1),
        async |sim| {
            edit(sim, Edit::DrainNode(N2)).await?;
            let arrival = || sim.map().slot_assignment(PLACE).arrival;
            wait_until(sim, "the move has begun", || arrival().is_some()).await?;
            let newcomer = arrival().expect("it has begun").node;
            [N0, N1, N2].into_iter().for_each(|node| cut(sim, node, newcomer));
            remove(sim, N2).await?;
            require!(!sim.map().replicas(PLACE).contains(&newcomer), "the slot went to it anyway");
            Ok(())
        },
    );
}

#[test]
fn a_dead_node_is_replaced_although_the_coordinator_cannot_reach_a_neighbour_of_it() {
    run(
        || with_settings(cluster(16, 16), replacing_after(5)),
        async |sim| {
            let (unheard, dead) = (NodeId(7), NodeId(8));
            cut(sim, coordinator(sim), unheard);
            sim.world().stop(dead, Stop::PowerLost)?;
            wait_until(sim, "it is replaced", || sim.map().groups_at(dead).next().is_none()).await
        },
    );
}

/// Three short pauses make a node take itself to be short of CPU for a few seconds.
async fn hiccup(sim: &Sim, node: NodeId, times: u32) {
    for _ in 0..times {
        sim.world().pause(node, SECOND * 45 / 100);
        sim.sleep(SECOND * 6 / 10).await;
    }
}

#[test]
fn the_end_of_the_coordinators_slowdown_cancels_no_move() {
    run(
        || with_default_settings(130, 1),
        async |sim| {
            Client::new(sim).command(PLACE, large_command(2_000_000)).await;
            sim.sleep(25 * SECOND).await;
            sim.world().network.bytes_per_second = 100_000;
            let coordinator = coordinator(sim);
            edit(sim, Edit::DrainNode(N2)).await?;
            sim.sleep(SECOND).await;
            let before = sim.map().slot_assignment(PLACE);
            require!(before.arrival.is_some(), "no move is under way");
            hiccup(sim, coordinator, 4).await;
            sim.sleep(10 * SECOND).await;
            require!(sim.map().slot_assignment(PLACE) == before, "the move was cancelled");
            Ok(())
        },
    );
}

/// Moves the group's last replica so slowly that the fault has led to an exclusion before the joint stage.
/// The fault is given the group's three nodes.
fn move_despite(place: PlaceId, fault: impl Fn(&Sim, [NodeId; 3]) -> Checked) {
    run(
        || with_default_settings(4, 1),
        async |sim| {
            let [first, second, leaving] = sim.map().replicas(place)[..] else { unreachable!() };
            sim.world().network.narrow.extend([first, second, leaving].map(|node| (node, N3)));
            Client::new(sim).command(place, large_command(4000)).await;
            edit(sim, Edit::DrainNode(leaving)).await?;
            let arrival = || sim.map().slot_assignment(place).arrival;
            wait_until(sim, "the move has begun", || arrival().is_some()).await?;
            sim.sleep(SECOND).await;
            fault(sim, [first, second, leaving])?;
            sim.sleep(4 * SECOND).await;
            require!(arrival().is_some_and(|it| it.stage == Stage::Learning), "it was too quick");
            sim.world().network.narrow.clear();
            wait_until(sim, "the move has ended", || arrival().is_none()).await?;
            sim.sleep(3 * SECOND).await;
            restart(sim, &[first])?;
            write(sim, place).await;
            Ok(())
        },
    );
}

#[test]
fn the_metadata_group_serves_on_when_a_replica_that_stays_dies_during_a_move() {
    move_despite(METADATA_GROUP, |sim, [_, second, _]| sim.world().stop(second, Stop::PowerLost));
}

#[test]
fn a_place_serves_on_when_a_replica_that_stays_is_cut_off_during_a_move() {
    move_despite(PLACE, |sim, [first, second, leaving]| {
        [first, leaving].into_iter().for_each(|node| cut(sim, node, second));
        Ok(())
    });
}

#[test]
fn a_replica_that_is_cut_off_from_both_others_can_be_moved() {
    move_despite(PLACE, |sim, [first, second, leaving]| {
        [first, second].into_iter().for_each(|node| cut(sim, node, leaving));
        Ok(())
    });
}

#[test]
fn an_exclusion_ends_although_the_link_between_the_allies_has_been_cut() {
    run(
        || with_default_settings(3, 1),
        async |sim| {
            sim.world().stop(N2, Stop::PowerLost)?;
            sim.sleep(5 * SECOND).await;
            cut(sim, N0, N1);
            sim.sleep(2 * SECOND).await;
            sim.world().start(N2)?;
            write(sim, PLACE).await;
            Ok(())
        },
    );
}

/// Once n0 and n1 have excluded n2, n1 loses its link to n0, and one direction of its control lane to n2.
/// Then n0 can serve only with n2, and needs n1 to release it.
fn end_an_exclusion_without_the_control_lane(from: NodeId, to: NodeId) {
    run(
        || with_default_settings(4, 4),
        async |sim| {
            isolate(sim, &[N2]);
            sim.sleep(5 * SECOND).await;
            heal(sim);
            cut(sim, N0, N1);
            sim.world().network.lasting_cuts.extend([(from, to, Lane::Control)]);
            sim.sleep(2 * SECOND).await;
            write_within(sim, N0, 1, 30 * SECOND).await
        },
    );
}

#[test]
fn an_ally_that_hears_no_member_ends_an_exclusion_by_a_detour() {
    end_an_exclusion_without_the_control_lane(N1, N2);
}

#[test]
fn an_ally_that_no_member_reaches_is_asked_by_a_detour_to_end_an_exclusion() {
    end_an_exclusion_without_the_control_lane(N2, N1);
}

/// The replica that it replaces is dead, so it gets the slot before it has a copy.
#[test]
fn a_newcomer_that_is_cut_off_once_it_has_its_slot_is_replaced() {
    run(
        || with_settings(cluster(9, 1), replacing_after(5)),
        async |sim| {
            Client::new(sim).command(PLACE, large_command(200_000)).await;
            sim.world().network.bytes_per_second = 200_000;
            sim.world().stop(N2, Stop::PowerLost)?;
            let has_slot = || !sim.map().replicas(PLACE).contains(&N2);
            wait_until(sim, "a newcomer has the slot", has_slot).await?;
            let newcomer = sim.map().replicas(PLACE)[2];
            [N0, N1].into_iter().for_each(|node| cut(sim, node, newcomer));
            let is_replaced = || !sim.map().replicas(PLACE).contains(&newcomer);
            wait_until(sim, "the newcomer is replaced", is_replaced).await?;
            wait_until_arranged(sim).await
        },
    );
}

#[test]
fn a_forced_removal_ends_the_wait_for_an_ally_that_died_during_an_exclusion() {
    run(
        || with_default_settings(4, 1),
        async |sim| {
            isolate(sim, &[N2]);
            let before = write(sim, PLACE).await;
            sim.sleep(4 * SECOND).await;
            sim.world().stop(N1, Stop::PowerLost)?;
            heal(sim);
            let request = Request::ForceRemoval { node: N1, may_lose: Default::default() };
            sim.ask(N0, request, SECOND).await;
            require!(write(sim, PLACE).await > before, "a write was lost");
            wait_until_arranged(sim).await
        },
    );
}

/// Requires that a write through the node is confirmed in time.
async fn write_within(sim: &Sim, node: NodeId, bytes: usize, time: Duration) -> Checked {
    let request = Request::Command { place: PLACE, command: large_command(bytes) };
    require!(sim.ask(node, request, time).await.is_some(), "the write was not confirmed");
    Ok(())
}

fn restart_a_second_after(how: Stop) {
    run(
        || with_default_settings(3, 1),
        async |sim| {
            sim.world().stop(N0, how)?;
            sim.sleep(SECOND).await;
            restart(sim, &[N1])?;
            write_within(sim, N2, 1, 30 * SECOND).await
        },
    );
}

#[test]
fn a_place_serves_after_a_restart_just_after_a_crash() {
    restart_a_second_after(Stop::Killed);
}

#[test]
fn a_place_serves_after_a_planned_restart_just_after_a_power_cut() {
    run(
        || with_default_settings(3, 1),
        async |sim| {
            sim.world().stop(N0, Stop::PowerLost)?;
            sim.sleep(SECOND * 14 / 10).await;
            sim.world().want_stop(N1);
            let may_stop = || sim.world().host(N1).node().is_some_and(Node::may_stop);
            wait_until(sim, "it may stop", may_stop).await?;
            restart(sim, &[N1])?;
            write_within(sim, N2, 1, 30 * SECOND).await
        },
    );
}

/// Each node is in turn the one that is paused, and each other the one that dies as the pause ends.
fn die_after_a_pause_of(pause: Duration) {
    for [paused, dead] in [[N0, N1], [N1, N0], [N2, N1]] {
        run(
            || with_default_settings(3, 1),
            async |sim| {
                sim.world().pause(paused, pause);
                sim.sleep(pause).await;
                sim.world().stop(dead, Stop::Killed)?;
                write_within(sim, paused, 1, 30 * SECOND).await
            },
        );
    }
}

#[test]
fn a_place_serves_when_a_node_dies_at_the_end_of_a_short_pause_of_another() {
    die_after_a_pause_of(SECOND);
}

#[test]
fn a_place_serves_when_a_node_is_stopped_during_a_short_pause_of_another() {
    for [paused, stopped] in [[N0, N1], [N2, N0], [N2, N1]] {
        run(
            || with_default_settings(3, 1),
            async |sim| {
                sim.world().pause(paused, SECOND * 17 / 10);
                sim.sleep(SECOND * 12 / 10).await;
                sim.world().want_stop(stopped);
                let may_stop = || sim.world().host(stopped).node().is_none_or(Node::may_stop);
                wait_until(sim, "it may stop", may_stop).await?;
                sim.world().stop(stopped, Stop::Killed)?;
                write_within(sim, paused, 1, 30 * SECOND).await
            },
        );
    }
}

#[test]
fn a_node_may_die_as_soon_as_another_has_recovered() {
    for dead in [N0, N1] {
        run(
            || with_default_settings(3, 1),
            async |sim| {
                sim.world().stop(N2, Stop::Killed)?;
                sim.sleep(4 * SECOND).await;
                sim.world().start(N2)?;
                while sim.world().host(N2).status().is_none_or(|it| it.recovering > 0) {
                    sim.sleep(SECOND / 10_000).await;
                }
                sim.world().stop(dead, Stop::Killed)?;
                write_within(sim, N2, 1, 30 * SECOND).await
            },
        );
    }
}

/// This is what `status --wait-healthy` waits for. The paused node itself has nothing to recover.
#[test]
fn a_node_may_die_as_soon_as_the_statuses_show_that_a_paused_one_is_readmitted() {
    for dead in [N0, N1] {
        run(
            || with_default_settings(3, 1),
            async |sim| {
                sim.world().pause(N2, 4 * SECOND);
                sim.sleep(4 * SECOND).await;
                let is_awaited = |it: Status| {
                    it.readmitting > 0 || it.led.iter().any(|led| led.far_behind.contains(&N2))
                };
                while [N0, N1].into_iter().any(|node| is_awaited(status(sim, node))) {
                    sim.sleep(SECOND / 10_000).await;
                }
                sim.world().stop(dead, Stop::Killed)?;
                write_within(sim, N2, 1, 30 * SECOND).await
            },
        );
    }
}

/// The leader loses its quorum, but the replica that is leaving still hears it, and the others need that vote.
#[test]
fn a_leader_that_has_stepped_down_in_the_joint_stage_is_not_waited_for() {
    run(
        || with_default_settings(4, 1),
        async |sim| {
            let leader = coordinator(sim);
            let leaving = sim.map().members(METADATA_GROUP).filter(|it| *it != leader).last();
            let leaving = leaving.expect("it has three");
            let fault = async {
                while !sim.map().configuration(METADATA_GROUP).is_joint() {
                    sim.sleep(SECOND / 10_000).await;
                }
                let others = sim.nodes().into_iter().filter(|it| ![leader, leaving].contains(it));
                others.for_each(|node| cut(sim, leader, node));
            };
            join(edit(sim, Edit::DrainNode(leaving)), fault).await.0?;
            let has_left = || !sim.map().replicas(METADATA_GROUP).contains(&leaving);
            wait_until(sim, "the move has ended", has_left).await
        },
    );
}

/// The fault strikes as soon as any node has the joint configuration.
#[test]
fn the_metadata_group_finishes_a_move_whichever_member_dies_in_its_joint_stage() {
    for member in 0..4 {
        run(
            || with_settings(cluster(5, 1), replacing_after(8)),
            async |sim| {
                let leaving = sim.map().replicas(METADATA_GROUP)[2];
                let fault = async {
                    while !sim.map().configuration(METADATA_GROUP).is_joint() {
                        sim.sleep(SECOND / 10_000).await;
                    }
                    let dead = sim.map().members(METADATA_GROUP).nth(member).expect("it has four");
                    sim.world().stop(dead, Stop::PowerLost).map(|()| dead)
                };
                let (edited, dead) = join(edit(sim, Edit::DrainNode(leaving)), fault).await;
                let (_, dead) = (edited?, dead?);
                let holds_nothing = |node| sim.map().groups_at(node).next().is_none();
                wait_until(sim, "both are replaced", || {
                    [leaving, dead].into_iter().all(holds_nothing)
                })
                .await?;
                write(sim, METADATA_GROUP).await;
                Ok(())
            },
        );
    }
}

#[test]
fn a_leader_that_loses_large_packets_takes_its_place_back_only_once_it_is_mended() {
    run(
        || with_default_settings(3, 1),
        async |sim| {
            sim.world().network.narrow.extend([(N0, N1), (N0, N2)]);
            write_within(sim, N1, 4000, 8 * SECOND).await?;
            sim.sleep(90 * SECOND).await;
            require!(!leads(sim, N0, PLACE), "it leads again");
            sim.world().network.narrow.clear();
            sim.sleep(40 * SECOND).await;
            require!(leads(sim, N0, PLACE), "it does not lead although its links are mended");
            Ok(())
        },
    );
}

#[test]
fn a_leader_resigns_if_it_cannot_fill_one_follower_and_does_not_hear_the_other() {
    run(
        || with_default_settings(3, 1),
        async |sim| {
            cut(sim, N0, N2);
            sim.world().network.lasting_cuts.insert((N0, N1, Lane::Normal));
            write_within(sim, N1, 1, 20 * SECOND).await
        },
    );
}

#[test]
fn a_slow_transfer_in_one_lane_does_not_hide_that_another_is_cut() {
    run(
        || with_default_settings(3, 2),
        async |sim| {
            sim.world().network.bytes_per_second = 100_000;
            sim.world().network.lasting_cuts.extend([N1, N2].map(|to| (N0, to, Lane::Normal)));
            let slow = Request::Command { place: PlaceId(1), command: large_command(4_000_000) };
            let writing = write_within(sim, N1, 1, 20 * SECOND);
            join(sim.ask(N0, slow, 20 * SECOND), writing).await.1
        },
    );
}

/// Lets no snapshot reach the first few nodes that are chosen to replace a dead replica.
fn replace_a_dead_replica_beside(unreachable_count: usize) {
    run(
        || with_settings(cluster(4 + unreachable_count as u32, 1), replacing_after(8)),
        async |sim| {
            sim.world().stop(N2, Stop::PowerLost)?;
            let mut unfit = vec![N2];
            let newcomer = || sim.map().configuration(PLACE).newcomer();
            while unfit.len() <= unreachable_count {
                if let Some(node) = newcomer().filter(|it| !unfit.contains(it)) {
                    let cuts = [N0, N1].map(|from| (from, node, Lane::Bulk));
                    sim.world().network.lasting_cuts.extend(cuts);
                    unfit.push(node);
                }
                sim.sleep(SECOND / 10_000).await;
            }
            sim.sleep((200 * SECOND).saturating_sub(sim.now())).await;
            for node in sim.map().members(PLACE) {
                let is_stuck =
                    unfit.contains(&node) || status(sim, node).unsettled.contains(&PLACE);
                require!(!is_stuck, "the newcomer keeps a slot that it cannot fill");
            }
            Ok(())
        },
    );
}

#[test]
fn a_dead_replica_is_replaced_elsewhere_if_no_snapshot_reaches_the_first_newcomer() {
    replace_a_dead_replica_beside(1);
}

#[test]
fn a_dead_replica_is_replaced_elsewhere_if_no_snapshot_reaches_the_second_newcomer_either() {
    replace_a_dead_replica_beside(2);
}

/// By then the coordinator has forgotten why the slot had to leave the first.
#[test]
fn a_dead_replica_is_replaced_in_the_end_if_no_snapshot_reaches_five_newcomers() {
    replace_a_dead_replica_beside(5);
}

#[test]
fn a_newcomer_that_has_its_slot_is_not_given_up_while_its_snapshots_are_moving() {
    run(
        || with_settings(cluster(5, 5), replacing_after(8)),
        async |sim| {
            let places: Vec<_> =
                sim.map().groups_at(N2).filter(|it| *it != METADATA_GROUP).collect();
            for place in &places {
                Client::new(sim).command(*place, large_command(3_000_000)).await;
            }
            sim.sleep(25 * SECOND).await;
            sim.world().network.bytes_per_second = 50_000;
            sim.world().stop(N2, Stop::PowerLost)?;
            let has_left = || sim.map().groups_at(N2).next().is_none();
            wait_until(sim, "the newcomers have their slots", has_left).await?;
            let assignments =
                || Vec::from_iter(places.iter().map(|it| sim.map().slot_assignment(*it)));
            let before = assignments();
            require!(before.iter().all(|it| it.arrival.is_some()), "the copies were too quick");
            sim.sleep(40 * SECOND).await;
            require!(assignments() == before, "a slot has moved on");
            Ok(())
        },
    );
}

/// It needs the learner's answer, which comes by a detour, and only it can cancel the move.
#[test]
fn a_cluster_of_one_that_cannot_reach_its_first_newcomer_serves_after_a_restart() {
    run(
        || with_default_settings(1, 1),
        async |sim| {
            let added = [add_node(sim).await?, add_node(sim).await?];
            added.into_iter().try_for_each(|node| sim.world().start(node))?;
            let newcomer = || sim.map().configuration(METADATA_GROUP).newcomer();
            wait_until(sim, "the move has begun", || newcomer().is_some()).await?;
            cut(sim, N0, newcomer().expect("it has begun"));
            sim.sleep(SECOND / 10).await;
            let stage = sim.map().configuration(METADATA_GROUP).arrival.map(|it| it.stage);
            require!(stage == Some(Stage::Learning), "the move is in the stage {stage:?}");
            restart(sim, &[N0])?;
            sim.sleep(5 * SECOND).await;
            edit_the_map_within(sim, N0, 120 * SECOND).await
        },
    );
}

#[test]
fn a_leader_that_has_handed_over_leads_again_soon_after_its_links_are_mended() {
    run(
        || with_default_settings(4, 1),
        async |sim| {
            sim.world().network.narrow.extend([N1, N2, N3].map(|node| (node, N0)));
            write_within(sim, N3, 4000, 15 * SECOND).await?;
            sim.world().network.narrow.clear();
            wait_until(sim, "it leads again", || leads(sim, N0, PLACE)).await
        },
    );
}

// The tests from here on show known issues, and are expected to fail.

#[test]
#[should_panic(expected = "the write was not confirmed")]
fn a_place_serves_after_a_crash_and_restart_just_after_a_power_cut() {
    restart_a_second_after(Stop::PowerLost);
}

#[test]
#[should_panic(expected = "the write was not confirmed")]
fn a_place_serves_when_a_node_dies_at_the_end_of_a_long_pause_of_another() {
    die_after_a_pause_of(4 * SECOND);
}

#[test]
#[should_panic(expected = "the write was not confirmed")]
fn a_place_serves_when_a_disk_hangs_at_the_end_of_a_long_pause_of_another_node() {
    run(
        || with_default_settings(3, 1),
        async |sim| {
            sim.world().pause(N2, 4 * SECOND);
            sim.sleep(3 * SECOND).await;
            sim.world().hang_disk(N1);
            write_within(sim, N2, 1, 30 * SECOND).await
        },
    );
}

/// Requires that the node is removed within two minutes.
async fn remove_at_leisure(sim: &Sim, node: NodeId) -> Checked {
    edit(sim, Edit::DrainNode(node)).await?;
    sim.sleep(120 * SECOND).await;
    require!(sim.map().membership(node) == Membership::Removed, "the node is not removed");
    Ok(())
}

#[test]
#[should_panic(expected = "the node is not removed")]
fn a_node_is_removed_beside_a_replica_that_has_restarted_and_is_cut_off_from_both_others() {
    run(
        || with_default_settings(6, 6),
        async |sim| {
            let (map, coordinator) = (sim.map(), coordinator(sim));
            let place = map.place_ids().find(|it| !map.replicas(*it).contains(&coordinator));
            let place = place.expect("no node holds every place");
            let [first, leaving, apart] = map.replicas(place)[..] else { unreachable!() };
            [first, leaving].into_iter().for_each(|node| cut(sim, node, apart));
            sim.sleep(5 * SECOND).await;
            restart(sim, &[apart])?;
            sim.sleep(5 * SECOND).await;
            remove_at_leisure(sim, leaving).await
        },
    );
}

/// The map of a hundred places is a large packet.
#[test]
#[should_panic(expected = "the node is not removed")]
fn a_node_is_removed_beside_one_that_no_new_map_reaches() {
    run(
        || with_default_settings(9, 100),
        async |sim| {
            let others = sim.nodes().into_iter().filter(|node| *node != N1);
            sim.world().network.narrow.extend(others.map(|node| (node, N1)));
            remove_at_leisure(sim, N2).await
        },
    );
}

/// Makes the edits, and returns as soon as some node has the metadata group's joint configuration.
async fn reach_the_joint_stage(sim: &Sim, edits: impl Future<Output = Checked>) -> Checked {
    let joint_stage = async {
        while !sim.map().configuration(METADATA_GROUP).is_joint() {
            sim.sleep(SECOND / 10_000).await;
        }
    };
    join(edits, joint_stage).await.0
}

async fn edit_the_map_within(sim: &Sim, node: NodeId, time: Duration) -> Checked {
    let request = Request::EditMap(Edit::AddTable("ledger".into()));
    require!(sim.ask(node, request, time).await.is_some(), "the map cannot be edited");
    Ok(())
}

/// The two old members that are left can talk. But the one with the longer log needs the newcomer's vote.
#[test]
#[should_panic(expected = "the map cannot be edited")]
fn the_metadata_group_bears_a_death_in_its_joint_stage_beside_a_cut_link_to_the_newcomer() {
    run(
        || with_default_settings(4, 1),
        async |sim| {
            let dead = coordinator(sim);
            let others = Vec::from_iter(sim.map().members(METADATA_GROUP).filter(|it| *it != dead));
            let [staying, leaving] = others[..] else { unreachable!() };
            cut(sim, staying, N3);
            let drain = async { edit(sim, Edit::DrainNode(leaving)).await.map(drop) };
            reach_the_joint_stage(sim, drain).await?;
            cut(sim, dead, leaving);
            sim.sleep(SECOND / 10).await;
            sim.world().stop(dead, Stop::PowerLost)?;
            sim.sleep(5 * SECOND).await;
            edit_the_map_within(sim, staying, 120 * SECOND).await
        },
    );
}

/// Both nodes reach a third, but a group's entries take no detour.
#[test]
#[should_panic(expected = "the map cannot be edited")]
fn a_cluster_of_one_grows_although_the_link_to_its_first_newcomer_is_cut() {
    run(
        || with_default_settings(1, 1),
        async |sim| {
            let add = async {
                let added = [add_node(sim).await?, add_node(sim).await?];
                added.into_iter().try_for_each(|node| sim.world().start(node))
            };
            reach_the_joint_stage(sim, add).await?;
            cut(sim, N0, sim.map().configuration(METADATA_GROUP).newcomer().expect("it is joint"));
            sim.sleep(5 * SECOND).await;
            edit_the_map_within(sim, N0, 120 * SECOND).await
        },
    );
}

#[test]
fn two_founders_serve_although_the_third_dies_before_it_has_answered_them() {
    let sim = &Sim::unobserved(cluster(3, 1));
    let told = sim.drive(async {
        let links = [N1, N2].into_iter().flat_map(|node| [(N0, node), (node, N0)]);
        sim.world().network.cuts.extend(links);
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
        sim.sleep(5 * SECOND).await;
        sim.world().stop(N0, Stop::PowerLost)?;
        let write = Request::Command { place: PlaceId(0), command: Command::OpenSession };
        let response = sim.ask(N1, write, 5 * SECOND).await;
        require!(matches!(response, Some(Response::Reply(_))), "it answers {response:?}");
        Ok(())
    });
    assert_eq!(told, Ok(()));
}
