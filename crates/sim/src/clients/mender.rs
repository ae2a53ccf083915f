//! The part of a simulated owner that mends what its held agents fail on, and retries them.

use std::cell::RefCell;
use std::collections::BTreeSet;

use waypoint_machine::{BUDGET_EXCEEDED, Migration, Program, TableOperation};
use waypoint_place::{
    Command, Detail, HeldLaunch, HoldCommand, HoldReply, LaunchKey, LaunchRetry, Limits, Once,
    PlaceId, Reply, Retries, Selection,
};

use super::Client;
use crate::check::{Checked, require};
use crate::programs::{self, Release, Source};
use crate::sim::Sim;

/// It does the same as the original, but everything in it has another number.
const CORRECTED: Source = Source {
    name: "corrected",
    text: concat!("UNUSED = [lambda: 0]\n", include_str!("../../agents/stumblers.py")),
};

/// It ends only with a violation, so race it against the launch. `mended` gets the message of each exception that it finds held.
pub async fn mend(
    sim: &Sim,
    home: PlaceId,
    key: &LaunchKey,
    source: Source,
    version: u64,
    mended: &RefCell<BTreeSet<String>>,
) -> Checked {
    let [original, corrected] = [source, CORRECTED].map(|it| programs::release(it, version));
    let mut client = Client::new(sim);
    for request in 1.. {
        sim.sleep(client.random.millis(20..=1000)).await;
        let selection = Selection { request: Some(request), ..key.clone().into() };
        let Some(launch) = held_launch(&mut client, home, &selection, Detail::Reports).await else {
            continue;
        };
        let mut limits = launch.limits;
        for agent in &launch.agents {
            let failure = &agent.hold.report.failure;
            if failure.kind == BUDGET_EXCEEDED {
                sim.reach("hold: an agent was retried with more fuel");
                limits = Limits::default();
                continue;
            }
            sim.reach("hold: an agent was retried after a row was mended");
            require!(failure.kind == "LookupError", "it is held for {}", failure.traceback);
            let is_new = mended.borrow_mut().insert(failure.message.clone());
            require!(is_new, "it is still held for `{}`", failure.message);
            put_row(&mut client, agent.address.place, &failure.message).await;
        }
        let mut retry = launch.retry(limits);
        let alone = held_launch(&mut client, home, &selection, Detail::Values).await;
        if let Some(alone) = alone.filter(|it| it.values.is_ok() && it.number == launch.number) {
            sim.reach("hold: an agent was retried with new code");
            let translated = translate(&mut client, key, &alone, limits, [&original, &corrected]);
            retry = translated.await?.unwrap_or(retry);
        }
        let command = HoldCommand::Retry(Retries { selection, launches: vec![retry] });
        client.command_with_code(home, command.into(), Some(&corrected)).await;
    }
    Ok(())
}

/// Returns `None` if the launch is no longer held, or has the new code already.
async fn translate(
    client: &mut Client<'_>,
    key: &LaunchKey,
    launch: &HeldLaunch,
    limits: Limits,
    releases: [&Release; 2],
) -> Result<Option<LaunchRetry>, String> {
    let address = launch.agents[0].address;
    let read = HoldCommand::State { launch: key.clone(), address, from: 0 };
    let Reply::Hold(reply) = client.command(address.place, read.into()).await else {
        return Ok(None);
    };
    let HoldReply::State(state) = *reply else { return Ok(None) };
    let Some(state) = state.filter(|it| it.saved.program == releases[0].manifest.hash()) else {
        return Ok(None);
    };
    let [old, new] =
        releases.map(|it| Program::link(&it.modules).expect("what was built links").into());
    launch
        .retry_with(limits, &Migration::new(old, new, waypoint_compiler::statements), &state)
        .map(Some)
        .map_err(|mismatch| mismatch.0)
}

pub async fn held_launch(
    client: &mut Client<'_>,
    home: PlaceId,
    selection: &Selection,
    detail: Detail,
) -> Option<HeldLaunch> {
    let (selection, from) = (selection.clone(), Default::default());
    let list = HoldCommand::List { selection, from, detail };
    let Reply::Hold(reply) = client.command(home, list.into()).await else { return None };
    let HoldReply::Page(mut page) = *reply else { return None };
    page.launches.pop()
}

async fn put_row(client: &mut Client<'_>, place: PlaceId, key: &str) {
    while let Reply::Session(session) = client.command(place, Command::OpenSession).await {
        let operations =
            vec![TableOperation::Put { key: key.to_owned(), value: "true".to_owned() }];
        let once = Some(Once { session, number: 1 });
        let write = Command::Table { name: "scratch".into(), operations, once };
        if let Reply::Answers(_) = client.command(place, write).await {
            return;
        }
    }
}
