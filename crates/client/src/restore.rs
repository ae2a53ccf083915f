//! Loading a backup into a restored cluster. Each place says which piece it wants next, so a load that was
//! interrupted goes on where it stopped.

use std::collections::HashMap;
use std::pin::pin;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use hyper::Method;
use tokio::sync::Semaphore;
use waypoint_config::{Backup, Part, SPAN_BYTES};
use waypoint_place::PlaceId;

use crate::api::Loaded;
use crate::backup::{Copied, Tally};
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Result};

const PLACES_AT_ONCE: usize = 8;
/// For all places together. A place that is alone receives one request while it commits another.
const REQUESTS_AT_ONCE: usize = 8;
const REQUESTS_PER_PLACE_MAX: usize = 4;
/// How many requests' bytes are read ahead, for all places together. A store is slow to begin each answer.
const READS_AHEAD: usize = 16;

impl Client {
    pub(crate) async fn load_backup(
        &self,
        backup: &Backup,
        report: &(dyn Fn(Copied) + Sync),
    ) -> Result<()> {
        let places: Vec<PlaceId> = backup.map().directory().living().collect();
        let mut needed_at: HashMap<&str, Vec<PlaceId>> = HashMap::new();
        for place in &places {
            for program in backup.programs_of(place.0)? {
                needed_at.entry(program).or_default().push(*place);
            }
        }
        for (hash, places) in needed_at {
            let file = Bytes::from(backup.file(Part::Program(hash)).await?.read_all().await?);
            let give = |place| self.load_program(place, hash, &file);
            stream::iter(places).map(Ok).try_for_each_concurrent(PLACES_AT_ONCE, give).await?;
        }
        let tally = Tally::new(backup.map(), report);
        let turns = Semaphore::new(REQUESTS_AT_ONCE);
        let reads_ahead = READS_AHEAD / places.len().clamp(2, PLACES_AT_ONCE);
        let load = |place| self.load_state(place, backup, &tally, &turns, reads_ahead);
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
        reads_ahead: usize,
    ) -> Result<()> {
        let file = backup.file(Part::Place(place.0)).await?;
        let read = |offset| file.read_span(offset).map(move |span| (offset, span));
        let (mut wanted, mut count) = (0, 1);
        loop {
            let offsets = (wanted..file.size_bytes).step_by(SPAN_BYTES).chain([file.size_bytes]);
            let spans = stream::iter(offsets.take(count)).map(read).buffered(reads_ahead);
            // Turns are taken in order, so that no request waits at the place for one that has no turn.
            let with_turns = spans.then(|span| turns.acquire().map(|turn| (span, turn)));
            let requests = with_turns.map(|((offset, span), turn)| async move {
                let _turn = turn;
                self.load_span(place, offset, span?).await
            });
            let mut answers = pin!(requests.buffered(REQUESTS_PER_PLACE_MAX));
            count = usize::MAX;
            while let Some(Loaded { next }) = answers.try_next().await? {
                let reached = next.unwrap_or(file.size_bytes);
                tally.add(usize::from(next.is_none()), reached.saturating_sub(wanted) as usize);
                let Some(next) = next else { return Ok(()) };
                let expected = file.size_bytes.min(wanted + SPAN_BYTES as u64);
                wanted = next;
                if next != expected {
                    break;
                }
            }
        }
    }

    async fn load_span(
        &self,
        place: PlaceId,
        offset: u64,
        (pieces, checksum): (Bytes, blake3::Hash),
    ) -> Result<Loaded> {
        let (directory, mut route) = (self.directory(), Route::to(place).for_a_large_answer());
        let mut request = Request::new(Method::PUT, &["restore", "places", directory.name(place)]);
        request.path += &format!("?offset={offset}&checksum={checksum}");
        request.body = pieces;
        self.call(&mut route, &request).await
    }

    /// Lets the agents of a restored cluster run.
    pub async fn resume(&self) -> Result<()> {
        self.tell(Route::anywhere(), Request::new(Method::POST, &["restore", "resume"])).await
    }
}
