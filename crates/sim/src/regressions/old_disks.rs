//! A node starts with an old or empty disk, or none of its own yet. One such disk must halt nothing.

use waypoint_node::{BlobKey, Response};

use super::*;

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
