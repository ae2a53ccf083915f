//! Simulated owners who send a message to a launch whose home may be lost. The launch must get it, or fail.

use std::time::Duration;

use futures_util::future::try_join_all;
use serde_json::json;
use waypoint_node::Edit;
use waypoint_place::{Command, KnownLaunch, LaunchKey, OwnerMessage, PlaceId, Reply};

use super::Client;
use crate::check::{Checked, require};
use crate::programs::{self, source};
use crate::sim::Sim;

pub const BATCH: &str = "approvals";
const LAUNCHES: usize = 8;

pub async fn approve_launches(sim: &Sim) -> Checked {
    let count = if sim.scenario.sends_approvals { LAUNCHES } else { 0 };
    try_join_all((0..count).map(|number| approve(sim, number))).await.map(drop)
}

async fn approve(sim: &Sim, number: usize) -> Checked {
    let (mut client, scenario) = (Client::new(sim), &sim.scenario);
    let launch = LaunchKey { batch: BATCH.into(), id: format!("approval-{number}").into() };
    let (home, code) =
        (client.random.pick(&scenario.retiring), programs::release(source!("approval"), 0));
    let delay = client.random.millis(1..=scenario.storm.as_millis() as u64 + 10_000);
    // The agent's sleep is timed by clocks that may run fast.
    let looks_after = sim.now() + delay / 2;
    let arguments = json!([scenario.place_names[0], delay.as_secs_f64()]).to_string();
    client.launch(launch.clone(), home, &code, arguments.into()).await;
    let is_in_time = send(sim, &mut client, &launch, home).await? && sim.now() < looks_after;
    let follow = Command::Follow { launch, from: u64::MAX, notes_from: u64::MAX };
    // Other owners check that a launch gets an outcome.
    while let Reply::Progress { outcome, .. } = client.command(home, follow.clone()).await {
        let Some(outcome) = outcome else { continue };
        let has_missed_it = outcome.result.as_deref().ok() == Some("false");
        require!(!(is_in_time && has_missed_it), "{} has run on without its message", outcome.id);
        if is_in_time && outcome.result.is_err() {
            sim.reach("loss: a launch was stopped, for its message was lost");
        }
        break;
    }
    Ok(())
}

/// Does as the server does, with any place for the second. Returns whether the message is acknowledged.
async fn send(
    sim: &Sim,
    client: &mut Client<'_>,
    launch: &LaunchKey,
    home: PlaceId,
) -> Result<bool, String> {
    let message = OwnerMessage {
        launch: launch.clone(),
        sender: "owner".into(),
        number: 1,
        json: "true".into(),
    };
    loop {
        let directory = client.edit_map(Edit::Nothing).await?.directory();
        if client.command(home, Command::Send(Box::new(message.clone()))).await != Reply::Done {
            return Ok(false);
        }
        let others = directory.witnesses_of(directory.resolve(home));
        if !others.is_empty() {
            let (witness, known) =
                (client.random.pick(&others), KnownLaunch::with_mail(launch.clone(), home));
            client.command(witness, Command::Witness(known)).await;
        }
        if client.edit_map(Edit::Nothing).await?.directory().living().eq(directory.living()) {
            return Ok(true);
        }
        sim.sleep(Duration::from_millis(10)).await;
    }
}
