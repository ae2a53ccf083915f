//! Names for batches that will soon be forgotten.
//!
//! Every place keeps a forgotten name for ever, but keeps consecutive numbers as one range. A node draws
//! a new series each time that it starts, so it can count in memory and never give a name twice.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use parking_lot::Mutex;
use waypoint_api::BatchName;
use waypoint_place::Name;

use super::body::json;
use super::gateway::Call;
use super::guard::Answered;

/// By the prefix of each owner: its series, and the last number that it was given.
#[derive(Default)]
pub struct BatchNames(Mutex<HashMap<Name, (u64, u64)>>);

/// Get an unused name for a batch, which takes no more room once the batch is forgotten.
#[utoipa::path(post, path = "/v1/names", operation_id = "name_batch",
    tag = "launches", responses((status = OK, body = BatchName)))]
pub async fn next(call: Call) -> Answered {
    let mut all = call.gateway.batch_names.0.lock();
    let (series, number) =
        all.entry(call.prefix()).or_insert_with(|| (RandomState::new().hash_one(()), 0));
    *number += 1;
    Ok(json(&BatchName { name: format!("run-{series:016x}-{number}") }))
}
