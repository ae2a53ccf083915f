//! An exclusion ends without the ally, by way of nodes outside the group.
//!
//! Every node has places, so that all are neighbours. n0 and n1 exclude n2 from [`PLACE`], and the others are arbiters.

use waypoint_node::{BlobKey, Watermark};
use waypoint_place::VERSION_15;

use super::*;

const SIZES: [u32; 2] = [4, 5];

fn with_each_size(script: impl AsyncFn(&Sim) -> Checked) {
    for nodes in SIZES {
        run(|| cluster(nodes, nodes), &script);
    }
}

fn arbiters(sim: &Sim) -> Vec<NodeId> {
    sim.nodes().split_off(3)
}

async fn exclude_n2(sim: &Sim) -> Checked {
    sim.world().stop(N2, Stop::Killed)?;
    sim.sleep(4 * SECOND).await;
    require!(sim.is_excluded(PLACE, N2), "n2 has not been excluded");
    Ok(())
}

async fn is_served_within(sim: &Sim, node: NodeId, time: Duration) -> bool {
    let request = Request::Command { place: PLACE, command: Command::OpenSession };
    sim.ask(node, request, time).await.is_some()
}

async fn require_service(sim: &Sim) -> Checked {
    require!(is_served_within(sim, N0, 3 * SECOND).await, "the place does not serve");
    Ok(())
}

async fn reboot_the_allies(sim: &Sim) -> Checked {
    [N0, N1].into_iter().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
    [N0, N1].into_iter().try_for_each(|node| sim.world().start(node))?;
    require_service(sim).await
}

/// n1 dies, and n0 goes on with n2. Returns the number of their write.
async fn swap_n1_for_n2(sim: &Sim) -> Result<u64, String> {
    sim.world().stop(N1, Stop::PowerLost)?;
    sim.world().start(N2)?;
    require_service(sim).await?;
    Ok(write(sim, PLACE).await)
}

type Image = (Stored, Option<Watermark>);

fn image_of(sim: &Sim, node: NodeId) -> Image {
    let mut world = sim.world();
    let disk = &world.host(node).disk;
    (disk.durable.clone(), disk.watermark.clone())
}

fn put_back(sim: &Sim, node: NodeId, (stored, watermark): Image) -> Checked {
    sim.world().stop(node, Stop::PowerLost)?;
    sim.world().host(node).disk.watermark = watermark;
    restart_with(sim, node, stored)
}

/// n0 goes back to the exclusion, and n1 returns and still vouches for it, while n2 is down.
async fn check_that_the_allies_wait(sim: &Sim, image: Image, last_write: u64) -> Checked {
    sim.world().stop(N2, Stop::Killed)?;
    put_back(sim, N0, image)?;
    sim.world().start(N1)?;
    require!(!is_served_within(sim, N0, 10 * SECOND).await, "they serve without the last write");
    sim.world().start(N2)?;
    require!(write(sim, PLACE).await > last_write, "a write was lost");
    Ok(())
}

#[test]
fn a_place_serves_when_a_node_dies_before_a_crashed_one_is_back() {
    with_each_size(async |sim| {
        exclude_n2(sim).await?;
        sim.world().stop(N1, Stop::Killed)?;
        sim.sleep(SECOND).await;
        sim.world().start(N2)?;
        require!(is_served_within(sim, N0, SECOND * 6 / 10).await, "the place is slow to serve");
        Ok(())
    });
}

#[test]
fn a_place_serves_when_a_node_dies_or_hangs_at_the_end_of_a_long_pause_of_another() {
    for hangs in [false, true] {
        with_each_size(async |sim| {
            sim.world().pause(N2, 4 * SECOND);
            sim.sleep(3 * SECOND).await;
            match hangs {
                true => sim.world().hang_disk(N1),
                false => sim.world().stop(N1, Stop::PowerLost)?,
            }
            sim.sleep(2 * SECOND).await;
            require_service(sim).await
        });
    }
}

/// Each is killed a second before the last one is back.
#[test]
fn every_place_keeps_serving_while_nodes_are_killed_one_after_another() {
    with_each_size(async |sim| {
        let (mut random, mut down) = (sim.random(), N2);
        exclude_n2(sim).await?;
        for _ in 0..20 {
            let next =
                random.pick(&Vec::from_iter(sim.nodes().into_iter().filter(|it| *it != down)));
            sim.world().stop(next, Stop::Killed)?;
            sim.sleep(SECOND).await;
            let back = std::mem::replace(&mut down, next);
            sim.world().start(back)?;
            sim.sleep(3 * SECOND).await;
            for place in sim.map().groups() {
                let request = Request::Command { place, command: Command::OpenSession };
                let served = sim.ask(back, request, SECOND).await;
                require!(served.is_some(), "{place:?} waits for {down}");
            }
        }
        Ok(())
    });
}

/// Only one arbiter comes back, and it may be late.
#[test]
fn the_allies_serve_after_a_power_cut_that_their_arbiters_share() {
    for allies in [&[N0, N1][..], &[N0], &[N1]] {
        for delay in [Duration::ZERO, 5 * SECOND] {
            with_each_size(async |sim| {
                exclude_n2(sim).await?;
                let mut cut = arbiters(sim).into_iter().chain(allies.iter().copied());
                cut.try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
                allies.iter().try_for_each(|node| sim.world().start(*node))?;
                sim.sleep(delay).await;
                sim.world().start(N3)?;
                require_service(sim).await
            });
        }
    }
}

#[test]
fn the_allies_may_reboot_two_seconds_after_their_arbiters_have_died() {
    with_each_size(async |sim| {
        exclude_n2(sim).await?;
        arbiters(sim).into_iter().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
        sim.sleep(SECOND * 5 / 2).await;
        reboot_the_allies(sim).await
    });
}

#[test]
fn the_allies_take_new_warrants_from_arbiters_that_were_emptied() {
    with_each_size(async |sim| {
        exclude_n2(sim).await?;
        for node in arbiters(sim) {
            restart_with(sim, node, Stored::default())?;
            sim.sleep(2 * SECOND).await;
        }
        reboot_the_allies(sim).await
    });
}

#[test]
fn an_image_from_the_exclusion_does_not_serve_with_the_ally_that_was_left_behind() {
    with_each_size(async |sim| {
        exclude_n2(sim).await?;
        let image = image_of(sim, N0);
        let last_write = swap_n1_for_n2(sim).await?;
        check_that_the_allies_wait(sim, image, last_write).await
    });
}

/// With a fifth node, each arbiter's places can recover while n1 is down.
#[test]
fn arbiters_that_went_back_learn_of_their_revocations_again() {
    run(
        || cluster(5, 5),
        async |sim| {
            exclude_n2(sim).await?;
            let image = image_of(sim, N0);
            let images =
                Vec::from_iter(arbiters(sim).into_iter().map(|it| (it, image_of(sim, it))));
            let last_write = swap_n1_for_n2(sim).await?;
            for (node, image) in images {
                put_back(sim, node, image)?;
                sim.sleep(2 * SECOND).await;
            }
            check_that_the_allies_wait(sim, image, last_write).await
        },
    );
}

#[test]
fn nothing_of_arbiters_is_stored_before_the_upgrade_is_final() {
    let older = || {
        let mut scenario = cluster(5, 5);
        Arc::make_mut(&mut scenario.map).cluster_version = VERSION_15;
        scenario
    };
    run(older, async |sim| {
        exclude_n2(sim).await?;
        sim.world().stop(N1, Stop::Killed)?;
        sim.world().start(N2)?;
        sim.sleep(4 * SECOND).await;
        for (stored, _) in sim.nodes().into_iter().map(|node| image_of(sim, node)) {
            let mut warrants = stored.groups.values().map(|group| &group.exclusion.warrants);
            require!(warrants.all(|it| *it == Default::default()), "a warrant is stored");
            require!(!stored.blobs.contains_key(&BlobKey::Revocations), "a revocation is stored");
        }
        Ok(())
    });
}
