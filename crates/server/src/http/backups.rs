//! Taking a backup: ordering the cuts, and reading the places' copies and their programs in pieces.

use std::time::Duration;

use axum::extract::{Path, Query};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout};
use utoipa::IntoParams;
use waypoint_api::{BackupCut, Code, PieceHead, Problem};
use waypoint_node::{Backup, BackupEdit, ClusterMap, Edit, METADATA_GROUP, Request, Response};
use waypoint_place::{BackupCommand, BackupReply, Command, PIECE_BYTES, Piece, Rejection, Reply};

use super::body::{Done, done, in_proportion, json, line};
use super::gateway::Call;
use super::guard::Answered;
use super::openapi::Binary;
use super::programs::parse_name;

pub const OCTETS: &str = "application/octet-stream";
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Begin a backup, and have every place keep a copy of its state for it.
///
/// One backup runs at a time. It ends by itself if it is not renewed for 10 seconds.
#[utoipa::path(put, path = "/v1/backups/{backup}", operation_id = "begin_backup",
    tag = "backups", responses((status = OK, body = BackupCut)))]
pub async fn begin(call: Call, Path(id): Path<u32>) -> Answered {
    let map = call.edit_map(Edit::Backup(BackupEdit::Begin(id))).await?;
    let prepare = BackupCommand::Prepare(backup_in(&map, id)?.order.number);
    call.tell_each(map.directory().living().collect(), Command::Backup(prepare)).await?;
    let map = call.edit_map(Edit::Backup(BackupEdit::Cut(id))).await?;
    if backup_in(&map, id)?.cut_version != map.version {
        return Err(called_off("the cluster's map changed just as the backup began").into());
    }
    let map = ClusterMap { access: Default::default(), ..ClusterMap::clone(&map) };
    Ok(json(&BackupCut { map: BASE64_STANDARD.encode(map.encode()) }))
}

/// Say that a backup is still being read.
#[utoipa::path(post, path = "/v1/backups/{backup}/renew", operation_id = "renew_backup",
    tag = "backups", responses((status = OK, body = Done)))]
pub async fn renew(call: Call, Path(id): Path<u32>) -> Answered {
    let renew = BackupCommand::Renew(number_of(&call, id).await?);
    call.ask(METADATA_GROUP, Command::Backup(renew)).await?;
    Ok(done())
}

/// End a backup, which frees the places' copies.
#[utoipa::path(delete, path = "/v1/backups/{backup}", operation_id = "end_backup",
    tag = "backups", responses((status = OK, body = Done)))]
pub async fn end(call: Call, Path(id): Path<u32>) -> Answered {
    call.edit_map(Edit::Backup(BackupEdit::End(id))).await?;
    Ok(done())
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Source {
    /// The node whose replica to read.
    node: String,
    /// Where the piece begins.
    offset: u64,
}

/// Read a piece of a place's copy.
///
/// A line of JSON comes first, with `encoding`, `last`, `checksum` and `programs`.
#[utoipa::path(get, path = "/v1/backups/{backup}/places/{place}", operation_id = "read_backup",
    tag = "backups", params(Source), responses((status = OK, body = Binary, content_type = OCTETS)))]
pub async fn read_place(
    call: Call,
    Path((id, name)): Path<(u32, String)>,
    Query(Source { node, offset }): Query<Source>,
) -> Answered {
    let (number, place) = (number_of(&call, id).await?, call.place_or_registry(&name).await?);
    let map = call.gateway.node.map();
    let no_copy = || called_off(&format!("{node:.80} has no copy of {name} from the backup's cut"));
    let node = map.find_node(&node).filter(|node| map.members(place).any(|it| it == *node));
    let node = node.ok_or_else(no_copy)?;
    if !offset.is_multiple_of(PIECE_BYTES as u64) {
        Err(Problem::new(Code::Invalid, format!("`offset` must be a multiple of {PIECE_BYTES}")))?;
    }
    let deadline = Instant::now() + call.timeout;
    loop {
        let request = Request::ReadBackup { node, place, number, offset };
        let problem = match timeout(call.timeout, call.gateway.node.request(request)).await {
            Ok(Response::Reply(Reply::Backup(BackupReply::Piece(piece)))) => {
                return respond(*piece).await;
            }
            Ok(Response::Reply(Reply::Backup(BackupReply::NoCopy))) => return Err(no_copy().into()),
            Ok(Response::Reply(Reply::Rejected(Rejection::Busy))) => {
                Problem::new(Code::Busy, format!("{node} is reading its copy"))
            }
            Ok(Response::Reply(Reply::Backup(BackupReply::Released))) => {
                let message =
                    format!("{node} no longer has this piece: read its copy from the start");
                Err(Problem::new(Code::Unavailable, message))?
            }
            Ok(Response::Reply(_)) => {
                Problem::new(Code::Unavailable, format!("{node} has yet to reach the backup's cut"))
            }
            _ => Err(Problem::new(Code::Unavailable, format!("{node} does not answer")))?,
        };
        if Instant::now() >= deadline {
            return Err(problem.into());
        }
        sleep(POLL_INTERVAL).await;
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Offset {
    /// Where the piece begins.
    offset: u64,
}

/// Read a piece of a program that a place's copy needs.
///
/// A line of JSON comes first, as for a place.
#[utoipa::path(get, path = "/v1/backups/{backup}/places/{place}/programs/{program}",
    operation_id = "read_backup_program", tag = "backups", params(Offset),
    responses((status = OK, body = Binary, content_type = OCTETS)))]
pub async fn read_program(
    call: Call,
    Path((id, place, program)): Path<(u32, String, String)>,
    Query(Offset { offset }): Query<Offset>,
) -> Answered {
    let (_, place) = (number_of(&call, id).await?, call.place_or_registry(&place).await?);
    let modules = call.fetch_program(parse_name(&call, &program)?, place).await?;
    let (mut bytes, mut total_bytes) = (Vec::new(), 0);
    for module in &modules {
        for part in [&(module.len() as u64).to_le_bytes()[..], module] {
            let rest = &part[offset.saturating_sub(total_bytes).min(part.len() as u64) as usize..];
            bytes.extend_from_slice(&rest[..rest.len().min(PIECE_BYTES - bytes.len())]);
            total_bytes += part.len() as u64;
        }
    }
    let is_last = offset.saturating_add(bytes.len() as u64) >= total_bytes;
    respond(Piece { encoding: 0, is_last, programs: Vec::new(), bytes: bytes.into() }).await
}

async fn respond(Piece { encoding, is_last: last, programs, bytes }: Piece) -> Answered {
    let body = in_proportion(bytes.len(), move || {
        let programs = programs.iter().map(|it| blake3::Hash::from(it.0).to_string()).collect();
        let checksum = blake3::hash(&bytes).to_string();
        Ok([&line(&PieceHead { encoding, last, checksum, programs })[..], &bytes].concat())
    });
    Ok(([(CONTENT_TYPE, OCTETS)], body.await?).into_response())
}

async fn number_of(call: &Call, id: u32) -> Result<u64, Problem> {
    let backup = match backup_in(&call.gateway.node.map(), id) {
        Ok(backup) => backup,
        Err(_) => backup_in(&*call.edit_map(Edit::Nothing).await?, id)?,
    };
    Ok(backup.order.number)
}

fn backup_in(map: &ClusterMap, id: u32) -> Result<Backup, Problem> {
    map.backup.filter(|it| it.id == id).ok_or_else(|| called_off("the backup has ended"))
}

fn called_off(message: &str) -> Problem {
    Problem::new(Code::BackupGone, message)
}
