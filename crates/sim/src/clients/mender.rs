//! The part of a simulated owner that mends what its held agents fail on, and retries them.

use std::collections::BTreeSet;

use waypoint_machine::{BUDGET_EXCEEDED, TableOperation};
use waypoint_place::{
    Command, HeldLaunch, HoldCommand, HoldReply, LaunchKey, LaunchRetry, Limits, Once, PlaceId,
    Release, Reply, Selection,
};

use super::Client;
use crate::check::{Checked, require};
use crate::sim::Sim;

/// It ends only with a violation, so race it against the launch.
pub async fn mend(sim: &Sim, home: PlaceId, key: &LaunchKey) -> Checked {
    let mut client = Client::new(sim);
    let mut mended = BTreeSet::new();
    for request in 1.. {
        sim.sleep(client.random.millis(20..=1000)).await;
        let selection = Selection { request: Some(request), ..key.clone().into() };
        let Some(launch) = held_launch(&mut client, home, &selection).await else { continue };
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
            let is_new = mended.insert(failure.message.clone());
            require!(is_new, "it is still held for `{}`", failure.message);
            put_row(&mut client, agent.address.place, &failure.message).await;
        }
        let retry =
            LaunchRetry { id: launch.id, number: launch.number, release: Release { limits } };
        client.command(home, HoldCommand::Retry { selection, launches: vec![retry] }.into()).await;
    }
    Ok(())
}

async fn held_launch(
    client: &mut Client<'_>,
    home: PlaceId,
    selection: &Selection,
) -> Option<HeldLaunch> {
    let (selection, from) = (selection.clone(), Default::default());
    let list = HoldCommand::List { selection, from, in_full: true };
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
