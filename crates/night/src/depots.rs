//! The places before and after the night: stocking their inventories, and inspecting what is left.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use waypoint_client::Client;
use waypoint_client::api::{self, BatchProgress, Json, PlaceStatus, Status};

use crate::Error;
use crate::batches::is_of_a_night;
use crate::checker::{Checker, Row};
use crate::tables::{self, INVENTORY as TABLE};
use crate::workload::{Workload, sku_key};

const DUMPS_AT_ONCE: usize = 16;
/// A result can overtake the verdict on its agent's last hop, so a place gets this long to empty.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(10);
const SETTLING_POLL: Duration = Duration::from_millis(100);

/// Agents of another night would write to this one's rows.
pub(crate) async fn require_idle(client: &Client, workload: &Workload) -> Result<Status, Error> {
    let (status, running) = settled_status(client, workload).await?;
    match status.places.iter().find(|place| !is_empty(place)) {
        Some(place) if running.iter().any(|it| is_of_a_night(it)) => {
            Err(Error::NotIdle(place.name.clone()))
        }
        _ => Ok(status),
    }
}

pub(crate) fn table_of(workload: &Workload) -> &'static str {
    if workload.stock().is_some() { tables::STOCK } else { TABLE }
}

/// Overwrites whatever an earlier night left, so every chain starts at `rev` 0.
pub(crate) async fn stock(client: &Client, workload: &Arc<Workload>) -> Result<(), Error> {
    if let Some(stock) = workload.stock() {
        return crate::stock::load(client, stock, workload.depots()).await;
    }
    let row = |depot: usize, sku| {
        let opening = Row { qty: workload.opening_quantity(depot, sku), rev: 0 };
        let value = Json::of(&opening).expect("two integers are JSON");
        api::Row { place: workload.depots()[depot].clone(), key: sku_key(sku), value }
    };
    let depots = 0..workload.depots().len();
    let rows =
        depots.flat_map(|depot| (0..workload.skus_at(depot)).map(move |sku| row(depot, sku)));
    tables::create(client, TABLE).await?;
    client.load(TABLE, stream::iter(rows)).await?;
    Ok(())
}

pub(crate) async fn inspect(
    client: &Client,
    workload: &Workload,
    databases: Option<&crate::Databases>,
    batches: &[String],
    checker: &Arc<Checker>,
) -> Result<(), Error> {
    check_none_is_left(client, workload, batches, checker).await?;
    if let Some(databases) = databases {
        return databases.inspect(workload, checker).await;
    }
    if let Some(stock) = workload.stock() {
        return crate::stock::inspect(client, stock, workload.depots(), checker).await;
    }
    let check_depot = async |(depot, name): (usize, &String)| {
        let rows: Vec<api::Row> = client.dump(TABLE, Some(name)).try_collect().await?;
        checker.check_table(depot, rows.iter().map(|row| (row.key.as_str(), row.value.text())));
        Ok(())
    };
    let checks = stream::iter(workload.depots().iter().enumerate()).map(check_depot);
    checks.buffer_unordered(DUMPS_AT_ONCE).try_collect().await
}

/// A place counts its agents without regard to their batches. So while other batches run, only those count that
/// `stuck` shows to be the night's.
async fn check_none_is_left(
    client: &Client,
    workload: &Workload,
    batches: &[String],
    checker: &Checker,
) -> Result<(), Error> {
    let (status, running) = settled_status(client, workload).await?;
    if running.iter().all(|it| batches.contains(it)) {
        for place in status.places {
            let (agents, in_doubt) = (place.agents.unwrap_or(0), place.in_doubt.unwrap_or(0));
            checker.check_place_is_empty(&place.name, agents, in_doubt);
        }
        return Ok(());
    }
    let stuck = client.stuck(Some(SETTLING_TIMEOUT.as_secs_f64())).await?;
    let waiting = stuck.groups.iter().flat_map(|group| &group.examples);
    for own in waiting.filter(|it| batches.contains(&it.batch)) {
        checker.check_place_is_empty(&own.place, 1, 0);
    }
    Ok(())
}

/// The status of the night's depots, with counts from every one, once all are empty or have had
/// time to be. Time in which some do not answer is not held against the others. If some are not
/// empty, this also gives the batches that have had agents meanwhile.
async fn settled_status(
    client: &Client,
    workload: &Workload,
) -> Result<(Status, Vec<String>), Error> {
    let depots: HashSet<&String> = workload.depots().iter().collect();
    let mut deadline = Instant::now() + SETTLING_TIMEOUT;
    let mut before = None;
    loop {
        let mut status = client.status().await?;
        status.places.retain(|place| depots.contains(&place.name));
        let has_counts = |place: &PlaceStatus| place.agents.and(place.in_doubt).is_some();
        if status.places.len() < depots.len() || !status.places.iter().all(has_counts) {
            client.wait_for_service().await?;
            deadline = Instant::now() + SETTLING_TIMEOUT;
        } else if status.places.iter().all(is_empty) {
            return Ok((status, Vec::new()));
        } else if let Some(before) = before.take_if(|_| Instant::now() >= deadline) {
            return Ok((status, running_between(before, client.batches().await?)));
        } else if before.is_none() {
            before = Some(client.batches().await?);
        }
        tokio::time::sleep(SETTLING_POLL).await;
    }
}

fn running_between(before: api::Batches, after: api::Batches) -> Vec<String> {
    let is_running = |it: &BatchProgress| it.running + it.held > 0;
    let has_begun_or_grown = |it: &BatchProgress| {
        !before.batches.iter().any(|old| old.name == it.name && old.acknowledged == it.acknowledged)
    };
    let earlier = before.batches.iter().filter(|it| is_running(it));
    let later = after.batches.iter().filter(|it| is_running(it) || has_begun_or_grown(it));
    earlier.chain(later).map(|it| it.name.clone()).collect()
}

fn is_empty(place: &PlaceStatus) -> bool {
    place.agents == Some(0) && place.in_doubt == Some(0)
}
