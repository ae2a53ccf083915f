//! A node misses changes to the cluster map, or cannot ask for them directly.

use waypoint_machine::TableOperation;
use waypoint_node::Response;
use waypoint_node::{
    AccessEdit, METADATA_GROUP, Membership, Owner, Request, SealKey, Stored, TokenHash,
};
use waypoint_place::{Once, Rejection};

use super::*;
use crate::check::replicas::Replicas;
use crate::programs::{release, source};
use crate::scenario::default_settings_with_relays;
use crate::world::Stop;

/// In a cluster of six nodes and two places, its replicas are at n1, n2 and n3, and n3 has no other.
const PASSING: PlaceId = PlaceId(1);

fn has_replica(sim: &Sim, node: NodeId) -> bool {
    sim.world().host(node).disk.durable.groups.contains_key(&PASSING.into())
}

/// Retires the place or declares it lost, while n3 hears nothing.
async fn end_the_place_without_n3(sim: &Sim, ending: Edit) -> Checked {
    write(sim, PASSING).await;
    sim.sleep(SECOND).await;
    isolate(sim, &[N3]);
    edit(sim, ending).await?;
    let are_dropped = || !has_replica(sim, N1) && !has_replica(sim, N2);
    wait_until(sim, "the other replicas are dropped", are_dropped).await?;
    sim.sleep(10 * SECOND).await;
    require!(has_replica(sim, N3), "n3 has heard the news");
    Ok(())
}

#[test]
fn a_node_that_missed_a_retirement_drops_its_replica_although_it_is_nobodys_neighbour() {
    run(
        || cluster(6, 2),
        async |sim| {
            end_the_place_without_n3(sim, Edit::Retire { place: PASSING, drops_tables: true })
                .await?;
            require!(sim.map().neighbours_of(N3).is_empty(), "n3 still has neighbours");
            // n5 has no replicas, so it calls on the other nodes in turn, and would bring the news.
            sim.world().stop(NodeId(5), Stop::PowerLost)?;
            heal(sim);
            wait_until(sim, "n3 drops its replica", || !has_replica(sim, N3)).await
        },
    );
}

/// This tests the simulator's own check, which once reported such an entry as lost.
#[test]
fn an_entry_counts_as_durable_on_disks_that_have_since_dropped_its_place() {
    for ending in [Edit::Retire { place: PASSING, drops_tables: true }, Edit::DeclareLost(PASSING)]
    {
        run(
            || cluster(6, 2),
            async |sim| {
                end_the_place_without_n3(sim, ending.clone()).await?;
                // To a new checker, n3 is the first to apply its latest entry.
                let mut checker = Replicas::default();
                [N1, N3].into_iter().try_for_each(|node| checker.check(&sim.world().hosts, node))
            },
        );
    }
}

#[test]
fn a_node_whose_link_to_the_metadata_groups_leader_is_cut_confirms_its_map_through_a_relay() {
    let scenario = || Scenario { settings: default_settings_with_relays(), ..cluster(9, 9) };
    run(scenario, async |sim| {
        let (node, place) = (NodeId(4), PlaceId(4));
        sim.world().network.cuts.extend([(node, N0), (N0, node)]);
        // An agent is told that a place does not exist only once the map has been confirmed.
        let code = release(source!("explorer"), 0);
        let outcome = run_agent(sim, place, &code, r#"["depot-4", 0, "go"]"#).await;
        require!(outcome.result.as_deref() == Ok("false"), "the agent ended with {outcome:?}");
        let has_kept_leaders = leads(sim, N0, METADATA_GROUP) && leads(sim, node, place);
        require!(has_kept_leaders, "the cut link is not between the two leaders");
        Ok(())
    });
}

fn map_at(sim: &Sim, node: NodeId) -> Arc<ClusterMap> {
    sim.world().host(node).node().expect("the node is running").map().clone()
}

async fn grant_token(sim: &Sim) -> Result<Arc<ClusterMap>, String> {
    let owner = Owner {
        name: "ann".into(),
        tables: None,
        ceilings: Limits::default(),
        terms: Default::default(),
    };
    edit(
        sim,
        Edit::Access(AccessEdit::Grant(
            TokenHash([1; 32]),
            owner,
            SealKey([1; 32]),
            Default::default(),
        )),
    )
    .await
}

#[test]
fn the_tokens_survive_an_edit_at_a_node_that_started_from_the_latest_description() {
    for is_emptied in [false, true] {
        run(
            || cluster(4, 4),
            async |sim| {
                sim.world().stop(N3, Stop::Killed)?;
                let granted = grant_token(sim).await?;
                sim.world().host(N3).first_map = Some(granted.clone());
                if is_emptied {
                    sim.world().host(N3).disk.durable = Stored::default();
                }
                sim.world().start(N3)?;
                wait_until(sim, "n3 recovers", || status(sim, N3).recovering == 0).await?;
                sim.ask(N3, Request::EditMap(Edit::AddTable("notes".into())), 5 * SECOND).await;
                let map = sim.map();
                require!(map.version > granted.version, "the edit has not been made");
                require!(map.access == granted.access, "the tokens are now {:?}", map.access);
                Ok(())
            },
        );
    }
}

#[test]
fn a_description_that_was_edited_to_show_a_removal_removes_nobody() {
    run(
        || cluster(4, 2),
        async |sim| {
            let mut edited = ClusterMap::clone(&*grant_token(sim).await?);
            edited.nodes[2].membership = Membership::Removed;
            sim.world().stop(N0, Stop::PowerLost)?;
            sim.world().host(N0).first_map = Some(edited.into());
            sim.world().host(N0).disk.durable = Stored::default();
            sim.world().host(N0).disk.is_bad = true;
            isolate(sim, &[N0, N2]);
            sim.world().start(N0)?;
            sim.sleep(2 * SECOND).await;
            heal(sim);
            require!(sim.world().host(N2).status().is_some(), "n2 has left");
            wait_until(sim, "n0 has recovered", || status(sim, N0).recovering == 0).await
        },
    );
}

#[test]
fn a_node_whose_old_map_gives_it_no_replicas_counts_as_recovering() {
    run(
        || cluster(6, 1),
        async |sim| {
            let (spare, first) = (NodeId(5), sim.map());
            require!(first.groups_at(spare).next().is_none(), "n5 has replicas");
            grant_token(sim).await?;
            sim.world().stop(spare, Stop::Killed)?;
            sim.world().host(spare).disk.durable = Stored::default();
            isolate(sim, &[spare]);
            sim.world().start(spare)?;
            sim.sleep(10 * SECOND).await;
            require!(status(sim, spare).recovering > 0, "n5 trusts its old map");
            heal(sim);
            wait_until(sim, "n5 recovers", || status(sim, spare).recovering == 0).await?;
            require!(map_at(sim, spare) == sim.map(), "n5 has recovered with an old map");
            Ok(())
        },
    );
}

#[test]
fn nodes_that_share_places_only_with_each_other_catch_up_after_a_partition() {
    run(
        || cluster(36, 31),
        async |sim| {
            let add = Edit::AddPlace { name: "north".into(), region: None, up: Default::default() };
            let map = edit(sim, add).await?;
            let island = map.replicas(PlaceId(31));
            require!(island.iter().all(|it| map.neighbours_of(*it).len() == 2), "it is no island");
            sim.sleep(5 * SECOND).await;
            isolate(sim, island);
            let granted = grant_token(sim).await?;
            sim.sleep(10 * SECOND).await;
            heal(sim);
            let have_it = || island.iter().all(|node| map_at(sim, *node) == granted);
            wait_until(sim, "the island has the new map", have_it).await
        },
    );
}

#[test]
fn a_disk_from_before_any_edit_brings_no_replica_into_a_metadata_group_that_was_founded_again() {
    run(
        || cluster(5, 1),
        async |sim| {
            // The old group's log must be longer than the new one's will be.
            for _ in 0..50 {
                write(sim, METADATA_GROUP).await;
            }
            let copy = sim.world().host(N1).disk.durable.clone();
            for node in [N0, N3] {
                sim.world().stop(node, Stop::Killed)?;
                let mut world = sim.world();
                (world.host(node).is_written_off, world.host(node).is_forced_out) = (true, true);
            }
            for node in [N0, N3] {
                let may_lose = [METADATA_GROUP].into();
                sim.ask(N2, Request::ForceRemoval { node, may_lose }, SECOND).await;
            }
            let is_founded = || sim.map().slot_assignment(METADATA_GROUP).founded > 0;
            wait_until(sim, "the metadata group is founded again", is_founded).await?;
            wait_until_arranged(sim).await?;
            sim.world().stop(N1, Stop::Killed)?;
            let latest = sim.map();
            sim.world().host(N1).first_map = Some(latest);
            sim.world().host(N1).disk.durable = copy;
            sim.world().host(N1).disk.is_bad = true;
            sim.world().start(N1)?;
            wait_until(sim, "n1 recovers", || status(sim, N1).recovering == 0).await?;
            let sessions = write(sim, METADATA_GROUP).await;
            let last = sim.world().host(N1).disk.last_index(METADATA_GROUP.into());
            require!(sessions < 50 && last < 50, "the old group's log has come back");
            Ok(())
        },
    );
}

#[test]
fn a_new_place_takes_no_write_until_an_older_one_knows_of_it() {
    run(
        || cluster(9, 1),
        async |sim| {
            isolate(sim, &[N1, N2]);
            let up = (3..9).map(NodeId).collect();
            edit(sim, Edit::AddPlace { name: "annex".into(), region: None, up }).await?;
            sim.sleep(SECOND).await;
            let place = PlaceId(1);
            let open = Request::Command { place, command: Command::OpenSession };
            let Some(Response::Reply(Reply::Session(session))) =
                sim.ask(N3, open, 5 * SECOND).await
            else {
                return Err("the new place does not serve".to_owned());
            };
            let once = Some(Once { session, number: 1 });
            let operations = vec![TableOperation::Delete { key: "k".into() }];
            let command = Command::Table { name: "inventory".into(), operations, once };
            let request = Request::Command { place, command: command.clone() };
            let response = sim.ask(N3, request, 5 * SECOND).await;
            let busy = Some(Response::Reply(Reply::Rejected(Rejection::Busy)));
            require!(response == busy, "the write got {response:?}");
            heal(sim);
            let reply = Client::new(sim).command(place, command).await;
            require!(matches!(reply, Reply::Answers(_)), "the write got {reply:?}");
            Ok(())
        },
    );
}

/// A change to the tokens is confirmed on the strength of the versions in the nodes' statuses.
#[test]
fn a_node_does_not_report_a_map_that_a_power_cut_would_take_from_it() {
    run(
        || cluster(4, 4),
        async |sim| {
            sim.world().hang_disk(N3);
            let granted = grant_token(sim).await?;
            wait_until(sim, "n3 adopts the map", || map_at(sim, N3) == granted).await?;
            require!(status(sim, N3).map_version < granted.version, "n3 reports it unsynced");
            sim.world().release_disk(N3);
            wait_until(sim, "n3 reports it", || status(sim, N3).map_version == granted.version)
                .await
        },
    );
}
