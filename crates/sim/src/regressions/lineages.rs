//! A node's disk matches its bookmark, so only its neighbours can tell whether both are old.

use super::*;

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
fn disks_that_go_back_with_their_watermarks_halt_if_their_bookmarks_are_ahead() {
    run(
        || cluster(3, 1),
        async |sim| {
            write(sim, PLACE).await;
            sim.sleep(SECOND).await;
            sim.world().stop(N2, Stop::Killed)?;
            let copies = [N0, N1].map(|node| {
                let mut world = sim.world();
                let disk = &world.host(node).disk;
                (node, disk.durable.clone(), disk.watermark.clone())
            });
            write(sim, PLACE).await;
            [N0, N1].into_iter().try_for_each(|node| sim.world().stop(node, Stop::Killed))?;
            for (node, stored, watermark) in copies {
                let mut world = sim.world();
                let disk = &mut world.host(node).disk;
                (disk.durable, disk.watermark, disk.is_bad) = (stored, watermark, true);
            }
            [N0, N1, N2].into_iter().try_for_each(|node| sim.world().start(node))?;
            check_that_it_has_halted(sim, PLACE, N0, Halt::MayBeBehind).await
        },
    );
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

#[test]
fn a_process_that_is_killed_just_after_its_first_sync_still_needs_no_dead_peer() {
    run(
        || cluster(3, 1),
        async |sim| {
            let before = write(sim, PLACE).await;
            sim.sleep(SECOND).await;
            [N0, N1, N2].into_iter().try_for_each(|node| sim.world().stop(node, Stop::Killed))?;
            let kept = sim.world().host(N1).disk.bookmark;
            for _ in 0..2 {
                let earlier = sim.world().host(N1).disk.durable.clone();
                sim.world().host(N1).disk.slowness = SECOND / 10;
                sim.world().start(N1)?;
                let is_writing = || sim.world().host(N1).disk.has_unsynced_writes();
                wait_until(sim, "n1 writes", is_writing).await?;
                sim.world().pause(N1, 10 * SECOND);
                sim.sleep(SECOND).await;
                require!(sim.world().host(N1).disk.durable != earlier, "n1 has synced nothing");
                sim.world().stop(N1, Stop::Killed)?;
            }
            require!(sim.world().host(N1).disk.bookmark == kept, "n1 has kept a new bookmark");
            [N1, N2].into_iter().try_for_each(|node| sim.world().start(node))?;
            let after = sim.at_most(20 * SECOND, write(sim, PLACE)).await;
            require!(after > Some(before), "the place waits for n0");
            Ok(())
        },
    );
}
