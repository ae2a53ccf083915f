//! A node is removed in the middle of another change to the cluster.

use std::collections::BTreeSet;

use waypoint_node::{BlobKey, METADATA_GROUP, Request, Watermark};

use super::*;
use crate::world::{Host, Stop, Weather};

async fn destroy_and_remove(sim: &Sim, node: NodeId) -> Checked {
    sim.world().stop(node, Stop::PowerLost)?;
    edit(sim, Edit::ForceRemoval { node, may_lose: BTreeSet::new() }).await.map(drop)
}

/// Waits until the replica slot of some place moves from `from` to `to`, and returns that place.
async fn wait_for_a_move(sim: &Sim, from: NodeId, to: NodeId) -> Result<PlaceId, String> {
    let moving = || sim.map().arrivals().find(|(_, it)| (it.from, it.node) == (Some(from), to));
    wait_until(sim, "a replica moves", || moving().is_some()).await?;
    Ok(moving().expect("it was there just now").0)
}

#[test]
fn a_removed_newcomers_slot_goes_back_to_the_node_that_was_handing_it_over() {
    run(
        || cluster(3, 9),
        async |sim| {
            let newcomer = add_node(sim).await?;
            sim.world().start(newcomer)?;
            let place = wait_for_a_move(sim, N0, newcomer).await?;
            destroy_and_remove(sim, newcomer).await?;
            wait_until_arranged(sim).await?;
            require!(sim.map().replicas(place).contains(&N0), "the slot was not filled");
            write(sim, place).await;
            Ok(())
        },
    );
}

/// n0 leads a place, hands its slot to a newcomer, and gets it back empty when the newcomer is removed.
/// Its follower n2 is cut off as soon as the newcomer has its answer, so n0 is a voter in every map that
/// n2 sees.
#[test]
fn a_follower_stops_following_a_leader_that_left_and_came_back_in_maps_that_it_skipped() {
    let scenario = || {
        let mut scenario = cluster(3, 9);
        // Otherwise n2 would take its leader for dead, and stop following it for that reason.
        scenario.settings.dead_after = 1000 * SECOND;
        scenario
    };
    run(scenario, async |sim| {
        let newcomer = add_node(sim).await?;
        let delay = 60 * SECOND;
        let copies_arrive_at = sim.now() + delay;
        sim.world().network.weather.push(Weather::LateCopies { delay });
        for place in sim.places() {
            write(sim, place).await;
        }
        sim.sleep(SECOND).await;
        sim.world().network.weather.clear();
        let copies_end_at = sim.now() + delay;
        let led_by_n0: Vec<PlaceId> =
            sim.places().into_iter().filter(|it| leads(sim, N0, *it)).collect();

        sim.world().start(newcomer)?;
        let is_joint = |place: &PlaceId| sim.map().configuration(*place).is_joint();
        wait_until(sim, "the newcomer gets a vote", || led_by_n0.iter().any(is_joint)).await?;
        isolate(sim, &[N2]);
        sim.sleep(SECOND / 100).await;
        let old_version = status(sim, N2).map_version;
        let has_left = |place: &&PlaceId| !sim.map().replicas(**place).contains(&N0);
        wait_until(sim, "a leader leaves", || led_by_n0.iter().any(|it| has_left(&it))).await?;
        let place = *led_by_n0.iter().find(has_left).expect("it was there just now");
        destroy_and_remove(sim, newcomer).await?;
        wait_until(sim, "it comes back", || sim.map().replicas(place).contains(&N0)).await?;
        require!(status(sim, N2).map_version == old_version, "n2 has not skipped the maps");

        // n2 learns the new map, and then gets late copies of what n0 sent as its leader. Only after
        // that can n1 reach it, and n1 needs its vote.
        heal(sim);
        isolate(sim, &[N1]);
        wait_until(sim, "n2 has the map", || status(sim, N2).map_version == sim.map().version)
            .await?;
        require!(sim.now() < copies_arrive_at, "the copies came too soon");
        sim.sleep(copies_end_at - sim.now()).await;
        sim.world().network.cuts.retain(|(from, to)| *from != N2 && *to != N2);
        sim.at_most(20 * SECOND, write(sim, place)).await.ok_or("the place has no leader")?;
        Ok(())
    });
}

#[test]
fn a_new_metadata_group_is_founded_without_a_drained_node_that_the_lost_one_told_to_exit() {
    run(
        || cluster(9, 2),
        async |sim| {
            // This node has no replicas, so it is drained as soon as it is leaving.
            let (drained, lost) = (NodeId(8), sim.map().metadata_replicas.clone());
            let informed = [&lost[..], &[drained]].concat();
            let survivors: Vec<NodeId> =
                sim.nodes().into_iter().filter(|it| !informed.contains(it)).collect();
            isolate(sim, &survivors);
            let leaving = sim.map().edited(&Edit::DrainNode(drained)).ok().flatten();
            let leaving = leaving.ok_or("n8 cannot leave")?.version;
            sim.ask(lost[0], Request::EditMap(Edit::DrainNode(drained)), 5 * SECOND).await;
            wait_until(sim, "the node exits", || sim.world().host(drained).life().is_none())
                .await?;

            // The others get only the map in which it is leaving, and then the metadata group is lost.
            let leaving = sim.world().maps[&leaving].encode();
            lost.iter().try_for_each(|node| sim.world().stop(*node, Stop::PowerLost))?;
            heal(sim);
            for node in &survivors {
                sim.world().stop(*node, Stop::Killed)?;
                sim.world().host(*node).disk.durable.blobs.insert(BlobKey::Map, leaving.clone());
                sim.world().start(*node)?;
                let is_drained =
                    sim.world().host(*node).node().is_some_and(|it| it.map().is_drained(drained));
                require!(is_drained, "{node} does not think that {drained} is still leaving");
            }
            for node in lost {
                for survivor in &survivors {
                    let removal = Request::ForceRemoval { node, may_lose: [METADATA_GROUP].into() };
                    sim.ask(*survivor, removal, SECOND).await;
                }
            }
            let is_founded = || sim.map().metadata_replicas.iter().all(|it| survivors.contains(it));
            wait_until(sim, "there is a new metadata group", is_founded).await?;
            wait_until_arranged(sim).await
        },
    );
}

/// n0 and n1 exclude n2, and n0 dies or is cut off, and is removed by force. Then `spoil` is given n1's host, and its disk and watermark
/// of that time. n0 comes back, still vouches for n1, and reaches only that.
fn bring_back_a_removed_ally(
    spoil: impl Fn(&mut Host, Stored, Option<Watermark>, Arc<ClusterMap>),
) {
    for has_died in [true, false] {
        run(
            || cluster(4, 1),
            async |sim| {
                sim.world().stop(N2, Stop::Killed)?;
                write(sim, PLACE).await;
                sim.sleep(4 * SECOND).await;
                require!(sim.is_excluded(PLACE, N2), "n2 has not been excluded");
                let old = sim.world().host(N1).disk.durable.clone();
                let old_watermark = sim.world().host(N1).disk.watermark.clone();
                isolate(sim, &[N0]);
                if has_died {
                    sim.world().stop(N0, Stop::PowerLost)?;
                }
                sim.world().start(N2)?;
                sim.world().host(N0).is_written_off = true;
                sim.world().host(N0).is_forced_out = true;
                let may_lose = [METADATA_GROUP, PLACE].into();
                sim.ask(N1, Request::ForceRemoval { node: N0, may_lose }, SECOND).await;
                wait_until(sim, "n0 is removed", || sim.map().removed().contains(&N0)).await?;
                wait_until_arranged(sim).await?;
                let (before, latest) = (write(sim, PLACE).await, sim.map());

                sim.world().stop(N1, Stop::Killed)?;
                sim.world().host(N1).disk.is_bad = true;
                spoil(sim.world().host(N1), old, old_watermark, latest);
                heal(sim);
                isolate(sim, &[N0, N1]);
                [N0, N1].into_iter().try_for_each(|node| sim.world().start(node))?;
                let request = Request::Command { place: PLACE, command: Command::OpenSession };
                let response = sim.ask(N1, request, 10 * SECOND).await;
                require!(response.is_none(), "a second copy of the place gave {response:?}");
                heal(sim);
                wait_until_recovered(sim, N1).await?;
                require!(write(sim, PLACE).await > before, "a write was lost");
                Ok(())
            },
        );
    }
}

#[test]
fn a_removed_ally_does_not_serve_with_an_old_disk() {
    bring_back_a_removed_ally(|host, old, _, _| host.disk.durable = old);
}

#[test]
fn a_removed_ally_does_not_serve_with_an_old_disk_whose_watermark_shows_only_a_later_map() {
    bring_back_a_removed_ally(|host, old, mut watermark, _| {
        let furthest = host.disk.watermark.take().map(|it| it.furthest_map);
        watermark.iter_mut().zip(furthest).for_each(|(it, furthest)| it.furthest_map = furthest);
        (host.disk.durable, host.disk.watermark, host.disk.bookmark) = (old, watermark, None);
    });
}

#[test]
fn a_removed_ally_does_not_serve_with_an_empty_disk() {
    bring_back_a_removed_ally(|host, _, _, _| host.disk.durable = Stored::default());
}

#[test]
fn a_removed_ally_does_not_serve_with_an_empty_disk_beside_the_watermark_of_an_image() {
    bring_back_a_removed_ally(|host, _, watermark, _| {
        let disk = &mut host.disk;
        (disk.durable, disk.watermark, disk.bookmark) = (Stored::default(), watermark, None);
    });
}

#[test]
fn an_emptied_disk_needs_no_excluded_peer_if_its_watermark_shows_no_removal() {
    run(
        || cluster(3, 1),
        async |sim| {
            sim.world().stop(N2, Stop::Killed)?;
            sim.sleep(4 * SECOND).await;
            let before = write(sim, PLACE).await;
            sim.world().stop(N1, Stop::Killed)?;
            sim.world().host(N1).disk.durable = Stored::default();
            sim.world().host(N1).disk.is_bad = true;
            sim.world().start(N1)?;
            wait_until_recovered(sim, N1).await?;
            require!(write(sim, PLACE).await > before, "a write was lost");
            Ok(())
        },
    );
}

/// This is a known issue. To n0 and n1 it looks just like the next test.
#[test]
#[should_panic(expected = "waited in vain until the node has recovered")]
fn a_machine_that_was_installed_afresh_needs_no_excluded_peer() {
    run(
        || cluster(3, 1),
        async |sim| {
            sim.world().stop(N2, Stop::Killed)?;
            sim.sleep(4 * SECOND).await;
            sim.world().stop(N1, Stop::PowerLost)?;
            sim.world().host(N1).disk = Default::default();
            sim.world().host(N1).disk.is_bad = true;
            sim.world().start(N1)?;
            wait_until_recovered(sim, N1).await
        },
    );
}

#[test]
fn a_removed_ally_does_not_serve_with_a_machine_that_was_installed_afresh() {
    bring_back_a_removed_ally(|host, _, _, _| {
        (host.disk.durable, host.disk.watermark) = (Stored::default(), None);
    });
}

#[test]
fn a_removed_ally_does_not_serve_with_an_image_of_a_machine_that_has_the_latest_description() {
    bring_back_a_removed_ally(|host, old, watermark, latest| {
        (host.disk.durable, host.disk.watermark, host.first_map) = (old, watermark, Some(latest));
        host.disk.bookmark = None;
    });
}
