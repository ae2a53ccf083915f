//! Clients that act on whole batches: they read the results, and cancel one batch.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{select, try_join, try_join_all};
use waypoint_place::{Command, Name, PlaceId, Reply};

use super::owner::Order;
use super::{Client, Ledger};
use crate::check::{Checked, require};
use crate::sim::Sim;

pub const KEPT_BATCH: &str = "kept";
pub const CANCELLED_BATCH: &str = "cancelled";

pub async fn run_batches(sim: &Sim, ledger: &Ledger, orders: &[Order]) -> Checked {
    let streams: BTreeSet<_> = orders.iter().map(|order| (&order.key.batch, order.home)).collect();
    let streams = streams.into_iter().filter(|(_, home)| !sim.scenario.may_lose(*home));
    let readers = streams.map(|(batch, home)| {
        let here = orders.iter().filter(|order| order.key.batch == *batch && order.home == home);
        read_results(sim, ledger, batch, home, here.map(|order| order.key.id.clone()).collect())
    });
    try_join(try_join_all(readers), cancel_batch(sim, ledger)).await.map(drop)
}

/// Reads a home's results. Each outcome must come exactly once, although the reader changes nodes.
async fn read_results(
    sim: &Sim,
    ledger: &Ledger,
    batch: &Name,
    home: PlaceId,
    awaited: BTreeSet<Name>,
) -> Checked {
    let awaited = RefCell::new(awaited);
    // The rest may be refused while the reader is waiting for news.
    let only_refused_are_left = async {
        while !awaited.borrow().is_subset(&ledger.refused.borrow()) {
            sim.sleep(Duration::from_secs(1)).await;
        }
        Ok(())
    };
    let reading = read_until_none_is_awaited(sim, ledger, batch, home, &awaited);
    select(pin!(reading), pin!(only_refused_are_left)).await.factor_first().0
}

async fn read_until_none_is_awaited(
    sim: &Sim,
    ledger: &Ledger,
    batch: &Name,
    home: PlaceId,
    awaited: &RefCell<BTreeSet<Name>>,
) -> Checked {
    let (mut client, mut from) = (Client::new(sim), 0);
    while !awaited.borrow().is_empty() {
        let wait = client.random.percent(80);
        let reply =
            client.command(home, Command::Results { batch: batch.clone(), from, wait }).await;
        let Reply::Results(results) = reply else {
            return Err(format!("the results of `{batch}` are {reply:?}"));
        };
        require!(wait || results.ended >= from, "`{batch}` has lost outcomes at {home:?}");
        for outcome in &results.outcomes {
            let is_new = awaited.borrow_mut().remove(&outcome.id);
            require!(is_new, "{} is in the results again", outcome.id);
            ledger.note_outcome(outcome)?;
            from += 1;
        }
    }
    Ok(())
}

/// Cancels one batch, telling each place at a different time.
async fn cancel_batch(sim: &Sim, ledger: &Ledger) -> Checked {
    let storm_us = sim.scenario.storm.as_micros() as u64;
    sim.sleep(Duration::from_micros(sim.random().number(0..=storm_us))).await;
    sim.tell(format_args!("the batch `{CANCELLED_BATCH}` is to be cancelled"));
    ledger.has_cancelled_batch.set(true);
    let tell = async |place| {
        let mut client = Client::new(sim);
        sim.sleep(client.random.millis(1..=2000)).await;
        let reply = client.command(place, Command::CancelBatch(CANCELLED_BATCH.into())).await;
        require!(reply == Reply::Done, "a batch's cancel was answered with {reply:?}");
        Ok(())
    };
    try_join_all(sim.scenario.map.place_ids().map(tell)).await.map(drop)
}
