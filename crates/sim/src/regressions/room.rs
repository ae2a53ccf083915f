//! Nodes that have small disks, and places that shrink.

use waypoint_machine::TableOperation;
use waypoint_node::Store;
use waypoint_place::Once;

use super::*;

const ROW_BYTES: usize = 100_000;

/// Writes or deletes a row, and returns whether the place took it.
pub(super) async fn set_row(sim: &Sim, key: usize, is_present: bool) -> bool {
    let (key, mut client) = (key.to_string(), Client::new(sim));
    let Reply::Session(session) = Client::new(sim).command(PLACE, Command::OpenSession).await
    else {
        panic!("a session is never refused");
    };
    let once = Some(Once { session, number: 1 });
    let operations = vec![match is_present {
        true => TableOperation::Put { key, value: format!("{:?}", "x".repeat(ROW_BYTES)) },
        false => TableOperation::Delete { key },
    }];
    let command = Command::Table { name: "stock".into(), operations, once };
    // The client goes on trying while the disks are short.
    matches!(sim.at_most(5 * SECOND, client.command(PLACE, command)).await, Some(Reply::Answers(_)))
}

#[test]
fn a_place_stops_growing_well_within_the_disks_of_its_nodes() {
    run(
        || cluster(3, 1),
        async |sim| {
            sim.world().report_disk_sizes(24 << 20);
            Client::new(sim).command(PLACE, Command::CreateTable("stock".into())).await;
            let mut rows = 0;
            while set_row(sim, rows, true).await {
                rows += 1;
                require!(rows < 80, "nothing is refused");
            }
            require!(rows > 20, "only {rows} rows were taken");
            for row in 0..20 {
                require!(set_row(sim, row, false).await, "a delete was refused");
            }
            sim.sleep(SECOND).await;
            require!(set_row(sim, rows, true).await, "the room has not come back");
            Ok(())
        },
    );
}

#[test]
fn a_place_that_has_shrunk_checkpoints_although_it_is_not_quiet() {
    run(
        || cluster(3, 1),
        async |sim| {
            Client::new(sim).command(PLACE, Command::CreateTable("stock".into())).await;
            let checkpoint_bytes = || {
                let (store, mut bytes) = (sim.world().host(N0).disk.durable.store.clone(), 0);
                for space in store.spaces().into_iter().filter(|it| it.group == PLACE.into()) {
                    store.base(space).scan(&[], &[], &mut |_, value| {
                        bytes += value.len();
                        std::ops::ControlFlow::Continue(())
                    });
                }
                bytes
            };
            for row in 0..50 {
                set_row(sim, row, true).await;
            }
            wait_until(sim, "the rows are checkpointed", || checkpoint_bytes() > 50 * ROW_BYTES)
                .await?;
            for row in 0..50 {
                set_row(sim, row, false).await;
            }
            for _ in 0..3 {
                write(sim, PLACE).await;
                sim.sleep(SECOND).await;
            }
            require!(checkpoint_bytes() < 25 * ROW_BYTES, "the deleted rows still take the disk");
            Ok(())
        },
    );
}

#[test]
fn a_leader_names_the_follower_that_needs_a_snapshot() {
    let scenario = || {
        let mut scenario = cluster(3, 1);
        scenario.settings.retained_age_max = SECOND;
        // An excluded follower would be named in any case.
        scenario.settings.exclude_after = 1000 * SECOND;
        scenario
    };
    run(scenario, async |sim| {
        let far_behind = || {
            let led = sim.nodes().into_iter().flat_map(|node| status(sim, node).led);
            led.filter(|it| it.place == PLACE).flat_map(|it| it.far_behind).collect::<Vec<_>>()
        };
        write(sim, PLACE).await;
        require!(far_behind().is_empty(), "a healthy follower is named");
        isolate(sim, &[N2]);
        write(sim, PLACE).await;
        wait_until(sim, "n2 is named", || far_behind() == [N2]).await?;
        heal(sim);
        wait_until(sim, "n2 has caught up", || far_behind().is_empty()).await
    });
}
