//! The audit log: who changed what, through this node.
//!
//! Each of an operator's changes to the cluster has a line. Work on batches and rows is far more frequent, so one
//! token's repeats of a request within a minute have none. Each holder's work has a file of its own, so that
//! nobody can push another's lines out. No request waits for the disk.

use std::collections::HashSet;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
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
const WORK_FILE_PREFIX: &str = "audit-work";
/// A file of this size replaces the one before it, and another is begun.
const FILE_BYTES_MAX: u64 = 2 << 20;
const REQUEST_BYTES_MAX: usize = 1024;
const QUEUE_MAX: usize = 8192;
/// So many lines may wait for one file of work.
const QUEUED_PER_FILE_MAX: usize = QUEUE_MAX / 4;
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

/// The name of its file is shared, so its count of references shows how many lines wait for that.
type Line = (Arc<str>, AuditEntry);

pub struct Audit {
    node: NodeId,
    queue: mpsc::Sender<Line>,
    /// When the window began, and the hashes of the tokens and requests in it.
    recent: Mutex<(Instant, HashSet<blake3::Hash>)>,
    work_files: Mutex<HashSet<Arc<str>>>,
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
        Audit {
            node,
            queue,
            recent: Mutex::new((Instant::now(), HashSet::new())),
            work_files: Mutex::default(),
        }
    }

    pub fn begin(&self, caller: &Caller, request: &Request, route: &str) -> Option<Pending<'_>> {
        if only_reads(request.method(), route) || STEPS.iter().any(|step| route.contains(step)) {
            return None;
        }
        let request = format!("{} {}", request.method(), request.uri());
        match is_for_owners(route) {
            true => self.begin_work(caller, request),
            false => Some(self.pending(CLUSTER_FILE.into(), caller, request)),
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
        recent.1.insert(hash).then(|| self.pending(self.work_file_of(caller), caller, request))
    }

    fn work_file_of(&self, Caller { holder, .. }: &Caller) -> Arc<str> {
        let hash = blake3::hash(format!("{:?} {}", holder.terms.role, holder.name).as_bytes());
        self.shared(format!("{WORK_FILE_PREFIX}-{:.16}.jsonl", hash.to_hex()).into())
    }

    fn shared(&self, name: Arc<str>) -> Arc<str> {
        let mut files = self.work_files.lock();
        files.insert(Arc::clone(&name));
        files.get(&name).cloned().unwrap_or(name)
    }

    fn pending(&self, file: Arc<str>, caller: &Caller, mut request: String) -> Pending<'_> {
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
        self.1.take_if(|(file, _)| **file == *CLUSTER_FILE && status.is_client_error());
        if let Some((file, entry)) = &mut self.1 {
            entry.status = Some(status.as_u16());
            // These cost their sender nothing, so they must not push out what it has done.
            if status.is_client_error() {
                *file = self.0.shared(file.replace('.', "-refused.").into());
            }
        }
    }
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        let Some(line) = self.1.take() else { return };
        if Arc::strong_count(&line.0) > QUEUED_PER_FILE_MAX || self.0.queue.try_send(line).is_err()
        {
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
        let is_log =
            |name: &str| name.starts_with(CLUSTER_FILE) || name.starts_with(WORK_FILE_PREFIX);
        let files = fs::read_dir(directory).into_iter().flatten().flatten();
        let logs = files.filter(|file| file.file_name().to_str().is_some_and(is_log));
        let mut entries = Vec::<AuditEntry>::new();
        for bytes in logs.flat_map(|file| fs::read(file.path())) {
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
        let (path, mut text) = (directory.join(&*lines[0].0), Vec::new());
        for (_, entry) in lines {
            serde_json::to_writer(&mut text, entry)?;
            text.push(b'\n');
        }
        let mut file = OpenOptions::new().append(true).create(true).mode(0o600).open(&path)?;
        file.write_all(&text)?;
        if *lines[0].0 == *CLUSTER_FILE {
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
