//! A place retires or is lost, and the disks of its successor have less room than its results need.

use waypoint_place::Standing;

use super::*;
use crate::programs::{release, source};

/// It is at n4, n5 and n6, and its successor is at n0, n1 and n2.
const LAST: PlaceId = PlaceId(4);

/// Leaves a result of 3 MB at the last place, and 2 MiB free on these disks. So the successor is not its witness.
async fn crowd(sim: &Sim, nodes: &[NodeId]) -> Arc<Outcome> {
    set_free_disk(sim, nodes, 2 << 20).await;
    run_agent(sim, LAST, &release(source!("hoarder"), 0), "[3000000]").await
}

async fn set_free_disk(sim: &Sim, nodes: &[NodeId], bytes: u64) {
    nodes.iter().for_each(|node| sim.world().report_free_disk(*node, bytes));
    sim.sleep(3 * SECOND).await;
}

async fn results(sim: &Sim) -> Vec<Arc<Outcome>> {
    let results = Command::Results { batch: "batch".into(), from: 0, wait: false };
    match Client::new(sim).command(LAST, results).await {
        Reply::Results(results) => results.outcomes,
        reply => panic!("the results are {reply:?}"),
    }
}

#[test]
fn a_place_is_not_frozen_until_its_successor_has_room_or_its_results_are_forgotten() {
    for forgets in [false, true] {
        let script = async |sim: &Sim| {
            let outcome = crowd(sim, &[N1]).await;
            edit(sim, Edit::Retire { place: LAST, drops_tables: true }).await?;
            sim.sleep(10 * SECOND).await;
            let is_retiring = || sim.map().standing(LAST) == Some(Standing::Retiring);
            require!(is_retiring() && sim.map().handover.is_none(), "the handover has begun");
            let reply = Client::new(sim).command(LAST, Command::Close).await;
            let says_why = matches!(&reply, Reply::Occupancy(it)
                if it.fit.is_some_and(|fit| fit.stored_bytes > fit.room_bytes));
            require!(says_why, "an operator would be told {reply:?}");
            if forgets {
                Client::new(sim).command(LAST, Command::Forget("batch".into())).await;
            } else {
                set_free_disk(sim, &[N1], 1 << 29).await;
            }
            wait_until(sim, "the place retires", || !is_retiring()).await?;
            require!(forgets || results(sim).await == [outcome], "the outcome has changed");
            Ok(())
        };
        run(|| cluster(9, 5), script);
    }
}

#[test]
fn loss_recovery_ends_without_an_outcome_that_does_not_fit_and_gets_it_once_it_does() {
    for crowded in [&[N1][..], &[N0, N1, N2]] {
        let script = async |sim: &Sim| {
            let outcome = crowd(sim, crowded).await;
            edit(sim, Edit::DeclareLost(LAST)).await?;
            sim.sleep(SECOND).await;
            wait_until(sim, "loss recovery ends", || sim.map().loss_recovery.is_none()).await?;
            let is_stored = results(sim).await == [outcome.clone()];
            require!(is_stored == (crowded.len() == 1), "a majority of the disks should decide");
            set_free_disk(sim, crowded, 1 << 29).await;
            sim.sleep(30 * SECOND).await;
            require!(results(sim).await == [outcome], "the outcome has not come back");
            Ok(())
        };
        run(|| cluster(9, 5), script);
    }
}
