//! A place goes on from an old copy, and the coordinator audits it.

use super::*;
use crate::programs::{release, source};

/// Its replicas are at n4, n5 and n6. Only n6 has one of the metadata group.
const FORGETFUL: PlaceId = PlaceId(4);
const EMPTIED: [NodeId; 2] = [NodeId(4), NodeId(6)];
const BEHIND: NodeId = NodeId(5);

/// Returns whether the place goes on.
async fn forget(sim: &Sim, work: impl Future<Output = ()>) -> Result<bool, String> {
    sim.world().is_observed = false;
    write(sim, FORGETFUL).await;
    sim.sleep(3 * SECOND).await;
    sim.world().stop(BEHIND, Stop::Killed)?;
    work.await;
    write(sim, FORGETFUL).await;
    sim.sleep(3 * SECOND).await;
    for node in EMPTIED {
        sim.world().stop(node, Stop::PowerLost)?;
        sim.world().host(node).disk.durable = Stored::default();
    }
    EMPTIED.into_iter().chain([BEHIND]).try_for_each(|node| sim.world().start(node))?;
    let has_halted = |node| status(sim, node).halted.iter().any(|(it, _)| *it == FORGETFUL);
    wait_until(sim, "the place halts", || EMPTIED.into_iter().all(has_halted)).await?;
    let version = edit(sim, Edit::BeginAudit([FORGETFUL].into())).await?.version;
    let has_heard = |node| status(sim, node).map_version >= version;
    wait_until(sim, "the audit begins", || sim.nodes().into_iter().all(has_heard)).await?;
    for node in EMPTIED {
        let incarnation = status(sim, node).incarnation;
        sim.ask(node, Request::AcceptLoss { node, incarnation, place: FORGETFUL }, SECOND).await;
    }
    wait_until(sim, "the audit ends", || sim.map().audit.is_none()).await?;
    let mut led = sim.nodes().into_iter().flat_map(|node| status(sim, node).led);
    Ok(!led.any(|it| it.summary.is_halted))
}

async fn lose(sim: &Sim, place: PlaceId) {
    while edit(sim, Edit::DeclareLost(place)).await.unwrap().loss_recovery.is_some() {
        sim.sleep(SECOND).await;
    }
}

async fn retire(sim: &Sim, place: PlaceId) {
    let retire = || Edit::Retire { place, drops_tables: false };
    while !edit(sim, retire()).await.unwrap().replicas(place).is_empty() {
        sim.sleep(SECOND).await;
    }
}

#[test]
fn a_forgotten_launch_halts_its_home_and_is_then_reported() {
    let script = async |sim: &Sim| {
        let code = release(source!("lottery"), 0);
        let goes_on = forget(sim, launch_agent(sim, FORGETFUL, &code, "[1000]")).await?;
        require!(!goes_on, "it goes on without the launch");
        lose(sim, FORGETFUL).await;
        let outcome = run_agent(sim, FORGETFUL, &code, "[1000]").await;
        let is_lost = outcome.result.as_ref().is_err_and(|it| it.failure.kind == "PlaceLost");
        require!(is_lost, "the launch has {outcome:?}");
        Ok(())
    };
    run(|| cluster(9, 5), script);
}

#[test]
fn a_copy_goes_on_only_if_it_has_seen_the_ends_of_other_places() {
    for (is_lost, has_seen) in [(true, true), (true, false), (false, true), (false, false)] {
        let script = async |sim: &Sim| {
            let end = async || match is_lost {
                true => lose(sim, PLACE).await,
                false => retire(sim, PLACE).await,
            };
            if has_seen {
                end().await;
            }
            let goes_on = forget(sim, end()).await?;
            require!(goes_on == has_seen, "lost: {is_lost}, seen: {has_seen}, goes on: {goes_on}");
            Ok(())
        };
        run(|| cluster(9, 5), script);
    }
}

#[test]
fn a_place_halts_only_if_it_has_forgotten_a_launch_that_came() {
    for has_seen in [true, false] {
        run(
            || cluster(9, 5),
            async |sim| {
                let code = release(source!("lottery"), 0);
                if has_seen {
                    launch_agent(sim, FORGETFUL, &code, "[1000]").await;
                }
                let work = async {
                    if !has_seen {
                        launch_agent(sim, FORGETFUL, &code, "[1000]").await;
                    }
                };
                require!(
                    forget(sim, work).await? == has_seen,
                    "it has seen the launch: {has_seen}"
                );
                Ok(())
            },
        );
    }
}

#[test]
fn a_home_that_has_forgotten_an_outcome_halts() {
    run(
        || cluster(9, 5),
        async |sim| {
            let code = release(source!("lottery"), 0);
            let work = async { drop(run_agent(sim, FORGETFUL, &code, "[0]").await) };
            require!(!forget(sim, work).await?, "it goes on, and the launch could run again");
            Ok(())
        },
    );
}
