//! Loading a backup into the places of a restored cluster, and letting its agents run.

use std::time::Duration;

use axum::extract::{Path, Query};
use bytes::{Buf, Bytes};
use serde::Deserialize;
use tokio::time::{Instant, sleep};
use utoipa::IntoParams;
use waypoint_api::{Code, Loaded, Problem};
use waypoint_machine::Module;
use waypoint_node::{BackupEdit, Edit};
use waypoint_place::{BackupCommand, BackupReply, Command, LOAD_BYTES_MAX, Load, Reply};

use super::backups::OCTETS;
use super::body::{Done, Payload, done, in_proportion, json};
use super::gateway::{Call, unexpected};
use super::guard::Answered;
use super::openapi::Binary;
use super::programs::{parse_name, store};

/// How long a piece waits for those that it has overtaken.
const TURN_WAIT_MAX: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Give a place a program that its state needs.
///
/// The body is the program's file in the backup. It may be empty if this node has the program.
#[utoipa::path(put, path = "/v1/restore/places/{place}/programs/{program}",
    operation_id = "load_program", tag = "backups", request_body(content = Binary, content_type = OCTETS),
    responses((status = OK, body = Loaded)))]
pub async fn program(
    call: Call,
    Path((place, program)): Path<(String, String)>,
    payload: Payload,
) -> Answered {
    let (program, file) = (parse_name(&call, &program)?, payload.bytes.clone());
    if !file.is_empty() {
        let invalid = || Problem::new(Code::Invalid, "the body is not a program's file");
        let modules = in_proportion(file.len(), move || split_modules(file).ok_or_else(invalid));
        store(&call, modules.await?).await?;
    }
    load(&call, &place, Load::Program(program)).await
}

fn split_modules(mut bytes: Bytes) -> Option<Vec<Module>> {
    let mut modules = Vec::new();
    while !bytes.is_empty() {
        let length = bytes.try_get_u64_le().ok()?;
        let module = (length <= bytes.len() as u64).then(|| bytes.split_to(length as usize))?;
        modules.push(Module::from_bytes(module).ok()?);
    }
    Some(modules)
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Position {
    /// Where the piece begins. The place ignores it unless that is the offset that it wants, or becomes so within a second.
    offset: u64,
    /// The BLAKE3 hash of the piece.
    checksum: String,
}

/// Give a place the next piece of its state. An empty piece ends the state.
#[utoipa::path(put, path = "/v1/restore/places/{place}", operation_id = "load_piece",
    tag = "backups", params(Position), request_body(content = Binary, content_type = OCTETS),
    responses((status = OK, body = Loaded)))]
pub async fn piece(
    call: Call,
    Path(place): Path<String>,
    Query(Position { offset, checksum }): Query<Position>,
    payload: Payload,
) -> Answered {
    let bytes = payload.bytes.clone();
    let step = in_proportion(bytes.len(), move || match bytes.len() {
        _ if *blake3::hash(&bytes).to_hex() != checksum => {
            Err(Problem::new(Code::Invalid, "the piece does not have this checksum"))
        }
        0 => Ok(Load::Finish { size_bytes: offset }),
        1..=LOAD_BYTES_MAX => Ok(Load::Piece { offset, bytes }),
        _ => {
            Err(Problem::new(Code::TooLarge, format!("a piece has {LOAD_BYTES_MAX} bytes at most")))
        }
    });
    load(&call, &place, step.await?).await
}

async fn load(call: &Call, place: &str, step: Load) -> Answered {
    let (place, deadline) = (call.place(place).await?, Instant::now() + TURN_WAIT_MAX);
    let offset = match step {
        Load::Piece { offset, .. } | Load::Finish { size_bytes: offset } => offset,
        Load::Program(_) => 0,
    };
    loop {
        match call.ask(place, Command::Backup(BackupCommand::Load(step.clone()))).await? {
            Reply::Done => return Ok(json(&Loaded { next: None })),
            Reply::Backup(BackupReply::Wants(next))
                if next < offset && Instant::now() < deadline =>
            {
                sleep(POLL_INTERVAL).await
            }
            Reply::Backup(BackupReply::Wants(next)) => {
                return Ok(json(&Loaded { next: Some(next) }));
            }
            _ => return Err(unexpected().into()),
        }
    }
}

/// Let the places serve clients, once each has its whole state.
#[utoipa::path(post, path = "/v1/restore/finish", operation_id = "finish_loading",
    tag = "backups", responses((status = OK, body = Done)))]
pub async fn finish(call: Call) -> Answered {
    let map = call.edit_map(Edit::Nothing).await?;
    if map.is_loading() {
        // No state has this size, so this only asks whether the place is whole.
        let question = Command::Backup(BackupCommand::Load(Load::Finish { size_bytes: u64::MAX }));
        for reply in call.ask_each(map.directory().living().collect(), question).await? {
            if reply? != Reply::Done {
                return Err(Problem::new(Code::Invalid, "a place lacks some of its state").into());
            }
        }
        call.edit_map(Edit::Backup(BackupEdit::FinishLoading)).await?;
    }
    Ok(done())
}

/// Let the agents of a restored cluster run.
#[utoipa::path(post, path = "/v1/restore/resume", operation_id = "resume",
    tag = "backups", responses((status = OK, body = Done)))]
pub async fn resume(call: Call) -> Answered {
    call.edit_map(Edit::Backup(BackupEdit::Resume)).await?;
    Ok(done())
}
