//! Taking a backup.
//!
//! Each place is read from one of its replicas, a piece at a time, and straight into its file. If that replica's
//! node dies, the place is read again from another. If no replica has a copy any more, the whole backup begins
//! again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures_util::future::{FutureExt, ready};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use hyper::Method;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use waypoint_config::{BackupWriter, Part};
use waypoint_map::{ClusterMap, NodeId};
use waypoint_place::PlaceId;

use crate::api::{BackupCut, Code, PieceHead, Problem};
use crate::request::{Request, RetryReason};
use crate::route::Route;
use crate::{Client, Result};

/// Each node reads only one of them at a time.
const PLACES_AT_ONCE: usize = 16;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A backup that is not ended expires by itself.
const END_TIMEOUT: Duration = Duration::from_secs(3);
/// How often a piece is asked for in vain, through different nodes, before another replica is tried.
const TRIES_MAX: u32 = 2;

/// How far a backup has been read, or loaded.
#[derive(Clone, Copy, Debug, Default)]
pub struct Copied {
    pub places: usize,
    pub places_total: usize,
    pub bytes: u64,
}

/// Adds up what several transfers have copied, and reports each new sum.
pub(crate) struct Tally<'a> {
    copied: Mutex<Copied>,
    report: &'a (dyn Fn(Copied) + Sync),
}

impl<'a> Tally<'a> {
    pub fn new(map: &ClusterMap, report: &'a (dyn Fn(Copied) + Sync)) -> Tally<'a> {
        let places_total = map.directory().living().count();
        Tally { copied: Mutex::new(Copied { places_total, ..Copied::default() }), report }
    }

    pub fn add(&self, places: usize, bytes: usize) -> Copied {
        let mut copied = self.copied.lock();
        (copied.places, copied.bytes) = (copied.places + places, copied.bytes + bytes as u64);
        (self.report)(*copied);
        *copied
    }
}

struct Attempt<'a> {
    client: &'a Client,
    id: &'a str,
    writer: &'a BackupWriter,
    tally: Tally<'a>,
    /// Held while a place is read from the node.
    turns: Mutex<BTreeMap<NodeId, Arc<tokio::sync::Mutex<()>>>>,
    /// The programs that have been written. It is held while one is being read.
    programs: tokio::sync::Mutex<BTreeSet<String>>,
}

impl Client {
    /// Writes a backup that holds everything that was acknowledged before this call. It waits for places
    /// that are down.
    pub async fn back_up(
        &self,
        writer: &BackupWriter,
        report: &(dyn Fn(Copied) + Sync),
    ) -> Result<Copied> {
        loop {
            let id = fastrand::u32(..).to_string();
            let outcome = tokio::select! {
                outcome = self.try_backup(&id, writer, report) => outcome,
                never = self.keep_renewing(&id) => match never {},
            };
            let end = self.tell(Route::anywhere(), Request::new(Method::DELETE, &["backups", &id]));
            let _ = timeout(END_TIMEOUT, end).await;
            match outcome {
                Err(crate::Error::Refused(problem)) if problem.code == Code::BackupGone => {
                    self.force_report(&format!("the backup to begin again ({problem})"));
                    writer.clear();
                }
                outcome => return outcome,
            }
        }
    }

    async fn keep_renewing(&self, id: &str) -> std::convert::Infallible {
        let request = Request::new(Method::POST, &["backups", id, "renew"]);
        loop {
            sleep(RENEWAL_INTERVAL).await;
            // The backup may have yet to begin. If it has ended, the next read says so.
            let _ = self.tell(Route::anywhere(), request.clone()).await;
        }
    }

    async fn try_backup(
        &self,
        id: &str,
        writer: &BackupWriter,
        report: &(dyn Fn(Copied) + Sync),
    ) -> Result<Copied> {
        // Commands are a little slower from when a backup begins until every place has answered.
        self.wait_for_service().await?;
        let (began_at, begin) = (SystemTime::now(), Request::new(Method::PUT, &["backups", id]));
        let BackupCut { map } = self.call(&mut Route::anywhere(), &begin).await?;
        let encoded = BASE64_STANDARD.decode(map).unwrap_or_default();
        let unreadable = || Problem::new(Code::Internal, "the backup's map cannot be read");
        let map = ClusterMap::decode(&encoded).ok_or_else(unreadable)?;
        let mut file = writer.begin(Part::Map)?;
        file.append(&encoded, blake3::hash(&encoded).to_string())?;
        file.sync()?;
        file.finish(Vec::new());

        let (turns, programs) = Default::default();
        let tally = Tally::new(&map, report);
        let attempt = Attempt { client: self, id, writer, tally, turns, programs };
        let directory = map.directory();
        let copy = |place| attempt.copy_place(place, directory.name(place));
        stream::iter(directory.living())
            .map(Ok)
            .try_for_each_concurrent(PLACES_AT_ONCE, copy)
            .await?;
        let bytes = writer.finish(self.nodes.cluster(), map.cluster_version, began_at)?;
        Ok(Copied { bytes, ..attempt.tally.add(0, 0) })
    }
}

impl Attempt<'_> {
    /// Tries the place's replicas in turn, the idle ones first, until one has given all of its copy.
    async fn copy_place(&self, place: PlaceId, name: &str) -> Result<()> {
        let (client, mut route) = (self.client, Route::to(place).for_a_large_answer());
        loop {
            let turn_at = |node| (node, self.turns.lock().entry(node).or_default().clone());
            let mut sources =
                Vec::from_iter(client.nodes.map_cache().map.members(place).map(turn_at));
            sources.sort_by_key(|(_, turn)| Arc::strong_count(turn));
            let ended = || Problem::new(Code::BackupGone, format!("{name} has retired or is lost"));
            let mut gone = (client.directory().resolve(place) != place).then(ended);
            for (source, turn) in sources {
                let _turn = turn.lock().await;
                match self.copy_from(&mut route, source, (place, name)).await? {
                    Ok(()) => return Ok(_ = self.tally.add(1, 0)),
                    Err(RetryReason::Refused(it)) if it.code == Code::BackupGone => gone = Some(it),
                    Err(_) => {}
                }
            }
            // A node that is silent has probably lost its copy too.
            gone.map_or(Ok(()), Err)?;
            client.refresh_map().await;
        }
    }

    /// The inner error says why this replica is of no use for now.
    async fn copy_from(
        &self,
        route: &mut Route,
        source: NodeId,
        (place, name): (PlaceId, &str),
    ) -> Result<std::result::Result<(), RetryReason>> {
        let path = Request::new(Method::GET, &["backups", self.id, "places", name]).path;
        let of_state = format!("{path}?node={source}&");
        let programs = match self.copy_file(route, source, &of_state, Part::Place(place.0)).await? {
            Ok(programs) => programs,
            Err(reason) => return Ok(Err(reason)),
        };
        for program in programs {
            let mut written = self.programs.lock().await;
            if !written.contains(&program) {
                let (path, part) = (format!("{path}/programs/{program}?"), Part::Program(&program));
                if let Err(reason) = self.copy_file(route, source, &path, part).await? {
                    return Ok(Err(reason));
                }
                written.insert(program);
            }
        }
        Ok(Ok(()))
    }

    /// Returns the programs that the file needs. `path` lacks only the offset.
    async fn copy_file(
        &self,
        route: &mut Route,
        mut gateway: NodeId,
        path: &str,
        part: Part<'_>,
    ) -> Result<std::result::Result<Vec<String>, RetryReason>> {
        let (file, mut first) = (self.writer.begin(part)?, None::<PieceHead>);
        // Each piece is written while the next is read.
        let mut written = ready(Ok(file)).boxed();
        let (mut offset, mut tries) = (0, 0);
        loop {
            let path = format!("{path}offset={offset}");
            let (head, piece) = match self.read_piece(gateway, path, route.timeout()).await {
                Ok(read) => read,
                Err(reason) if reason.code() == Some(Code::BackupGone) => return Ok(Err(reason)),
                Err(reason) => {
                    sleep(route.handle_failure(self.client, gateway, reason.clone())?).await;
                    if reason.code() != Some(Code::Busy) {
                        (gateway, tries) = (route.pick(self.client), tries + 1);
                    }
                    match tries < TRIES_MAX {
                        true => continue,
                        false => return Ok(Err(reason)),
                    }
                }
            };
            let first = first.get_or_insert_with(|| head.clone());
            if first.encoding != head.encoding {
                return Ok(Err(RetryReason::cut_short()));
            }
            route.succeed();
            self.tally.add(0, piece.len());
            (offset, tries) = (offset + piece.len() as u64, 0);
            let is_last = head.last;
            let mut file = written.await?;
            written = on_a_thread(move || {
                file.append(&piece, head.checksum)?;
                if is_last { file.sync().map(|()| file) } else { Ok(file) }
            })
            .boxed();
            if is_last {
                written.await?.finish(first.programs.clone());
                return Ok(Ok(std::mem::take(&mut first.programs)));
            }
        }
    }

    async fn read_piece(
        &self,
        gateway: NodeId,
        path: String,
        timeout: Duration,
    ) -> std::result::Result<(PieceHead, Bytes), RetryReason> {
        let request = Request { path, ..Request::new(Method::GET, &[]) };
        let response = self.client.nodes.send(gateway, &request, timeout).await?;
        let (head, piece): (PieceHead, Bytes) = response.line_and_bytes().await?;
        match *blake3::hash(&piece).to_hex() == head.checksum {
            true => Ok((head, piece)),
            false => Err(RetryReason::Silent("it sent a piece with a wrong checksum".to_owned())),
        }
    }
}

/// Keeps a slow disk from holding up the other transfers, and the renewals. The work begins at once.
pub(crate) fn on_a_thread<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    tokio::task::spawn_blocking(work).then(|joined| async {
        match joined {
            Ok(done) => done,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down.
            Err(_) => std::future::pending().await,
        }
    })
}
