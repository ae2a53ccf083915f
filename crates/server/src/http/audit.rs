//! The audit log: who changed what, through this node.
//!
//! Each of an operator's changes to the cluster has a line. Work on batches and rows is far more frequent, so one
//! token's repeats of a request within a minute have none. The two kinds have a file each, so that no owner can
//! push the operator's lines out. No request waits for the disk.

use std::collections::HashSet;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use axum::extract::Request;
use axum::http::StatusCode;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use waypoint_api::{AuditEntry, AuditLog};
use waypoint_node::NodeId;

use super::body::json;
use super::caller::{Caller, is_for_owners, only_reads};
use super::gateway::{Call, unexpected};
use super::guard::Answered;

const CLUSTER_FILE: &str = "audit-cluster.jsonl";
const WORK_FILE: &str = "audit-work.jsonl";
/// A file of this size replaces the one before it, and another is begun.
const FILE_BYTES_MAX: u64 = 2 << 20;
const REQUEST_BYTES_MAX: usize = 1024;
const QUEUE_MAX: usize = 4096;
const REPEAT_WINDOW: Duration = Duration::from_secs(60);
const REMEMBERED_MAX: usize = 10_000;
/// Routes that contain one of these are steps of something that has its own line.
const STEPS: &[&str] = &[
    "/v1/names",
    "/v1/founding",
    "/v1/restore/places",
    "/launchers",
    "/renew",
    "{place}/sessions",
    "{place}/tables",
];

type Line = (&'static str, AuditEntry);

pub struct Audit {
    node: NodeId,
    queue: mpsc::Sender<Line>,
    /// When the window began, and the hashes of the tokens and requests in it.
    recent: Mutex<(Instant, HashSet<blake3::Hash>)>,
}

/// It is written when it is dropped, so also if the client hangs up.
pub struct Pending<'a>(&'a Audit, Option<Line>);

impl Audit {
    pub fn new(node: NodeId, directory: PathBuf) -> Audit {
        let (queue, mut queued) = mpsc::channel(QUEUE_MAX);
        tokio::spawn(async move {
            let mut lines = Vec::new();
            while queued.recv_many(&mut lines, QUEUE_MAX).await > 0 {
                let (directory, lines) = (directory.clone(), std::mem::take(&mut lines));
                if let Ok(Err(error)) = spawn_blocking(move || append(&directory, &lines)).await {
                    tracing::warn!(event = "audit_lost", "cannot write the audit log: {error}");
                }
            }
        });
        Audit { node, queue, recent: Mutex::new((Instant::now(), HashSet::new())) }
    }

    pub fn begin(&self, caller: &Caller, request: &Request, route: &str) -> Option<Pending<'_>> {
        if only_reads(request.method(), route) || STEPS.iter().any(|step| route.contains(step)) {
            return None;
        }
        let request = format!("{} {}", request.method(), request.uri());
        match is_for_owners(route) {
            true => self.begin_work(caller, request),
            false => Some(self.pending(CLUSTER_FILE, caller, request)),
        }
    }

    /// For what a route alone does not tell, such as a write to a table.
    pub fn note(&self, caller: &Caller, what: String) {
        self.begin_work(caller, what);
    }

    fn begin_work(&self, caller: &Caller, request: String) -> Option<Pending<'_>> {
        let hash = blake3::keyed_hash(&caller.token.0, request.as_bytes());
        let mut recent = self.recent.lock();
        if recent.0.elapsed() >= REPEAT_WINDOW || recent.1.len() >= REMEMBERED_MAX {
            *recent = (Instant::now(), HashSet::new());
        }
        recent.1.insert(hash).then(|| self.pending(WORK_FILE, caller, request))
    }

    fn pending(&self, file: &'static str, caller: &Caller, mut request: String) -> Pending<'_> {
        request.truncate(request.floor_char_boundary(REQUEST_BYTES_MAX));
        let entry = AuditEntry {
            time: humantime::format_rfc3339_millis(SystemTime::now()).to_string(),
            node: self.node.to_string(),
            token: blake3::Hash::from(caller.token.0).to_string(),
            owner: caller.holder.name.to_string(),
            role: caller.holder.terms.role,
            label: caller.holder.terms.label.clone(),
            request,
            status: None,
        };
        Pending(self, Some((file, entry)))
    }
}

impl Pending<'_> {
    /// A request that was refused changed nothing, and may hold a token in place of a hash.
    pub fn end(mut self, status: StatusCode) {
        self.1.take_if(|(file, _)| *file == CLUSTER_FILE && status.is_client_error());
        self.1.iter_mut().for_each(|(_, entry)| entry.status = Some(status.as_u16()));
    }
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        if self.1.take().is_some_and(|line| self.0.queue.try_send(line).is_err()) {
            tracing::warn!(event = "audit_lost", "the audit log cannot keep up, and lacks a line");
        }
    }
}

/// Read what this node has recorded of the changes that were made through it.
#[utoipa::path(get, path = "/v1/audit", operation_id = "read_audit_log",
    tag = "tokens", responses((status = OK, body = AuditLog)))]
pub async fn read(call: Call) -> Answered {
    let directory = call.gateway.node.data_path();
    let read_all = move || {
        let paths = [CLUSTER_FILE, WORK_FILE].map(|file| directory.join(file));
        let mut entries = Vec::<AuditEntry>::new();
        for bytes in paths.into_iter().flat_map(|path| [earlier(&path), path]).flat_map(fs::read) {
            // A power cut may have left part of a line.
            entries.extend(bytes.split(|byte| *byte == b'\n').flat_map(serde_json::from_slice));
        }
        entries.sort_by(|a, b| a.time.cmp(&b.time));
        json(&AuditLog { entries })
    };
    Ok(spawn_blocking(read_all).await.map_err(|_| unexpected())?)
}

fn append(directory: &Path, lines: &[Line]) -> io::Result<()> {
    for lines in lines.chunk_by(|a, b| a.0 == b.0) {
        let (path, mut text) = (directory.join(lines[0].0), Vec::new());
        for (_, entry) in lines {
            serde_json::to_writer(&mut text, entry)?;
            text.push(b'\n');
        }
        let mut file = OpenOptions::new().append(true).create(true).mode(0o600).open(&path)?;
        file.write_all(&text)?;
        if lines[0].0 == CLUSTER_FILE {
            file.sync_data()?;
        }
        if file.metadata()?.len() >= FILE_BYTES_MAX {
            fs::rename(&path, earlier(&path))?;
        }
    }
    Ok(())
}

fn earlier(path: &Path) -> PathBuf {
    path.with_added_extension("1")
}
