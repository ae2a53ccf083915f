//! Telling an owner who waits for results that children have failed, or that agents cannot go on.
//!
//! A child's report is part of its launch's outcome. But the launch may never end, because its other
//! agents may be waiting for that very child, so the owner is told on standard error in the meantime.

use std::collections::BTreeSet;
use std::time::Duration;

use waypoint_client::Client;
use waypoint_client::api::Cause;

use crate::{output, report};

/// Each question may go to every place, so the pause grows while the wait lasts.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(4);
/// After so many lines about single children, only their number is reported.
const NAMED_MAX: usize = 100;
/// A wait for room is of note after this long. Finding those is dear, so each pause is longer than the last.
const ROOM_PATIENCE: Duration = Duration::from_secs(15);

/// Does the work, and meanwhile names each failed child of the batch's running launches once.
pub async fn announce_during<T>(client: &Client, batch: &str, work: impl Future<Output = T>) -> T {
    tokio::select! {
        biased;
        done = work => done,
        never = announce(client, batch) => match never {},
        never = announce_lack_of_room(client, batch) => match never {},
        never = announce_pause(client) => match never {},
    }
}

async fn announce_pause(client: &Client) -> std::convert::Infallible {
    tokio::time::sleep(PAUSE_MAX).await;
    note_if_paused(client).await;
    std::future::pending().await
}

pub async fn note_if_paused(client: &Client) {
    if client.map().await.restoration.is_some() {
        output::note("the cluster was restored: no agent goes on until `waypoint cluster resume`");
    }
}

/// Such agents may wait until somebody makes room.
async fn announce_lack_of_room(client: &Client, batch: &str) -> std::convert::Infallible {
    let mut pause = ROOM_PATIENCE;
    loop {
        pause += ROOM_PATIENCE;
        tokio::time::sleep(pause).await;
        let Ok(stuck) = client.stuck(Some(ROOM_PATIENCE.as_secs_f64())).await else { continue };
        for group in stuck.groups {
            if let Some(advice) = group.advice
                && matches!(
                    group.wait.cause,
                    Cause::Refused
                        | Cause::Credit
                        | Cause::NotStarted
                        | Cause::Reporting
                        | Cause::Copying
                )
                && group.examples.iter().any(|it| it.batch == batch)
            {
                output::note(&format!("some agents are {}: {advice}", group.title));
            }
        }
    }
}

async fn announce(client: &Client, batch: &str) -> std::convert::Infallible {
    let (mut named, mut counted, mut pause) = (BTreeSet::new(), 0, FIRST_PAUSE);
    loop {
        tokio::time::sleep(pause).await;
        pause = PAUSE_MAX.min(2 * pause);
        // If something is wrong with the cluster or the batch, reading the results will say so.
        let Ok(failures) = client.failures(batch).await else { continue };
        let mut running = failures.children.iter().filter(|child| child.running).peekable();
        let is_any_running = running.peek().is_some();
        for child in running {
            if named.len() < NAMED_MAX && named.insert((child.id.clone(), child.agent.clone())) {
                output::note(&format!(
                    "{}; its launch is still running",
                    report::describe_child(child)
                ));
            }
        }
        if is_any_running && failures.failed_children > counted.max(named.len() as u64) {
            counted = failures.failed_children;
            output::note(&format!(
                "{counted} children have failed so far: `waypoint batches --failures` lists some"
            ));
        }
    }
}
