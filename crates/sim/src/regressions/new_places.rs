//! A place is added while its nodes lose their disks.

use super::*;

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

/// This is the known issue K14b. While the coordinator waits for n5, it keeps the report in which n3 named its old disk.
#[test]
#[should_panic(expected = "the new place has halted")]
fn a_new_place_serves_although_one_disk_is_lost_before_it_and_another_after_its_report() {
    let (annex, down) = (PlaceId(1), NodeId(5));
    run(
        || cluster(6, 1),
        async |sim| {
            let up = sim.nodes().into_iter().collect();
            sim.world().stop(down, Stop::PowerLost)?;
            let map = edit(sim, Edit::AddPlace { name: "annex".into(), region: None, up }).await?;
            let has_both = [N3, down].iter().all(|node| map.replicas(annex).contains(node));
            require!(has_both, "the place is elsewhere");
            sim.sleep(sim.scenario.settings.dead_after / 2).await;
            let is_born = || sim.map().founding.is_born(annex);
            require!(!is_born(), "the place was founded before n3 lost its disk");
            sim.world().stop(N3, Stop::PowerLost)?;
            sim.sleep(5 * SECOND).await;
            restart_with(sim, N3, Stored::default())?;
            restart_with(sim, down, Stored::default())?;
            let session = sim.at_most(30 * SECOND, write(sim, annex)).await;
            require!(status(sim, N3).halted.is_empty(), "the new place has halted");
            require!(session.is_some(), "the new place does not serve");
            Ok(())
        },
    );
}
