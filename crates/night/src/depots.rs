//! The places before and after the night: stocking their inventories, and inspecting what is left.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use waypoint_client::Client;
use waypoint_client::api::{self, Json, PlaceStatus, Status};

use crate::Error;
use crate::checker::{Checker, Row};
use crate::workload::{Workload, sku_key};

const TABLE: &str = "inventory";
const DUMPS_AT_ONCE: usize = 16;
/// A result can overtake the verdict on its agent's last hop, so a place gets this long to empty.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(10);
const SETTLING_POLL: Duration = Duration::from_millis(100);

/// Agents of an earlier night would write to this one's rows, and any would look left behind.
pub(crate) async fn require_idle(client: &Client, workload: &Workload) -> Result<Status, Error> {
    let status = settled_status(client, workload).await?;
    match status.places.iter().find(|place| !is_empty(place)) {
        Some(place) => Err(Error::NotIdle(place.name.clone())),
        None => Ok(status),
    }
}

pub(crate) fn table_of(workload: &Workload) -> &'static str {
    if workload.stock().is_some() { crate::stock::TABLE } else { TABLE }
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
    client.load(TABLE, stream::iter(rows)).await?;
    Ok(())
}

pub(crate) async fn inspect(
    client: &Client,
    workload: &Workload,
    databases: Option<&crate::Databases>,
    checker: &Arc<Checker>,
) -> Result<(), Error> {
    for place in settled_status(client, workload).await?.places {
        let (agents, in_doubt) = (place.agents.unwrap_or(0), place.in_doubt.unwrap_or(0));
        checker.check_place_is_empty(&place.name, agents, in_doubt);
    }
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

/// The status of the night's depots, with counts from every one, once all are empty or have had
/// time to be. Time in which some do not answer is not held against the others.
async fn settled_status(client: &Client, workload: &Workload) -> Result<Status, Error> {
    let depots: HashSet<&String> = workload.depots().iter().collect();
    let mut deadline = Instant::now() + SETTLING_TIMEOUT;
    loop {
        let mut status = client.status().await?;
        status.places.retain(|place| depots.contains(&place.name));
        let has_counts = |place: &PlaceStatus| place.agents.and(place.in_doubt).is_some();
        if status.places.len() < depots.len() || !status.places.iter().all(has_counts) {
            client.wait_for_service().await?;
            deadline = Instant::now() + SETTLING_TIMEOUT;
        } else if status.places.iter().all(is_empty) || Instant::now() >= deadline {
            return Ok(status);
        }
        tokio::time::sleep(SETTLING_POLL).await;
    }
}

fn is_empty(place: &PlaceStatus) -> bool {
    place.agents == Some(0) && place.in_doubt == Some(0)
}
