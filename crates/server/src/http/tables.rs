//! Reads and writes tables for clients outside the cluster.
//!
//! This node sends a command again when a leader fails, so every write needs a session to make it
//! apply exactly once. A client that supplies its own session can also safely repeat the write at
//! another node. For any other client, this node lends one of its own sessions, which protects only
//! the one request.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use axum::extract::{Path, Query};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use serde::Deserialize;
use utoipa::IntoParams;
use waypoint_api::{
    self as api, Answers, Code, Json, Operation, Problem, RowPage, Session, Transaction,
    check_new_name,
};
use waypoint_machine::{Answer, Clause, TableOperation, Tags};
use waypoint_place::{Command, Name, Once, PlaceId, Read, Reply, RowCursor, SessionId, entity_tag};

use super::allowance::FREE_BYTES_MAX;
use super::body::{
    Done, JSON_LINES, Payload, check_count, done, in_proportion, json, large_json, line, lines,
};
use super::caller::check_seal;
use super::gateway::{Call, Held, unexpected};
use super::guard::Answered;
use super::preconditions::{Preconditions, etag_header};
use super::table_changes::{Seen, TableChange, Wanted};

/// A place keeps a session for far longer than this.
const SESSION_IDLE_MAX: Duration = Duration::from_secs(1);
/// The size of a page of a dump, and the most that a write may answer.
const PAGE_BYTES: usize = 1 << 20;

/// This node's own sessions that have no write under way, by place, with each one's next write.
#[derive(Default)]
pub struct IdleSessions(Mutex<HashMap<PlaceId, Vec<(Once, Instant)>>>);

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
    tag = "tables", params(Seen), responses((status = OK, body = Done)))]
pub async fn create(call: Call, Path(table): Path<String>, seen: Seen) -> Answered {
    check_new_name("a table's name", &table)?;
    super::catalogue::check_unbound(&call, &table).await?;
    TableChange::plan(&call, &table, Wanted::Created, seen).await?.carry_out().await?;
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
    let (answers, held) =
        perform(&call, &place, &table, Vec::new(), body.parse_list().await?).await?;
    Ok(large_json(held, || Ok(Answers { answers })).await?)
}

/// Read `[key, value]` pairs in key order, as one consistent and current view.
#[utoipa::path(get, path = "/v1/places/{place}/tables/{table}", operation_id = "scan_table",
    tag = "tables", params(Range), responses((status = OK, body = Vec<Vec<Json>>)))]
pub async fn scan(call: Call, Path((place, table)): TablePath, range: Query<Range>) -> Answered {
    let Query(Range { prefix, after, limit }) = range;
    let scan = Operation::Scan { prefix, after, limit };
    let (rows, held) = perform_one(&call, &place, &table, Vec::new(), scan).await?;
    Ok(large_json(held, || Ok(rows)).await?)
}

/// Stream all of a table's rows in key order, as one consistent and current view.
#[utoipa::path(get, path = "/v1/places/{place}/dumps/{table}", operation_id = "dump_table",
    tag = "tables", responses((status = OK, body = RowPage, content_type = JSON_LINES)))]
pub async fn dump(call: Call, Path((place, table)): TablePath) -> Answered {
    let (place, name) = (call.place(&place).await?, Name::from(&*table));
    call.caller.check_table(&table)?;
    call.gateway.audit.note(&call.caller, format!("dump the table {table}"));
    let (first, next) = read_page(&call, place, &name, None).await?;
    let rest = stream::unfold((call, name, next), move |(call, name, from)| async move {
        let failed =
            |error| (line(&RowPage { error: Some(error), ..RowPage::default() }).into(), None);
        let (page, next) = read_page(&call, place, &name, Some(from?)).await.unwrap_or_else(failed);
        Some((page, (call, name, next)))
    });
    Ok(lines(stream::iter([first]).chain(rest)))
}

async fn read_page(
    call: &Call,
    place: PlaceId,
    name: &Name,
    from: Option<RowCursor>,
) -> Result<(Bytes, Option<RowCursor>), Problem> {
    let expected_bytes = if from.is_some() { PAGE_BYTES } else { FREE_BYTES_MAX };
    let read = Read::Rows { name: name.clone(), from };
    let (reply, Held { bytes, room }) = call.read(place, read, expected_bytes).await?;
    let Reply::Rows { json, next } = reply else { return Err(unexpected()) };
    in_proportion(bytes, move || {
        let rows = Some(Json::from_cluster(json)?);
        Ok((room.cover(line(&RowPage { rows, finished: next.is_none(), error: None })), next))
    })
    .await
}

/// Read a row's value, with its `ETag`.
#[utoipa::path(get, path = "/v1/places/{place}/tables/{table}/{*key}", operation_id = "get_row",
    tag = "tables", params(Preconditions),
    responses((status = OK, body = Json), (status = NOT_MODIFIED, description = "The row has a tag of `If-None-Match`.")))]
pub async fn get(
    call: Call,
    Path((place, table, key)): RowPath,
    conditions: Preconditions,
) -> Answered {
    let missing = Problem::new(Code::NoSuchRow, format!("{place} has no `{key}` in `{table}`"));
    let (value, held) =
        perform_one(&call, &place, &table, Vec::new(), Operation::Get { key }).await?;
    let value = value.ok_or(missing)?;
    let (tag, value) = in_proportion(held.bytes, || Ok((entity_tag(value.text()), value))).await?;
    let matches = |tags: Tags| tags.include(|| tag.clone());
    if !conditions.if_match.is_none_or(matches) {
        return Err(Problem::new(Code::ConditionFailed, "the row has another value").into());
    }
    let response = match conditions.if_none_match.is_some_and(matches) {
        true => StatusCode::NOT_MODIFIED.into_response(),
        false => large_json(held, || Ok(value)).await?,
    };
    Ok((etag_header(&tag), response).into_response())
}

/// Write a row. Sending this again is a new write.
#[utoipa::path(put, path = "/v1/places/{place}/tables/{table}/{*key}", operation_id = "put_row",
    tag = "tables", params(Preconditions), request_body = Json, responses((status = OK, body = Done)))]
pub async fn put(
    call: Call,
    Path((place, table, key)): RowPath,
    conditions: Preconditions,
    body: Payload,
) -> Answered {
    let Payload { bytes, room: _room, .. } = body;
    let value = in_proportion(bytes.len(), move || match str::from_utf8(&bytes) {
        Ok(text) => Json::parse(text).map(|value| (entity_tag(value.text()), value)),
        Err(error) => Err(Problem::new(Code::Invalid, error.to_string())),
    });
    let ((tag, value), checks) = (value.await?, conditions.into_checks(&key));
    perform_one(&call, &place, &table, checks, Operation::Put { key, value }).await?;
    Ok((etag_header(&tag), done()).into_response())
}

/// Delete a row. Sending this again is a new write.
#[utoipa::path(delete, path = "/v1/places/{place}/tables/{table}/{*key}",
    operation_id = "delete_row", tag = "tables", params(Preconditions),
    responses((status = OK, body = Done)))]
pub async fn delete(
    call: Call,
    Path((place, table, key)): RowPath,
    conditions: Preconditions,
) -> Answered {
    perform_one(&call, &place, &table, conditions.into_checks(&key), Operation::Delete { key })
        .await?;
    Ok(done())
}

async fn perform_one(
    call: &Call,
    place: &str,
    table: &str,
    checks: Vec<TableOperation>,
    operation: Operation,
) -> Result<(Option<Json>, Held), Problem> {
    let transaction = Transaction { operations: vec![operation], once: None };
    let (mut answers, held) = perform(call, place, table, checks, transaction).await?;
    Ok((answers.pop().ok_or_else(unexpected)?.value, held))
}

/// `checks` come before the operations, and have answers too.
async fn perform(
    call: &Call,
    place: &str,
    table: &str,
    checks: Vec<TableOperation>,
    Transaction { operations, once }: Transaction,
) -> Result<(Vec<api::Answer>, Held), Problem> {
    let place = call.place(place).await?;
    call.caller.check_table(table)?;
    check_count("operations", operations.len())?;
    check_scans(&operations)?;
    operations.iter().try_for_each(Operation::check)?;
    if once.is_some() || operations.iter().any(Operation::is_write) {
        call.caller.check_may_change()?;
        call.gateway.audit.note(&call.caller, format!("write to the table {table}"));
    }
    let is_lent = once.is_none();
    let once = match once {
        Some(api::Once { session, seal, number }) => {
            let session = SessionId(session);
            check_seal("session", call.session_seal(place, session), seal)?;
            Some(Once { session, number })
        }
        None if operations.iter().any(Operation::is_write) => {
            Some(match call.gateway.sessions.take(place) {
                Some(once) => once,
                None => Once { session: new_session(call, place).await?, number: 1 },
            })
        }
        None => None,
    };
    let reads =
        operations.iter().any(|it| matches!(it, Operation::Get { .. } | Operation::Scan { .. }));
    let (name, operations) =
        (Name::from(table), checks.into_iter().chain(operations.into_iter().map(lower)).collect());
    let (reply, held) = match once {
        None => call.read(place, Read::Table { name, operations }, FREE_BYTES_MAX).await?,
        Some(once) => {
            let room = call.reserve(if reads { PAGE_BYTES } else { 0 }).await;
            let reply = match is_lent {
                true => write_in_lent_session(call, place, name, operations, once).await?,
                false => {
                    call.ask(place, Command::Table { name, operations, once: Some(once) }).await?
                }
            };
            let bytes = reply.read_bytes();
            (reply, Held { bytes, room })
        }
    };
    let Reply::Answers(answers) = reply else { return Err(unexpected()) };
    let publishing = in_proportion(held.bytes, || answers.into_iter().map(publish).collect());
    Ok((publishing.await?, held))
}

/// The client cannot repeat such a write safely, so no error may advise that unless nothing was done.
async fn write_in_lent_session(
    call: &Call,
    place: PlaceId,
    name: Name,
    operations: Vec<TableOperation>,
    once: Once,
) -> Result<Reply, Problem> {
    use Code::{AnswersGone, Busy, ConditionFailed, Invalid, NoSuchTable, OutcomeUnknown};
    let write = |operations| Command::Table { name: name.clone(), operations, once: Some(once) };
    let answered = match call.ask(place, write(operations)).await {
        // `busy` promises that nothing is done. So an empty write uses up the number, unless a stray
        // copy of this one has come first.
        Err(busy) if busy.code == Busy => match call.ask(place, write(Vec::new())).await {
            Ok(Reply::Answers(answers)) if answers.is_empty() => return Err(busy),
            answered => answered,
        },
        answered => answered,
    };
    // Only these errors are the session's own record of the write.
    if let Err(problem) = &answered
        && !matches!(problem.code, Invalid | NoSuchTable | ConditionFailed | AnswersGone)
    {
        let message = format!("the write may have applied, or may yet apply: {problem}");
        return Err(Problem::new(OutcomeUnknown, message));
    }
    call.gateway.sessions.give_back(place, Once { number: once.number + 1, ..once });
    answered
}

impl IdleSessions {
    fn take(&self, place: PlaceId) -> Option<Once> {
        let mut all = self.0.lock();
        let newest = all.get_mut(&place)?.pop();
        let usable = newest.filter(|(_, since)| since.elapsed() < SESSION_IDLE_MAX);
        if usable.is_none() {
            all.remove(&place);
        }
        usable.map(|(once, _)| once)
    }

    fn give_back(&self, place: PlaceId, next: Once) {
        self.0.lock().entry(place).or_default().push((next, Instant::now()));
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
        Operation::Add { key, amount, field, min, max } => {
            let (min, max) = (min.map(Json::into_text), max.map(Json::into_text));
            let clause = Clause::Add { amount: amount.into_text(), field, min, max };
            TableOperation::Clause { key, clause: Box::new(clause) }
        }
        Operation::Check { key, equals, absent } => {
            let clause = match equals {
                Some(value) => Clause::Equals(value.into_text()),
                None if absent == Some(true) => Clause::MatchesNone(Tags::Any),
                None => Clause::Matches(Tags::Any),
            };
            TableOperation::Clause { key, clause: Box::new(clause) }
        }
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
