//! Tests of membership changes during which a fault happens at the worst moment.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join;
use waypoint_node::{
    ClusterMap, Edit, EditError, METADATA_GROUP, Membership, NodeId, Request, Settings, Stored,
};
use waypoint_place::{PlaceId, Standing};

use crate::Detail;
use crate::check::{Checked, require};
use crate::clients::Client;
use crate::faults::restart;
use crate::random::Random;
use crate::scenario::{ROOMY, Scenario, node_entry};
use crate::sim::Sim;
use crate::world::Stop;

const SECOND: Duration = Duration::from_secs(1);
const N0: NodeId = NodeId(0);
const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
/// Its replicas are at n0, n1 and n2.
const PLACE: PlaceId = PlaceId(0);

fn run(nodes: u32, script: impl AsyncFnOnce(&Sim, &mut Client<'_>) -> Checked) {
    run_with(Settings::default(), nodes, script);
}

pub fn run_with(
    settings: Settings,
    nodes: u32,
    script: impl AsyncFnOnce(&Sim, &mut Client<'_>) -> Checked,
) {
    let map = ClusterMap::new((0..nodes).map(node_entry).collect(), 2 * nodes, ROOMY);
    let scenario = Scenario { map: Arc::new(map), settings, ..Scenario::calm(nodes) };
    let sim = &Sim::of(scenario, Random::new(0), Detail::Nothing);
    let told = sim.drive(async {
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
        sim.sleep(5 * SECOND).await;
        sim.at_most(200 * SECOND, script(sim, &mut Client::new(sim))).await.ok_or("it is stuck")?
    });
    assert_eq!(told, Ok(()));
}

/// Returns a higher number each time, unless the place has lost a write.
pub async fn open_session(client: &mut Client<'_>, place: PlaceId) -> u64 {
    client.open_and_count_sessions(place).await
}

fn is_removed(sim: &Sim, node: NodeId) -> bool {
    sim.map().membership(node) == Membership::Removed
}

async fn wait_until_removed(sim: &Sim, client: &mut Client<'_>, nodes: &[NodeId]) {
    while !nodes.iter().all(|node| is_removed(sim, *node)) || sim.map().needs_arranging() {
        sim.sleep(SECOND / 10).await;
    }
    for place in sim.map().place_ids() {
        open_session(client, place).await;
    }
}

/// Commits a write that only n0 and n1 have. Then n0 stops, and n1 restarts from the given disk.
pub async fn leave_a_write_on_n0_alone(sim: &Sim, disk: Stored) -> Result<u64, String> {
    sim.world().stop(N2, Stop::PowerLost)?;
    let session = open_session(&mut Client::new(sim), PLACE).await;
    [N0, N1].into_iter().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
    sim.world().host(N1).disk.durable = disk;
    sim.world().host(N1).disk.is_bad = true;
    [N1, N2].into_iter().try_for_each(|node| sim.world().start(node))?;
    Ok(session)
}

async fn check_that_n0_is_waited_for(sim: &Sim, client: &mut Client<'_>, session: u64) -> Checked {
    sim.sleep(60 * SECOND).await;
    require!(!is_removed(sim, N0), "the only disk with a write was given up");
    sim.world().start(N0)?;
    client.edit_map(Edit::DrainNode(N0)).await?;
    wait_until_removed(sim, client, &[N0]).await;
    require!(open_session(client, PLACE).await > session + 1, "a write was lost");
    Ok(())
}

/// Each new leader of the metadata group adds a milestone, in an edit that changes nothing else.
pub fn has_only_more_milestones(map: &ClusterMap, earlier: &ClusterMap) -> bool {
    let (version, milestones) = (map.version, map.milestones.clone());
    *map == ClusterMap { version, milestones, ..earlier.clone() }
}

#[test]
fn two_nodes_that_are_paused_while_they_leave_cost_only_time() {
    for edit in [Edit::DrainNode, Edit::PresumeDead] {
        run(6, async |sim, client| {
            client.edit_map(edit(N0)).await?;
            client.edit_map(edit(N1)).await?;
            [N0, N1].into_iter().for_each(|node| sim.world().pause(node, 60 * SECOND));
            sim.sleep(59 * SECOND).await;
            require!(!is_removed(sim, N0) && !is_removed(sim, N1), "a needed disk was given up");
            wait_until_removed(sim, client, &[N0, N1]).await;
            Ok(())
        });
    }
}

#[test]
fn a_node_that_dies_while_it_leaves_is_replaced_from_the_other_replicas() {
    for delay in [0, 30, 110, 250] {
        run(5, async |sim, client| {
            client.edit_map(Edit::DrainNode(N0)).await?;
            sim.sleep(Duration::from_millis(delay)).await;
            sim.world().stop(N0, Stop::PowerLost)?;
            wait_until_removed(sim, client, &[N0]).await;
            Ok(())
        });
    }
}

/// The survivors get no help: the failed node stays down, and nobody removes it.
#[test]
fn a_place_survives_the_failure_of_any_one_node_at_any_moment_of_a_move() {
    for victim in (0..4).map(NodeId) {
        for delay in (0..1000).step_by(45).map(Duration::from_millis) {
            run(4, async |sim, client| {
                let session = open_session(client, PLACE).await;
                client.edit_map(Edit::DrainNode(N0)).await?;
                sim.sleep(delay).await;
                sim.world().stop(victim, Stop::PowerLost)?;
                sim.sleep(3 * SECOND).await;
                for place in sim.map().place_ids() {
                    let opened = sim.at_most(20 * SECOND, open_session(client, place)).await;
                    require!(opened.is_some(), "{place:?} stalled without {victim}, at {delay:?}");
                }
                require!(open_session(client, PLACE).await > session + 1, "a write was lost");
                Ok(())
            });
        }
    }
}

/// n1 cannot tell that its disk is sound, so only the operator's word lets it do without n0.
async fn force_out_n0(sim: &Sim, client: &mut Client<'_>) -> Checked {
    let removal = Request::ForceRemoval { node: N0, may_lose: BTreeSet::new() };
    sim.world().host(N0).is_written_off = true;
    sim.ask(N1, removal, SECOND).await;
    wait_until_removed(sim, client, &[N0]).await;
    let founded = sim.map().slot_assignment(METADATA_GROUP).founded;
    require!(founded == 0, "the metadata group lost its quorum");
    Ok(())
}

#[test]
fn a_dead_metadata_group_is_removed_without_force_although_another_has_restarted() {
    run(4, async |sim, client| {
        sim.world().stop(N0, Stop::PowerLost)?;
        restart(sim, N1, Stop::Killed, SECOND).await?;
        client.edit_map(Edit::PresumeDead(N0)).await?;
        wait_until_removed(sim, client, &[N0]).await;
        let founded = sim.map().slot_assignment(METADATA_GROUP).founded;
        require!(founded == 0, "the metadata group lost its quorum");
        Ok(())
    });
}

#[test]
fn a_dead_node_of_the_metadata_group_is_removed_by_force_although_another_has_restarted() {
    for how in [Stop::Killed, Stop::PowerLost] {
        run(4, async |sim, client| {
            sim.world().stop(N0, Stop::PowerLost)?;
            restart(sim, N1, how, SECOND).await?;
            force_out_n0(sim, client).await
        });
    }
}

#[test]
fn a_node_whose_disk_has_hung_is_removed_without_force_although_another_has_restarted() {
    run(4, async |sim, client| {
        sim.world().hang_disk(N0);
        sim.sleep(5 * SECOND).await;
        restart(sim, N1, Stop::Killed, SECOND).await?;
        client.edit_map(Edit::PresumeDead(N0)).await?;
        wait_until_removed(sim, client, &[N0]).await;
        Ok(())
    });
}

#[test]
fn a_node_that_is_presumed_dead_is_waited_for_by_a_replica_with_an_empty_or_an_old_disk() {
    for is_emptied in [true, false] {
        run(9, async |sim, client| {
            let backup = sim.world().host(N1).disk.durable.clone();
            let disk = if is_emptied { Stored::default() } else { backup };
            let session = leave_a_write_on_n0_alone(sim, disk).await?;
            client.edit_map(Edit::PresumeDead(N0)).await?;
            check_that_n0_is_waited_for(sim, client, session).await
        });
    }
}

#[test]
fn a_node_that_falls_silent_while_it_leaves_is_waited_for_by_a_replica_with_an_old_disk() {
    run(9, async |sim, client| {
        let backup = sim.world().host(N1).disk.durable.clone();
        let session = leave_a_write_on_n0_alone(sim, backup).await?;
        client.edit_map(Edit::DrainNode(N0)).await?;
        check_that_n0_is_waited_for(sim, client, session).await
    });
}

#[test]
fn of_two_forced_removals_that_together_lose_a_place_the_second_is_refused() {
    run(9, async |sim, client| {
        let force = |node| Edit::ForceRemoval { node, may_lose: BTreeSet::new() };
        // These nodes hold no replica of the metadata group, so the map can be edited throughout.
        let (first, second) =
            join(client.try_edit(&force(N1)), Client::new(sim).try_edit(&force(N2))).await;
        let errors: Vec<EditError> = [first, second].into_iter().filter_map(Result::err).collect();
        require!(errors == [EditError::UnannouncedLoss], "they gave {errors:?}");
        Ok(())
    });
}

#[test]
fn a_retiring_place_is_not_lost_with_a_successor_that_was_already_down() {
    run(9, async |sim, client| {
        // The replicas of the next place are at n1, n2 and n3.
        let next = PlaceId(1);
        [N2, NodeId(3)].into_iter().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
        client.edit_map(Edit::Retire { place: PLACE, drops_tables: true }).await?;
        sim.sleep(10 * SECOND).await;
        client.edit_map(Edit::DeclareLost(next)).await?;
        [N2, NodeId(3)].into_iter().try_for_each(|node| sim.world().start(node))?;
        while !sim.map().replicas(PLACE).is_empty() {
            sim.sleep(SECOND).await;
        }
        let standing = sim.map().standing(PLACE);
        require!(matches!(standing, Some(Standing::Retired { .. })), "it is {standing:?}");
        Ok(())
    });
}

async fn add_place_with(client: &mut Client<'_>, fault: impl FnOnce() -> Checked) -> Checked {
    let mut up = Vec::new();
    while up.is_empty() {
        up = client.statuses().await;
    }
    fault()?;
    let up = up.iter().map(|status| status.node).collect();
    let map = client.edit_map(Edit::AddPlace { name: "annex".into(), region: None, up }).await?;
    open_session(client, PlaceId(map.places.len() as u32 - 1)).await;
    Ok(())
}

#[test]
fn a_new_place_has_no_replica_on_a_node_that_is_down() {
    for down in (0..4).map(NodeId) {
        run(4, async |sim, client| {
            sim.world().stop(down, Stop::PowerLost)?;
            add_place_with(client, || Ok(())).await?;
            require!(!sim.map().replicas(PlaceId(8)).contains(&down), "it has one on {down}");
            Ok(())
        });
    }
}

#[test]
fn a_new_place_serves_although_one_of_its_nodes_is_down_or_goes_down() {
    run(3, async |sim, client| {
        sim.world().stop(N0, Stop::PowerLost)?;
        add_place_with(client, || Ok(())).await
    });
    run(3, async |sim, client| {
        add_place_with(client, || sim.world().stop(N0, Stop::PowerLost)).await
    });
}
