//! The clients that use tables from outside, and the operator who keeps changing a capacity.

use std::ops::RangeTo;
use std::sync::Arc;

use anyhow::{Result, bail};
use fastrand::Rng;
use waypoint_client::api::{Json, Operation};

use crate::history::{Reply, Request};
use crate::plan::{Cell, Found};
use crate::run::{Stage, pause_ms};

pub const AMPLE_CAPACITY: u64 = 100_000;
const BETWEEN_OPERATIONS_MS: RangeTo<u64> = ..60;
const BETWEEN_CAPACITIES_MS: RangeTo<u64> = ..200;

/// Half of the table clients only read, so that a deposed leader is still asked while writers are held up.
pub async fn work(stage: Arc<Stage>, number: usize, mut rng: Rng) {
    let cells = stage.places.cells();
    for serial in (0u64..).take_while(|_| stage.is_open()) {
        let cell = &cells[rng.usize(..cells.len())];
        if number.is_multiple_of(2) {
            read(&stage, cell).await;
        } else {
            write(&stage, cell, format!("clerk-{number}/{serial}")).await;
        }
        pause_ms(rng.u64(BETWEEN_OPERATIONS_MS)).await;
    }
}

pub async fn open_and_close(stage: Arc<Stage>, mut rng: Rng) {
    while stage.is_open() {
        for capacity in [0, AMPLE_CAPACITY] {
            set_capacity(&stage, &stage.places.fickle, capacity).await;
            pause_ms(rng.u64(BETWEEN_CAPACITIES_MS)).await;
        }
    }
}

pub async fn set_capacity(stage: &Stage, place: &str, capacity: u64) {
    let sending = async {
        stage.client.set_capacity(place, capacity).await?;
        Ok(Reply::Done)
    };
    stage.recorder.call(Request::SetCapacity { place: place.to_owned(), capacity }, sending).await;
}

pub async fn read(stage: &Stage, cell: &Cell) {
    stage.recorder.call(Request::Read { cell: cell.clone() }, transact(stage, cell, None)).await;
}

async fn write(stage: &Stage, cell: &Cell, tag: String) {
    let request = Request::Write { cell: cell.clone(), tag: tag.clone() };
    stage.recorder.call(request, transact(stage, cell, Some(tag))).await;
}

async fn transact(stage: &Stage, cell: &Cell, tag: Option<String>) -> Result<Reply> {
    let (count_key, tag_key) = (format!("{}/count", cell.key), format!("{}/tag", cell.key));
    let mut operations =
        vec![Operation::Get { key: count_key.clone() }, Operation::Get { key: tag_key.clone() }];
    if let Some(tag) = tag {
        operations.push(Operation::add(count_key, Json::of(&1)?));
        operations.push(Operation::Put { key: tag_key, value: Json::of(&tag)? });
    }
    let answers = stage.client.transact(&cell.place, &stage.name, operations).await?;
    let [count, tag, ..] = &answers[..] else { bail!("too few answers: {answers:?}") };
    let count = count.value.as_ref().map(Json::decode).transpose()?.unwrap_or(0);
    Ok(Reply::Found(Found { count, tag: tag.value.as_ref().map(Json::decode).transpose()? }))
}
