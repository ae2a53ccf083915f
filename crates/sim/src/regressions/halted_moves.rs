//! More disks of a place are bad than the fault model allows, while one of its replicas is moving.

use waypoint_node::{METADATA_GROUP, Request, Stored};

use super::*;
use crate::world::Stop;

/// With nine nodes, the metadata group is on n0 and these two.
const MAP_KEEPERS: [NodeId; 2] = [N3, NodeId(6)];

fn last_index(sim: &Sim, node: NodeId) -> u64 {
    sim.world().host(node).disk.last_index(PLACE.into())
}

fn has_lost_table(sim: &Sim, node: NodeId) -> bool {
    let mut world = sim.world();
    let state = world.host(node).node().and_then(|it| it.with_replica(PLACE, |_, it| it.encode()));
    state.is_some_and(|bytes| bytes.windows(6).any(|part| part == b"lost-9"))
}

/// Begins to move n1's replica, and holds the move up once the learner has a copy. Returns the learner.
async fn hold_up_a_move(sim: &Sim) -> Result<NodeId, String> {
    sim.world().is_observed = false;
    write(sim, PLACE).await;
    edit(sim, Edit::DrainNode(N1)).await?;
    let learner = || sim.map().configuration(PLACE).learner();
    wait_until(sim, "the move has begun", || learner().is_some()).await?;
    MAP_KEEPERS.into_iter().try_for_each(|node| sim.world().stop(node, Stop::Killed))?;
    write(sim, PLACE).await;
    sim.sleep(2 * SECOND).await;
    let learner = learner().ok_or("the move has gone on")?;
    require!(last_index(sim, learner) > 0, "the learner has no copy");
    Ok(learner)
}

#[test]
fn a_learner_does_not_keep_entries_whose_loss_has_been_accepted() {
    run(
        || cluster(9, 2),
        async |sim| {
            let learner = hold_up_a_move(sim).await?;
            sim.world().stop(N2, Stop::Killed)?;
            for number in 0..10 {
                let command = Command::CreateTable(format!("lost-{number}").into());
                Client::new(sim).command(PLACE, command).await;
            }
            sim.sleep(SECOND).await;
            require!(has_lost_table(sim, learner), "the learner is not ahead");
            for node in [N0, N1] {
                sim.world().stop(node, Stop::PowerLost)?;
                sim.world().host(node).disk.durable = Stored::default();
            }
            [N0, N1, N2].into_iter().try_for_each(|node| sim.world().start(node))?;
            let has_halted = |node| status(sim, node).halted.iter().any(|(it, _)| *it == PLACE);
            wait_until(sim, "the place halts", || has_halted(N0) && has_halted(N1)).await?;
            for node in [N0, N1] {
                let incarnation = status(sim, node).incarnation;
                sim.ask(node, Request::AcceptLoss { node, incarnation, place: PLACE }, SECOND)
                    .await;
            }
            write(sim, PLACE).await;
            let has_caught_up = || last_index(sim, learner) == last_index(sim, N2);
            wait_until(sim, "the learner has the new entries", has_caught_up).await?;
            require!(!has_lost_table(sim, learner), "it has a table that the place has lost");
            Ok(())
        },
    );
}

/// Kills every voter during a move, and requires that the learner keeps its copy. The `emptied` voters come
/// back without their data.
fn kill_the_voters(is_learner_down: bool, emptied: &[NodeId]) {
    run(
        || cluster(9, 2),
        async |sim| {
            let learner = hold_up_a_move(sim).await?;
            [N1, N2].into_iter().try_for_each(|node| sim.world().stop(node, Stop::Killed))?;
            sim.sleep(10 * SECOND).await;
            // The metadata group must recover before it can do without n0.
            MAP_KEEPERS.into_iter().try_for_each(|node| sim.world().start(node))?;
            let has_recovered =
                |node: &NodeId| !status(sim, *node).unsettled.contains(&METADATA_GROUP);
            wait_until(sim, "they recover", || MAP_KEEPERS.iter().all(has_recovered)).await?;
            sim.world().stop(N0, Stop::Killed)?;
            if is_learner_down {
                sim.world().stop(learner, Stop::Killed)?;
                for node in emptied {
                    sim.world().host(*node).disk.durable = Stored::default();
                    sim.world().start(*node)?;
                }
                sim.sleep(60 * SECOND).await;
                sim.world().start(learner)?;
            }
            sim.sleep(60 * SECOND).await;
            require!(last_index(sim, learner) > 0, "the last copy has been deleted");
            Ok(())
        },
    );
}

#[test]
fn a_move_is_not_cancelled_while_its_newcomer_may_have_the_last_copy() {
    kill_the_voters(false, &[]);
}

#[test]
fn a_move_is_not_cancelled_while_a_silent_newcomer_may_have_the_last_copy() {
    kill_the_voters(true, &[]);
}

#[test]
fn a_move_is_not_cancelled_for_the_sake_of_voters_that_have_lost_their_copies() {
    kill_the_voters(true, &[N2]);
    kill_the_voters(true, &[N0, N1, N2]);
}
