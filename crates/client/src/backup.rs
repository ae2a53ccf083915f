//! Taking a backup.
//!
//! Each place is read from one of its replicas, a piece at a time, and straight into its file. If that replica's
//! node dies, the place is read again from another. If no replica has a copy any more, the whole backup begins
//! again.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use hyper::Method;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use waypoint_config::{BackupWriter, Part};
use waypoint_map::{ClusterMap, NodeId};
use waypoint_place::PlaceId;

use crate::api::{BackupCut, Code, PieceHead, PlaceStatus, Problem};
use crate::request::{Request, RetryReason};
use crate::route::Route;
use crate::{Client, Error, Result};

/// Each node reads only one of them at a time.
const PLACES_AT_ONCE: usize = 16;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A node drops a copy that is unread for a minute. The store may take longer than that to make room for a piece.
const REREAD_INTERVAL: Duration = Duration::from_secs(10);
/// A backup that is not ended expires by itself.
const END_TIMEOUT: Duration = Duration::from_secs(3);
/// How often a piece is asked for in vain, through different nodes, before another replica is tried.
const TRIES_MAX: u32 = 2;
const PLACES_NAMED_MAX: usize = 100;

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

/// The places that have yet to be copied, once they have been told to cut.
type Uncopied = Mutex<Option<BTreeSet<PlaceId>>>;

struct Attempt<'a> {
    client: &'a Client,
    id: &'a str,
    writer: &'a BackupWriter,
    tally: Tally<'a>,
    uncopied: &'a Uncopied,
    /// Held while a place is read from the node.
    turns: Mutex<BTreeMap<NodeId, Arc<tokio::sync::Mutex<()>>>>,
    /// The programs that have been written. It is held while one is being read.
    programs: tokio::sync::Mutex<BTreeSet<String>>,
}

impl Client {
    /// Writes a backup that holds everything that was acknowledged before this call. It waits for places
    /// that are down, but gives up at the deadline.
    pub async fn back_up(
        &self,
        writer: &BackupWriter,
        deadline: Option<Instant>,
        report: &(dyn Fn(Copied) + Sync),
    ) -> Result<Copied> {
        loop {
            let (id, uncopied) = (fastrand::u32(..).to_string(), Uncopied::default());
            let time_is_up = async {
                sleep_until(deadline.unwrap_or_else(Instant::now)).await;
                writer.is_waiting()
            };
            let outcome = tokio::select! {
                outcome = self.try_backup(&id, writer, &uncopied, report) => Ok(outcome),
                never = self.keep_renewing(&id) => match never {},
                awaits_store = time_is_up, if deadline.is_some() => Err(awaits_store),
            };
            let end = self.tell(Route::anywhere(), Request::new(Method::DELETE, &["backups", &id]));
            let outcome = async {
                match outcome {
                    Ok(outcome) => outcome,
                    Err(awaits_store) => {
                        Err(self.timed_out(uncopied.into_inner(), awaits_store).await)
                    }
                }
            };
            let (outcome, _) = tokio::join!(outcome, timeout(END_TIMEOUT, end));
            match outcome {
                Err(Error::Refused(problem)) if problem.code == Code::BackupGone => {
                    self.force_report(&format!("the backup to begin again ({problem})"));
                    // It may wait for the store, and the next attempt notices the deadline.
                    let left = deadline.map_or(Duration::MAX, |it| it - Instant::now());
                    let _ = timeout(left, writer.clear()).await;
                }
                outcome => return outcome,
            }
        }
    }

    async fn timed_out(&self, uncopied: Option<BTreeSet<PlaceId>>, awaits_store: bool) -> Error {
        let directory = self.directory();
        let (mut names, otherwise) = match uncopied {
            // A place that serves is then only waiting for its turn.
            _ if awaits_store => (self.silent_places().await, ""),
            Some(places) => {
                let names = places.iter().map(|place| directory.name(*place).to_owned());
                (Vec::from_iter(names), "its manifest to be written")
            }
            None => (self.silent_places().await, "the cluster to begin it: see `waypoint status`"),
        };
        if names.len() > PLACES_NAMED_MAX {
            let others = names.split_off(PLACES_NAMED_MAX).len();
            names.push(format!("and {others} more"));
        }
        if awaits_store {
            names.insert(0, "the store to take its files".to_owned());
        }
        let what = if names.is_empty() { otherwise.to_owned() } else { names.join(", ") };
        Error::Backup(format!("the backup has timed out, waiting for {what}"))
    }

    async fn silent_places(&self) -> Vec<String> {
        let Ok(status) = self.status().await else { return Vec::new() };
        let up = BTreeSet::from_iter(status.nodes.iter().filter(|it| it.up).map(|it| &it.name));
        // A leader may not know yet that it is alone.
        let serves = |place: &&PlaceStatus| {
            let replicas_up = place.replicas.iter().filter(|it| up.contains(it)).count();
            place.leader.is_some() && !place.halted && 2 * replicas_up > place.replicas.len()
        };
        let places = status.places.iter().chain(&status.registries);
        places.filter(|it| !serves(it)).map(|it| it.name.clone()).collect()
    }

    async fn keep_renewing(&self, id: &str) -> Infallible {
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
        uncopied: &Uncopied,
        report: &(dyn Fn(Copied) + Sync),
    ) -> Result<Copied> {
        // Commands are a little slower from when a backup begins until every place has answered.
        self.wait_until_ready().await?;
        let (began_at, begin) = (SystemTime::now(), Request::new(Method::PUT, &["backups", id]));
        let BackupCut { map } = self.call(&mut Route::anywhere(), &begin).await?;
        let encoded = BASE64_STANDARD.decode(map).unwrap_or_default();
        let unreadable = || Problem::new(Code::Internal, "the backup's map cannot be read");
        let map = ClusterMap::decode(&encoded).ok_or_else(unreadable)?;
        let directory = map.directory();
        *uncopied.lock() = Some(directory.living().collect());
        writer.write(Part::Map, encoded.into()).await?;

        let (turns, programs) = Default::default();
        let tally = Tally::new(&map, report);
        let attempt = Attempt { client: self, id, writer, tally, uncopied, turns, programs };
        let copy = |place| attempt.copy_place(place, directory.name(place));
        stream::iter(directory.living())
            .map(Ok)
            .try_for_each_concurrent(PLACES_AT_ONCE, copy)
            .await?;
        let bytes = writer.finish(self.nodes.cluster(), map.cluster_version, began_at).await?;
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
                let turn = turn.lock_owned().await;
                match self.copy_from(&mut route, (source, turn), (place, name)).await? {
                    Ok(()) => {
                        self.uncopied.lock().as_mut().map(|it| it.remove(&place));
                        return Ok(_ = self.tally.add(1, 0));
                    }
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
        (source, turn): (NodeId, OwnedMutexGuard<()>),
        (place, name): (PlaceId, &str),
    ) -> Result<std::result::Result<(), RetryReason>> {
        let path = Request::new(Method::GET, &["backups", self.id, "places", name]).path;
        let of_state = format!("{path}?node={source}&");
        let copied = self.copy_file(route, source, Some(turn), &of_state, Part::Place(place.0));
        let programs = match copied.await? {
            Ok(programs) => programs,
            Err(reason) => return Ok(Err(reason)),
        };
        for program in programs {
            let mut written = self.programs.lock().await;
            if !written.contains(&program) {
                let (path, part) = (format!("{path}/programs/{program}?"), Part::Program(&program));
                if let Err(reason) = self.copy_file(route, source, None, &path, part).await? {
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
        turn: Option<OwnedMutexGuard<()>>,
        path: &str,
        part: Part<'_>,
    ) -> Result<std::result::Result<Vec<String>, RetryReason>> {
        let (mut file, mut first) = (self.writer.begin(part).await?, None::<PieceHead>);
        let (mut offset, mut tries) = (0, 0);
        loop {
            let at = |offset| format!("{path}offset={offset}");
            let (head, piece) = match self.read_piece(gateway, at(offset), route.timeout()).await {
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
            let this_piece = at(offset);
            (offset, tries) = (offset + piece.len() as u64, 0);
            tokio::select! {
                appended = file.append(piece, head.checksum) => appended?,
                never = self.keep_position(gateway, this_piece, route.timeout()) => match never {},
            }
            if head.last {
                // The node can be read again while the store makes the file durable.
                drop(turn);
                file.finish(first.programs.clone()).await?;
                return Ok(Ok(std::mem::take(&mut first.programs)));
            }
        }
    }

    /// Reads the latest piece again and again. If that fails, so will the read of the next.
    async fn keep_position(&self, gateway: NodeId, path: String, timeout: Duration) -> Infallible {
        loop {
            sleep(REREAD_INTERVAL).await;
            let _ = self.read_piece(gateway, path.clone(), timeout).await;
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
