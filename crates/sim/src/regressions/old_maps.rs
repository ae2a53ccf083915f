//! A node misses changes to the cluster map, or cannot ask for them directly.

use waypoint_node::METADATA_GROUP;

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
