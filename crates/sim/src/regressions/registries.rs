//! A batch's registries list its homes, and tell the places that were offline that it is closed.

use std::cell::Cell;
use std::collections::BTreeSet;

use waypoint_node::{BackupEdit, Response};
use waypoint_place::{
    BatchChoice, Cancellation, Closing, Difference, RegistryCommand, Rejection, VERSION, VERSION_14,
};

use super::*;
use crate::clients::backups::{restore, take_backup_via};
use crate::programs::{release, source};
use crate::scenario::regional_entry;

/// In a cluster with regions, `depot-K` and node K are in region K mod 3.
const AWAY: PlaceId = PlaceId(0);
const NODES_AWAY: [NodeId; 3] = [NodeId(0), NodeId(3), NodeId(6)];
const HOME: PlaceId = PlaceId(1);
const OTHER: PlaceId = PlaceId(2);
const IDS: usize = 12;

fn with_regions(format: u8) -> Scenario {
    let nodes = (0..9).map(|number| regional_entry(number, number, number % 3)).collect();
    let map = ClusterMap { cluster_version: format, ..ClusterMap::new(nodes, 3, ROOMY) };
    Scenario { map: Arc::new(map.with_registries()), ..Scenario::calm(9) }
}

fn with_panels() -> Scenario {
    let map = ClusterMap::new((0..4).map(node_entry).collect(), 3, ROOMY).with_panels();
    Scenario { map: Arc::new(map), ..Scenario::calm(4) }
}

fn registries(sim: &Sim, batch: &str) -> Vec<PlaceId> {
    sim.map().directory().registrars_of(batch).map(PlaceId).collect()
}

/// It asks a node that is never cut off.
async fn ask(sim: &Sim, place: PlaceId, command: Command) -> Reply {
    loop {
        let request = Request::Command { place, command: command.clone() };
        let node = if sim.nodes().contains(&N1) { N1 } else { N0 };
        match sim.ask(node, request, 2 * SECOND).await {
            Some(Response::Reply(Reply::Rejected(Rejection::Busy))) | None => {
                sim.sleep(SECOND / 10).await
            }
            Some(Response::Reply(reply)) => return reply,
            Some(response) => panic!("{command:?} was answered with {response:?}"),
        }
    }
}

async fn launch(sim: &Sim, batch: &str, id: usize, home: PlaceId) -> Reply {
    let key = LaunchKey { batch: batch.into(), id: id.to_string().into() };
    Client::new(sim).launch(key, home, &release(source!("lottery"), 0), "[0]".into()).await
}

async fn launch_all(sim: &Sim, batch: &str, ids: std::ops::Range<usize>, home: PlaceId) -> Checked {
    for id in ids {
        let reply = launch(sim, batch, id, home).await;
        require!(reply == Reply::Done, "the launch {id} got {reply:?}");
    }
    Ok(())
}

async fn require_homes(sim: &Sim, batch: &str, expected: Option<&[PlaceId]>) -> Checked {
    let mut homes = Some(BTreeSet::new());
    for registry in registries(sim, batch) {
        let list = RegistryCommand::ListHomes(BatchChoice::Named(batch.into()));
        match ask(sim, registry, list.into()).await {
            Reply::Homes(Some(listed)) => homes.iter_mut().for_each(|all| all.extend(&listed)),
            Reply::Homes(None) => homes = None,
            reply => return Err(format!("the homes of `{batch}` are {reply:?}")),
        }
    }
    let homes: Option<Vec<PlaceId>> = homes.map(Vec::from_iter);
    require!(homes.as_deref() == expected, "the homes of `{batch}` are {homes:?}");
    Ok(())
}

async fn require_repeats_to_get(sim: &Sim, batch: &str, home: PlaceId, it: Rejection) -> Checked {
    for id in 0..IDS {
        let reply = launch(sim, batch, id, home).await;
        require!(reply == Reply::Rejected(it.clone()), "the repeat of {id} got {reply:?}");
    }
    Ok(())
}

async fn require_ids_to_be_taken(sim: &Sim, batch: &str) -> Checked {
    require_repeats_to_get(sim, batch, AWAY, Rejection::Conflict(Difference::Place)).await
}

/// As a server does it when `AWAY` is silent.
async fn close(sim: &Sim, batch: &str, closing: Closing) -> Checked {
    let command = match closing {
        Closing::Cancelled(_) => Command::CancelBatch(batch.into()),
        Closing::Forgotten => Command::Forget(batch.into()),
    };
    let registries = registries(sim, batch);
    let pass = RegistryCommand::Pass { batch: batch.into(), closing, places: vec![AWAY] };
    let steps = [(HOME, command.clone()), (OTHER, command.clone()), (registries[0], pass.into())];
    for (place, command) in
        steps.into_iter().chain(registries.iter().map(|it| (*it, command.clone())))
    {
        let reply = ask(sim, place, command).await;
        require!(reply == Reply::Done, "closing `{batch}` at {place:?} got {reply:?}");
    }
    Ok(())
}

async fn require_forgotten_at(sim: &Sim, place: PlaceId, batch: &str) -> Checked {
    let reply = ask(sim, place, Command::Results { batch: batch.into(), from: 0, wait: false });
    let (reply, expected) = (reply.await, Rejection::Forgotten(batch.into()));
    require!(reply == Reply::Rejected(expected), "{place:?} has {reply:?} for `{batch}`");
    Ok(())
}

async fn lose(sim: &Sim, place: PlaceId) -> Checked {
    edit(sim, Edit::DeclareLost(place)).await.map(drop)
}

async fn wait_until_counted(sim: &Sim) -> Checked {
    sim.sleep(SECOND).await;
    wait_until(sim, "loss recovery ends", || sim.map().loss_recovery.is_none()).await
}

#[test]
fn only_a_batch_that_begins_after_the_switch_has_a_list_of_homes() {
    run(
        || with_regions(VERSION_14),
        async |sim| {
            launch_all(sim, "old", 0..IDS, HOME).await?;
            edit(sim, Edit::RaiseVersion(VERSION)).await?;
            sim.sleep(3 * SECOND).await;
            for (batch, ids, home) in
                [("old", IDS..3 * IDS, OTHER), ("new", 0..IDS, HOME), ("new", IDS..IDS + 1, OTHER)]
            {
                launch_all(sim, batch, ids, home).await?;
            }
            require_homes(sim, "old", None).await?;
            require_homes(sim, "new", Some(&[HOME, OTHER])).await?;
            require_homes(sim, "unused", Some(&[])).await?;
            require_ids_to_be_taken(sim, "old").await?;
            require_ids_to_be_taken(sim, "new").await
        },
    );
}

#[test]
fn lists_and_claims_outlast_a_power_cut_a_retirement_and_a_lost_home() {
    run(with_panels, async |sim| {
        launch_all(sim, "b", 0..IDS / 2, HOME).await?;
        launch_all(sim, "b", IDS / 2..IDS, OTHER).await?;
        sim.nodes().into_iter().try_for_each(|node| sim.world().stop(node, Stop::PowerLost))?;
        sim.nodes().into_iter().try_for_each(|node| sim.world().start(node))?;
        edit(sim, Edit::Retire { place: HOME, drops_tables: true }).await?;
        wait_until(sim, "it has retired", || sim.map().directory().resolve(HOME) != HOME).await?;
        lose(sim, OTHER).await?;
        wait_until_counted(sim).await?;
        require_homes(sim, "b", Some(&[HOME, OTHER])).await?;
        require_ids_to_be_taken(sim, "b").await
    });
}

#[test]
fn the_stand_in_of_a_panels_registry_has_its_claims_and_no_list() {
    run(with_panels, async |sim| {
        launch_all(sim, "b", 0..IDS, HOME).await?;
        let first = LaunchKey { batch: "b".into(), id: "0".into() };
        lose(sim, sim.map().directory().registrar_of(&first)).await?;
        wait_until_counted(sim).await?;
        require_homes(sim, "b", None).await?;
        require_ids_to_be_taken(sim, "b").await
    });
}

#[test]
fn a_restored_cluster_has_the_lists_and_the_claims() {
    run(with_panels, async |sim| {
        launch_all(sim, "b", 0..IDS, HOME).await?;
        let links = Cell::new(0);
        let (backup, _) = take_backup_via(sim, Some(N1), &mut sim.random(), &links, || ()).await;
        restore(sim, &mut sim.random(), &backup, links.get(), async |restored| {
            edit(restored, Edit::Backup(BackupEdit::Resume)).await?;
            require_homes(restored, "b", Some(&[HOME])).await?;
            require_ids_to_be_taken(restored, "b").await
        })
    });
}

/// There are more names than get letters of their own.
#[test]
fn a_place_that_returns_learns_of_every_batch_that_was_closed_meanwhile() {
    run(
        || with_regions(VERSION),
        async |sim| {
            let names = Vec::from_iter((0..40).map(|it| format!("night-{it}")));
            launch_in(sim, "asleep", AWAY, &release(source!("lottery"), 0), "[3600]").await;
            isolate(sim, &NODES_AWAY);
            for name in &names {
                close(sim, name, Closing::Forgotten).await?;
            }
            close(sim, "asleep", Closing::Cancelled(Cancellation::Requested)).await?;
            let led = sim.nodes().into_iter().flat_map(|node| status(sim, node).led);
            let waiting = led.map(|it| it.summary.unsettled).max();
            require!(waiting == Some(17), "{waiting:?} letters wait");
            heal(sim);
            sim.sleep(10 * SECOND).await;
            for name in &names {
                require_forgotten_at(sim, AWAY, name).await?;
            }
            let results = Command::Results { batch: "asleep".into(), from: 0, wait: false };
            let reply = ask(sim, AWAY, results).await;
            let is_cancelled = matches!(&reply, Reply::Results(it) if matches!(&it.outcomes[..],
                [only] if only.result.as_ref().is_err_and(|it| it.failure.kind == "Cancelled")));
            require!(is_cancelled, "the sleeper has {reply:?}");
            Ok(())
        },
    );
}

/// The place that has missed the name is the stand-in, and the letter to it is lost with the registry.
#[test]
fn a_forgotten_launch_does_not_run_again_at_the_stand_in_of_its_registry() {
    run(
        || with_regions(VERSION),
        async |sim| {
            let registry = registries(sim, "b")[0];
            let key = |id: &usize| LaunchKey { batch: "b".into(), id: id.to_string().into() };
            let id = (0..).find(|id| sim.map().directory().registrar_of(&key(id)) == registry);
            let id = id.expect("the search has no end");
            launch_all(sim, "b", id..id + 1, HOME).await?;
            sim.sleep(3 * SECOND).await;
            isolate(sim, &NODES_AWAY);
            close(sim, "b", Closing::Forgotten).await?;
            let map = edit(sim, Edit::DeclareLost(registry)).await?;
            require!(map.directory().resolve(registry) == AWAY, "another place stands in");
            sim.sleep(3 * SECOND).await;
            heal(sim);
            wait_until_counted(sim).await?;
            let reply = launch(sim, "b", id, AWAY).await;
            let forgotten = Rejection::Forgotten("b".into());
            require!(reply == Reply::Rejected(forgotten.clone()), "its repeat got {reply:?}");
            require_repeats_to_get(sim, "b", AWAY, forgotten).await
        },
    );
}

#[test]
fn a_batch_that_is_held_at_its_registries_gains_no_home() {
    run(with_panels, async |sim| {
        launch_all(sim, "b", 0..1, HOME).await?;
        for registry in registries(sim, "b") {
            let hold = Command::HoldLaunches { batch: "b".into(), holder: 1, time: 20 * SECOND };
            ask(sim, registry, hold).await;
        }
        let reply = sim.at_most(10 * SECOND, launch(sim, "b", 1, OTHER)).await;
        require!(reply.is_none(), "a launch got {reply:?}");
        require_homes(sim, "b", Some(&[HOME])).await?;
        launch_all(sim, "b", 1..2, OTHER).await?;
        require_homes(sim, "b", Some(&[HOME, OTHER])).await
    });
}
