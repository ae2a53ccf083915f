//! A replica of a lost place survives.

use futures_util::future::join;
use waypoint_node::BlobKey;

use super::*;
use crate::programs::{release, source};
use crate::world::Stop;

/// Its replicas are at n4, n5 and n6.
const DOOMED: PlaceId = PlaceId(4);
const LEADER: NodeId = NodeId(4);

async fn lose(sim: &Sim, place: PlaceId) -> Checked {
    edit(sim, Edit::DeclareLost(place)).await?;
    sim.sleep(SECOND).await;
    wait_until(sim, "loss recovery ends", || sim.map().loss_recovery.is_none()).await
}

async fn survive_as_a_deposed_leader(sim: &Sim, restarts: bool) -> Checked {
    // This place is at both n4 and n5 too, so it would be held up by the same faults.
    lose(sim, PlaceId(3)).await?;
    require!(leads(sim, LEADER, DOOMED), "another node leads");
    let cut_off_before_the_last_step = async {
        let is_asleep = |status: Status| {
            status.led.iter().any(|led| led.place == DOOMED && led.summary.agents == 1)
        };
        wait_until(sim, "the agent sleeps", || is_asleep(status(sim, LEADER))).await?;
        sim.sleep(SECOND * 9 / 10).await;
        isolate(sim, &[LEADER]);
        Checked::Ok(())
    };
    let code = release(source!("lottery"), 0);
    let (real, cut) =
        join(run_agent(sim, DOOMED, &code, "[1]"), cut_off_before_the_last_step).await;
    cut?;
    for node in [NodeId(5), NodeId(6)] {
        sim.world().host(node).is_written_off = true;
        sim.world().stop(node, Stop::PowerLost)?;
    }
    if restarts {
        sim.world().stop(LEADER, Stop::PowerLost)?;
        sim.world().start(LEADER)?;
    }
    heal(sim);
    lose(sim, DOOMED).await?;
    let results = Command::Results { batch: "batch".into(), from: 0, wait: false };
    let reply = Client::new(sim).command(DOOMED, results).await;
    let is_honest = matches!(&reply, Reply::Results(results)
        if matches!(&results.outcomes[..], [outcome] if outcome.result.is_err() || *outcome == real));
    require!(is_honest, "it ended with {:?}, and now has {reply:?}", real.result);
    Ok(())
}

#[test]
fn a_step_that_a_deposed_leader_never_committed_gives_no_outcome() {
    run(|| cluster(9, 5), async |sim| survive_as_a_deposed_leader(sim, false).await);
}

/// This is expected to fail: it shows K8d, which is among the known issues in the README.
#[test]
#[should_panic(expected = "it ended with")]
fn a_step_that_a_deposed_leader_never_committed_gives_no_outcome_after_a_restart() {
    run(|| cluster(9, 5), async |sim| survive_as_a_deposed_leader(sim, true).await);
}

fn has_copied_its_replica(sim: &Sim, node: NodeId) -> bool {
    sim.world().host(node).disk.durable.blobs.contains_key(&BlobKey::Salvage(DOOMED))
}

/// Copying a large state takes so long that loss recovery would give the node up as silent.
#[test]
fn a_replica_is_copied_only_if_its_salvage_lasts_and_its_outcomes_survive_restarts() {
    run(
        || cluster(9, 5),
        async |sim| {
            let real = run_agent(sim, DOOMED, &release(source!("lottery"), 0), "[0]").await;
            sim.sleep(SECOND).await;
            // The stand-in is at n0, n1 and n2.
            let holders = [LEADER, NodeId(5), NodeId(6)];
            [N1, N2].into_iter().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
            edit(sim, Edit::DeclareLost(DOOMED)).await?;
            for (seconds, is_copied) in [(5, false), (60, true)] {
                sim.sleep(seconds * SECOND).await;
                for node in holders {
                    let has_copied = has_copied_its_replica(sim, node);
                    require!(has_copied == is_copied, "after {seconds} s, copied: {has_copied}");
                    sim.world().stop(node, Stop::PowerLost)?;
                    sim.world().start(node)?;
                }
            }
            [N1, N2].into_iter().try_for_each(|node| sim.world().start(node))?;
            lose(sim, DOOMED).await?;
            let results = Command::Results { batch: "batch".into(), from: 0, wait: false };
            let reply = Client::new(sim).command(DOOMED, results).await;
            let is_kept = matches!(&reply, Reply::Results(it) if it.outcomes == [real]);
            require!(is_kept, "its results are {reply:?}");
            wait_until(sim, "the copy is deleted", || !has_copied_its_replica(sim, LEADER)).await
        },
    );
}
