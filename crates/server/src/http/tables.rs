//! Reads and writes tables for clients outside the cluster.
//!
//! This node sends a command again when a leader fails, so every write needs a session to make it
//! apply exactly once. A client that supplies its own session can also safely repeat the write at
//! another node. For any other client, this node opens a new session, which protects only the one
//! request.

use axum::extract::{Path, Query};
use serde::Deserialize;
use utoipa::IntoParams;
use waypoint_api::{
    self as api, Answers, Code, Json, Operation, Problem, Session, Transaction, check_name,
};
use waypoint_machine::{Answer, TableOperation};
use waypoint_node::Edit;
use waypoint_place::{Command, Once, PlaceId, Reply, SessionId};

use super::body::{Done, Payload, check_count, done, in_proportion, json};
use super::caller::check_seal;
use super::gateway::{Call, unexpected};
use super::guard::Answered;

type TablePath = Path<(String, String)>;
type RowPath = Path<(String, String, String)>;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Range {
    /// Only keys that begin with this.
    #[serde(default)]
    prefix: String,
    /// Only keys that come after this.
    after: Option<String>,
    /// The most rows to give.
    limit: Option<u64>,
}

/// Create a table at every place, unless it exists.
#[utoipa::path(put, path = "/v1/tables/{table}", operation_id = "create_table",
    tag = "tables", responses((status = OK, body = Done)))]
pub async fn create(call: Call, Path(table): Path<String>) -> Answered {
    check_name("a table's name", &table)?;
    // A place that is added after this edit starts with the table. The existing places get a
    // command.
    call.edit_map(Edit::AddTable(table.as_str().into())).await?;
    call.tell_everywhere(Command::CreateTable(table.into())).await?;
    Ok(done())
}

/// Open a session, within which each write applies exactly once.
#[utoipa::path(post, path = "/v1/places/{place}/sessions", operation_id = "open_session",
    tag = "tables", responses((status = OK, body = Session)))]
pub async fn open_session(call: Call, Path(place): Path<String>) -> Answered {
    let place = call.place(&place).await?;
    let session = new_session(&call, place).await?;
    Ok(json(&Session { session: session.0, seal: call.session_seal(place, session) }))
}

/// Perform operations on a table as one atomic step.
#[utoipa::path(post, path = "/v1/places/{place}/tables/{table}", operation_id = "transact",
    tag = "tables", request_body = Transaction, responses((status = OK, body = Answers)))]
pub async fn transact(call: Call, Path((place, table)): TablePath, mut body: Payload) -> Answered {
    let answers = perform(&call, &place, &table, body.parse().await?).await?;
    Ok(json(&Answers { answers }))
}

/// Read `[key, value]` pairs in key order, as one consistent and current view.
#[utoipa::path(get, path = "/v1/places/{place}/tables/{table}", operation_id = "scan_table",
    tag = "tables", params(Range), responses((status = OK, body = Vec<Vec<Json>>)))]
pub async fn scan(call: Call, Path((place, table)): TablePath, range: Query<Range>) -> Answered {
    let Query(Range { prefix, after, limit }) = range;
    Ok(json(&perform_one(&call, &place, &table, Operation::Scan { prefix, after, limit }).await?))
}

/// Read a row's value.
#[utoipa::path(get, path = "/v1/places/{place}/tables/{table}/{*key}", operation_id = "get_row",
    tag = "tables", responses((status = OK, body = Json)))]
pub async fn get(call: Call, Path((place, table, key)): RowPath) -> Answered {
    let missing = Problem::new(Code::NoSuchRow, format!("{place} has no `{key}` in `{table}`"));
    Ok(json(&perform_one(&call, &place, &table, Operation::Get { key }).await?.ok_or(missing)?))
}

/// Write a row. Sending this again is a new write.
#[utoipa::path(put, path = "/v1/places/{place}/tables/{table}/{*key}", operation_id = "put_row",
    tag = "tables", request_body = Json, responses((status = OK, body = Done)))]
pub async fn put(call: Call, Path((place, table, key)): RowPath, body: Payload) -> Answered {
    let Payload { bytes, room: _room } = body;
    let value = in_proportion(bytes.len(), move || match str::from_utf8(&bytes) {
        Ok(text) => Json::parse(text),
        Err(error) => Err(Problem::new(Code::Invalid, error.to_string())),
    });
    perform_one(&call, &place, &table, Operation::Put { key, value: value.await? }).await?;
    Ok(done())
}

/// Delete a row. Sending this again is a new write.
#[utoipa::path(delete, path = "/v1/places/{place}/tables/{table}/{*key}",
    operation_id = "delete_row", tag = "tables", responses((status = OK, body = Done)))]
pub async fn delete(call: Call, Path((place, table, key)): RowPath) -> Answered {
    perform_one(&call, &place, &table, Operation::Delete { key }).await?;
    Ok(done())
}

async fn perform_one(
    call: &Call,
    place: &str,
    table: &str,
    operation: Operation,
) -> Result<Option<Json>, Problem> {
    let transaction = Transaction { operations: vec![operation], once: None };
    Ok(perform(call, place, table, transaction).await?.pop().ok_or_else(unexpected)?.value)
}

async fn perform(
    call: &Call,
    place: &str,
    table: &str,
    Transaction { operations, once }: Transaction,
) -> Result<Vec<api::Answer>, Problem> {
    let place = call.place(place).await?;
    call.caller.check_table(table)?;
    check_count("operations", operations.len())?;
    check_scans(&operations)?;
    let once = match once {
        Some(api::Once { session, seal, number }) => {
            let session = SessionId(session);
            check_seal("session", call.session_seal(place, session), seal)?;
            Some(Once { session, number })
        }
        None if operations.iter().any(Operation::is_write) => {
            Some(Once { session: new_session(call, place).await?, number: 1 })
        }
        None => None,
    };
    let operations = operations.into_iter().map(lower).collect();
    match call.ask(place, Command::Table { name: table.into(), operations, once }).await? {
        Reply::Answers(answers) => {
            let size = answers.iter().map(answer_bytes).sum();
            in_proportion(size, || answers.into_iter().map(publish).collect()).await
        }
        _ => Err(unexpected()),
    }
}

/// Allows at most one scan in a transaction, because a place limits the size of each scan's answer
/// but not their total.
fn check_scans(operations: &[Operation]) -> Result<(), Problem> {
    match operations.iter().filter(|each| matches!(each, Operation::Scan { .. })).count() {
        0 | 1 => Ok(()),
        _ => Err(Problem::new(Code::Invalid, "a transaction may have one scan at most")),
    }
}

pub async fn new_session(call: &Call, place: PlaceId) -> Result<SessionId, Problem> {
    match call.ask(place, Command::OpenSession).await? {
        Reply::Session(session) => Ok(session),
        _ => Err(unexpected()),
    }
}

fn lower(operation: Operation) -> TableOperation {
    match operation {
        Operation::Get { key } => TableOperation::Get { key },
        Operation::Put { key, value } => TableOperation::Put { key, value: value.into_text() },
        Operation::Add { key, amount } => TableOperation::Add { key, amount: amount.into_text() },
        Operation::Delete { key } => TableOperation::Delete { key },
        Operation::Scan { prefix, after, limit } => TableOperation::Scan { prefix, after, limit },
    }
}

fn publish(answer: Answer) -> Result<api::Answer, Problem> {
    match answer {
        Answer::Done | Answer::Missing => Ok(api::Answer { value: None }),
        Answer::Json(text) => Ok(api::Answer { value: Some(Json::from_cluster(text)?) }),
        _ => Err(unexpected()),
    }
}

fn answer_bytes(answer: &Answer) -> usize {
    match answer {
        Answer::Json(text) => text.len(),
        _ => 0,
    }
}
