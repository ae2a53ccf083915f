//! The whole metadata group goes back to old disks, and another node still has a later map.

use waypoint_node::{AccessEdit, Owner, Response, SealKey, TokenHash};

use super::*;
use crate::world::Stop;

fn grant(number: u8) -> Edit {
    let owner = Owner {
        name: format!("owner-{number}").into(),
        tables: None,
        ceilings: Limits::default(),
        terms: Default::default(),
    };
    Edit::Access(AccessEdit::Grant(
        TokenHash([number; 32]),
        owner,
        SealKey([number; 32]),
        Default::default(),
    ))
}

async fn grant_token(sim: &Sim, number: u8) -> Result<Arc<ClusterMap>, String> {
    edit(sim, grant(number)).await
}

/// Backs up n0, n1 and n2, goes on with `abandoned`, and restores the three. It leaves other nodes stopped.
async fn restore_to_before(sim: &Sim, abandoned: impl Future<Output = Checked>) -> Checked {
    put_back_to_before(sim, abandoned).await?;
    [N0, N1, N2].into_iter().try_for_each(|node| sim.world().start(node))?;
    write(sim, PLACE).await;
    Ok(())
}

/// The same, but it leaves every node stopped.
async fn put_back_to_before(sim: &Sim, abandoned: impl Future<Output = Checked>) -> Checked {
    let (first, map) = ([N0, N1, N2], grant_token(sim, 1).await?);
    sim.sleep(SECOND).await;
    first.into_iter().try_for_each(|node| sim.world().stop(node, Stop::Killed))?;
    let backup = first.map(|node| {
        let mut world = sim.world();
        let disk = &world.host(node).disk;
        (node, disk.durable.clone(), disk.watermark.clone())
    });
    first.into_iter().try_for_each(|node| sim.world().start(node))?;
    abandoned.await?;
    sim.sleep(SECOND).await;
    sim.nodes().into_iter().try_for_each(|node| sim.world().stop(node, Stop::Killed))?;
    sim.world().abandon_maps_after(map);
    for (node, stored, watermark) in backup {
        let mut world = sim.world();
        let disk = &mut world.host(node).disk;
        (disk.durable, disk.watermark) = (stored, watermark);
    }
    Ok(())
}

async fn restore_to_before_n3(sim: &Sim) -> Checked {
    restore_to_before(sim, grow_by(sim, 1)).await?;
    sim.world().host(N3).disk.is_bad = true;
    Ok(())
}

async fn check_that_n3_changes_nothing(sim: &Sim) -> Checked {
    sim.sleep(SECOND).await;
    let (map, before) = (sim.map(), write(sim, PLACE).await);
    sim.world().start(N3)?;
    require!(status(sim, N3).map_version > map.version, "the abandoned history is too short");
    sim.sleep(20 * SECOND).await;
    for node in [N0, N1, N2] {
        require!(status(sim, node).map_version == map.version, "{node} has the abandoned map");
    }
    require!(write(sim, PLACE).await > before, "a write was lost");
    grant_token(sim, 3).await.map(drop)
}

#[test]
fn a_restored_cluster_that_has_changed_its_map_refuses_that_of_a_later_machine() {
    run(
        || cluster(3, 4),
        async |sim| {
            restore_to_before_n3(sim).await?;
            grant_token(sim, 2).await?;
            check_that_n3_changes_nothing(sim).await
        },
    );
}

#[test]
fn a_restored_cluster_that_has_not_changed_its_map_refuses_that_of_a_later_machine() {
    run(
        || cluster(3, 4),
        async |sim| {
            restore_to_before_n3(sim).await?;
            // The first meeting makes an edit, by which the two histories part.
            let (version, before) = (sim.map().version, write(sim, PLACE).await);
            sim.world().start(N3)?;
            require!(status(sim, N3).map_version > version + 1, "n3 is not far enough ahead");
            sim.sleep(20 * SECOND).await;
            for node in [N0, N1, N2] {
                require!(status(sim, node).map_version <= version + 1, "{node} has the map of n3");
            }
            require!(write(sim, PLACE).await > before, "a write was lost");
            sim.world().stop(N3, Stop::Killed)?;
            check_that_n3_changes_nothing(sim).await
        },
    );
}

/// n3 calls while only n0 is up, so that the metadata group cannot answer.
fn call_during_an_outage(added: u32, abandoned: impl AsyncFn(&Sim) -> Checked) {
    run(
        || cluster(3, 4),
        async |sim| {
            restore_to_before(sim, abandoned(sim)).await?;
            let later = Vec::from_iter((3..3 + added).map(NodeId));
            later.iter().for_each(|node| sim.world().host(*node).disk.is_bad = true);
            sim.sleep(SECOND).await;
            let (version, before) = (sim.map().version, write(sim, PLACE).await);
            [N1, N2].into_iter().try_for_each(|node| sim.world().stop(node, Stop::Killed))?;
            later.iter().try_for_each(|node| sim.world().start(*node))?;
            require!(status(sim, N3).map_version > version, "the abandoned history is too short");
            sim.sleep(60 * SECOND).await;
            require!(status(sim, N0).map_version == version, "n0 has the abandoned map");
            later.iter().try_for_each(|node| sim.world().stop(*node, Stop::Killed))?;
            [N1, N2].into_iter().try_for_each(|node| sim.world().start(node))?;
            require!(write(sim, PLACE).await > before, "a write was lost");
            Ok(())
        },
    );
}

#[test]
fn a_later_machine_is_refused_however_long_the_metadata_group_is_silent() {
    call_during_an_outage(1, async |sim| grow_by(sim, 1).await);
}

#[test]
fn later_machines_are_refused_although_their_history_has_replaced_the_others() {
    call_during_an_outage(3, async |sim| {
        grow_by(sim, 2).await?;
        edit(sim, Edit::DrainNode(N1)).await?;
        wait_until_arranged(sim).await?;
        grow_by(sim, 1).await?;
        edit(sim, Edit::DrainNode(N2)).await?;
        wait_until_arranged(sim).await
    });
}

/// The metadata group has had no leader since, so the maps have not parted, and every witness shows an old one.
#[test]
fn a_later_machine_is_refused_while_a_group_that_is_whole_has_yet_to_recover() {
    run(
        || cluster(3, 4),
        async |sim| {
            let abandoned = async {
                grow_by(sim, 1).await?;
                edit(sim, Edit::DrainNode(N2)).await?;
                wait_until_arranged(sim).await
            };
            put_back_to_before(sim, abandoned).await?;
            let (first, version) = ([N0, N1, N2], sim.map().version);
            for node in first {
                sim.world().hang_disk(node);
                sim.world().start(node)?;
            }
            sim.world().host(N3).disk.is_bad = true;
            sim.world().start(N3)?;
            sim.sleep(30 * SECOND).await;
            require!(sim.map().version == version, "the abandoned map has been adopted");
            first.into_iter().for_each(|node| sim.world().release_disk(node));
            sim.sleep(30 * SECOND).await;
            let has_grown = |node: &NodeId| {
                sim.world().host(*node).node().is_none_or(|it| it.map().nodes.len() > 3)
            };
            require!(!first.iter().any(has_grown), "a node has the abandoned map");
            Ok(())
        },
    );
}

#[test]
fn a_node_of_the_abandoned_history_takes_the_map_from_the_group_although_its_answers_are_early() {
    run(
        || cluster(4, 1),
        async |sim| {
            let has_newest = || status(sim, N3).map_version == sim.map().version;
            let forgotten = async {
                grant_token(sim, 2).await?;
                wait_until(sim, "n3 has the edit", has_newest).await
            };
            restore_to_before(sim, forgotten).await?;
            for number in 3..9 {
                grant_token(sim, number).await?;
            }
            sim.world().start(N3)?;
            wait_until(sim, "n3 has the true map", has_newest).await
        },
    );
}

/// The longer history has dropped the milestones that would show where the two parted.
#[test]
fn a_node_that_was_left_out_rejoins_without_its_edits_however_many_they_are() {
    for edits in [3, 300] {
        run(
            || cluster(4, 1),
            async |sim| {
                let forgotten = async {
                    for _ in 0..edits {
                        edit(sim, Edit::Outdate(sim.map().version)).await?;
                    }
                    grant_token(sim, 2).await.map(drop)
                };
                restore_to_before(sim, forgotten).await?;
                sim.sleep(SECOND).await;
                let access = sim.map().access.clone();
                sim.world().start(N3)?;
                let abandoned = status(sim, N3).map_version;
                require!(abandoned > sim.map().version, "the abandoned history is too short");
                sim.sleep(60 * SECOND).await;
                require!(status(sim, N3).map_version > abandoned, "n3 has not rejoined");
                let map = edit(sim, Edit::Nothing).await?;
                require!(map.access == access, "a token of the abandoned history is back");
                Ok(())
            },
        );
    }
}

/// The abandoned history was longer only in its maps, so the watermark of n1 shows no lost entry.
#[test]
fn a_watermark_of_an_abandoned_history_does_not_hold_up_later_reboots() {
    run(
        || cluster(3, 1),
        async |sim| {
            sim.world().stop(N1, Stop::PowerLost)?;
            sim.world()
                .host(N1)
                .disk
                .watermark
                .iter_mut()
                .for_each(|it| it.furthest_map.version += 100);
            sim.world().start(N1)?;
            wait_until_recovered(sim, N1).await?;
            sim.world().stop(N2, Stop::Killed)?;
            sim.sleep(4 * SECOND).await;
            sim.world().stop(N1, Stop::PowerLost)?;
            sim.world().start(N1)?;
            wait_until_recovered(sim, N1).await
        },
    );
}

/// This is the known issue TS3. Its data may have the only copy of some writes, so it waits for the operator to move that.
#[test]
#[should_panic(expected = "waited in vain until n3 has the true map")]
fn a_node_that_was_left_out_rejoins_although_its_history_has_added_a_node() {
    run(
        || cluster(4, 4),
        async |sim| {
            restore_to_before(sim, grow_by(sim, 1)).await?;
            sim.world().host(N3).disk.is_bad = true;
            sim.world().start(N3)?;
            let has_it = || sim.world().host(N3).node().is_some_and(|it| it.map().nodes.len() == 4);
            wait_until(sim, "n3 has the true map", has_it).await
        },
    );
}

#[test]
fn a_node_that_is_added_again_after_a_restore_starts_only_without_its_namesakes_data() {
    run(
        || cluster(3, 4),
        async |sim| {
            restore_to_before_n3(sim).await?;
            add_node(sim).await?;
            let started = sim.world().start(N3);
            let is_refused = started.is_err_and(|error| error.contains("another history"));
            require!(is_refused, "n3 has started with the abandoned data");
            sim.world().host(N3).disk = Default::default();
            sim.world().start(N3)?;
            wait_until_arranged(sim).await
        },
    );
}

#[test]
fn a_namesake_that_is_already_running_sets_its_data_aside_when_the_true_map_overtakes_its_own() {
    run(
        || cluster(3, 4),
        async |sim| {
            restore_to_before_n3(sim).await?;
            grant_token(sim, 2).await?;
            sim.sleep(SECOND).await;
            sim.world().start(N3)?;
            let abandoned = status(sim, N3);
            // These go through n0. An edit that n3 made would publish its own map.
            let grants = (0..abandoned.map_version as u8).map(|number| grant(3 + number));
            for edit in [Edit::AddNode(node_entry(N3.0))].into_iter().chain(grants) {
                let answer = sim.ask(N0, Request::EditMap(edit), 20 * SECOND).await;
                require!(matches!(answer, Some(Response::Map(_))), "an edit got {answer:?}");
            }
            sim.sleep(20 * SECOND).await;
            let has_restarted = status(sim, N3).incarnation != abandoned.incarnation;
            require!(has_restarted, "n3 has joined with the abandoned data");
            wait_until_arranged(sim).await
        },
    );
}

/// An accepted loss of the metadata group leaves a node in the same position.
#[test]
fn a_node_with_an_edit_that_the_metadata_group_has_forgotten_adopts_its_later_maps() {
    run(
        || cluster(4, 1),
        async |sim| {
            let has_newest = || status(sim, N3).map_version == sim.map().version;
            let forgotten = async {
                grant_token(sim, 2).await?;
                wait_until(sim, "n3 has the edit", has_newest).await
            };
            restore_to_before(sim, forgotten).await?;
            grant_token(sim, 3).await?;
            let added = add_node(sim).await?;
            [added, N3].into_iter().try_for_each(|node| sim.world().start(node))?;
            wait_until(sim, "n3 has the true map", has_newest).await
        },
    );
}
