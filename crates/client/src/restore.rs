//! Loading a backup into a restored cluster. Each place says which piece it wants next, so a load that was
//! interrupted goes on where it stopped.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use hyper::Method;
use tokio::sync::Semaphore;
use waypoint_config::{Backup, BackupFile, Part};
use waypoint_place::{LOAD_BYTES_MAX, PIECE_BYTES, PlaceId};

use crate::api::Loaded;
use crate::backup::{Copied, Tally, on_a_thread};
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Result};

const PLACES_AT_ONCE: usize = 8;
/// For all places together. A place that is alone receives one request while it commits another.
const REQUESTS_AT_ONCE: usize = 8;
const REQUESTS_PER_PLACE_MAX: usize = 4;

impl Client {
    pub(crate) async fn load_backup(
        &self,
        backup: &Backup,
        report: &(dyn Fn(Copied) + Sync),
    ) -> Result<()> {
        let places: Vec<PlaceId> = backup.map().directory().living().collect();
        let mut needed_at: HashMap<String, Vec<PlaceId>> = HashMap::new();
        for place in &places {
            for program in backup.file(Part::Place(place.0))?.programs {
                needed_at.entry(program).or_default().push(*place);
            }
        }
        for (hash, places) in needed_at {
            let file = Bytes::from(backup.file(Part::Program(&hash))?.read_all()?);
            let give = |place| self.load_program(place, &hash, &file);
            stream::iter(places).map(Ok).try_for_each_concurrent(PLACES_AT_ONCE, give).await?;
        }
        let tally = Tally::new(backup.map(), report);
        let turns = Semaphore::new(REQUESTS_AT_ONCE);
        let load = |place| self.load_state(place, backup, &tally, &turns);
        stream::iter(places).map(Ok).try_for_each_concurrent(PLACES_AT_ONCE, load).await?;
        self.tell(Route::anywhere(), Request::new(Method::POST, &["restore", "finish"])).await
    }

    /// Sends the program's file only if the node that is asked lacks it.
    async fn load_program(&self, place: PlaceId, hash: &str, file: &Bytes) -> Result<()> {
        let (directory, mut route) = (self.directory(), Route::to(place).for_a_large_answer());
        let path = ["restore", "places", directory.name(place), "programs", hash];
        let request = Request::new(Method::PUT, &path);
        if self.nodes.send(route.pick(self), &request, route.timeout()).await.is_err() {
            let Loaded { .. } =
                self.call(&mut route, &Request { body: file.clone(), ..request }).await?;
        }
        Ok(())
    }

    async fn load_state(
        &self,
        place: PlaceId,
        backup: &Backup,
        tally: &Tally<'_>,
        turns: &Semaphore,
    ) -> Result<()> {
        let file = &Arc::new(backup.file(Part::Place(place.0))?);
        let load = |offset| async move {
            let _turn = turns.acquire().await;
            self.load_pieces(place, file.clone(), offset).await
        };
        let (mut wanted, mut count) = (0, 1);
        loop {
            let offsets =
                (wanted..file.size_bytes).step_by(LOAD_BYTES_MAX).chain([file.size_bytes]);
            let mut answers =
                stream::iter(offsets.take(count)).map(load).buffered(REQUESTS_PER_PLACE_MAX);
            count = usize::MAX;
            while let Some(Loaded { next }) = answers.try_next().await? {
                let reached = next.unwrap_or(file.size_bytes);
                tally.add(usize::from(next.is_none()), reached.saturating_sub(wanted) as usize);
                let Some(next) = next else { return Ok(()) };
                let expected = file.size_bytes.min(wanted + LOAD_BYTES_MAX as u64);
                wanted = next;
                if next != expected {
                    break;
                }
            }
        }
    }

    async fn load_pieces(
        &self,
        place: PlaceId,
        file: Arc<BackupFile>,
        offset: u64,
    ) -> Result<Loaded> {
        let (pieces, checksum) = on_a_thread(move || read_pieces(&file, offset)).await?;
        let (directory, mut route) = (self.directory(), Route::to(place).for_a_large_answer());
        let mut request = Request::new(Method::PUT, &["restore", "places", directory.name(place)]);
        request.path += &format!("?offset={offset}&checksum={checksum}");
        request.body = pieces.into();
        self.call(&mut route, &request).await
    }

    /// Lets the agents of a restored cluster run.
    pub async fn resume(&self) -> Result<()> {
        self.tell(Route::anywhere(), Request::new(Method::POST, &["restore", "resume"])).await
    }
}

/// As many pieces from this offset as one request may carry, and their checksum.
fn read_pieces(file: &BackupFile, offset: u64) -> Result<(Vec<u8>, blake3::Hash)> {
    let mut bytes = Vec::new();
    for at in (offset..file.size_bytes).step_by(PIECE_BYTES).take(LOAD_BYTES_MAX / PIECE_BYTES) {
        bytes.extend(file.read_piece(at)?.0);
    }
    let checksum = blake3::hash(&bytes);
    Ok((bytes, checksum))
}
