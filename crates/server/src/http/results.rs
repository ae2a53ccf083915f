//! Streams a batch's outcomes from many homes at once.
//!
//! A home's list of outcomes is append-only, and has the same order at every replica. So a position
//! in the list is a cursor that works at any node, and reading outcomes needs no quorum. Only the
//! answer "there are no more" must be current. Following a home therefore costs one quorum read at
//! the start, one at the end, and an occasional one while the home has no news.
//!
//! The exception is a home that is declared lost. Its stand-in begins a new list, in a new *era*,
//! so a position is valid only in the era in which it was counted. And a home that goes on from an old copy of
//! its data has the same era, but another list. The cursor's checksum shows that, and the reader then fails.
//!
//! A home's held launches come after its last outcome. If a hold ends meanwhile, a reader that waits counts again.

use std::collections::HashSet;
use std::sync::Arc;

use axum::extract::{Path, Query};
use axum::http::Version;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use serde::Deserialize;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::sleep;
use utoipa::IntoParams;
use waypoint_api::{
    self as api, Cursor, Cursors, LauncherWatch, Losses, Page, Problem, Read, Refusal, Until,
};
use waypoint_place::{
    self as place, Command, Era, HeldCursor, Name, PlaceId, Reply, Results, Selection, Standing,
};

use super::allowance::{FREE_BYTES_MAX, Reservation};
use super::body::{
    JSON_LINES, Payload, check_count, check_shows_its_end, in_proportion, line, lines,
};
use super::gateway::{Call, Held, unexpected};
use super::guard::Answered;
use super::launchers::BatchLaunchers;
use super::openapi::ResultLine;
use super::outcomes;

/// How many pages of existing outcomes one request fetches concurrently. Each page has about 1 MiB.
const BACKLOG_PAGES_MAX: usize = 16;
const PAGE_BYTES: usize = 1 << 20;
/// The homes of one request share this much memory for news, which needs no reservation.
const NEWS_BYTES: usize = 512 << 10;
const HOMES_NEWS_BYTES_MIN: usize = 2 << 10;
const OUTCOMES_PER_LINE_MAX: usize = 256;
/// After this many polls without news, the home must show that its leader has not been cut off.
const SILENT_POLLS_MAX: u32 = 8;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Options {
    /// Go on until no launcher is sending to the batch, and every launch has ended or is held.
    #[serde(default)]
    wait: bool,
    /// End with an error unless there were exactly this many outcomes.
    expect: Option<u64>,
}

/// Reads one home.
struct Reader {
    call: Call,
    backlog_pages: Arc<Semaphore>,
    news_bytes_max: usize,
    batch: Name,
    home: PlaceId,
    until: Until,
    from: u64,
    /// The era in which `from` was counted, once that is known.
    era: Option<Era>,
    /// Of the outcomes before `from`, if the client has given one.
    checksum: Option<u32>,
    /// How many outcomes the home is known to have.
    ended: u64,
    running: u64,
    awaited: u64,
    /// Where to go on listing the held launches, while there are more.
    held_from: Option<HeldCursor>,
    /// How many holds had ended at the last count.
    released: u64,
    may_be_incomplete: bool,
    next: Next,
    silent_polls: u32,
}

/// Reads every home into one stream, for a client that keeps no cursors.
struct AllHomes {
    call: Call,
    batch: Name,
    cursors: Cursors,
    losses: Losses,
    sent_count: u64,
    sender: mpsc::Sender<Bytes>,
    /// It is kept between readings, so that the reader does not lose it to a later one.
    room: Reservation,
    reserved_homes: usize,
}

/// What a reader does once it has no backlog.
#[derive(Clone, Copy, PartialEq)]
enum Next {
    Count,
    Poll,
    Finish,
}

/// Stream pages of outcomes, for a client that keeps a cursor for each home.
#[utoipa::path(post, path = "/v1/batches/{batch}/pages", operation_id = "stream_pages",
    tag = "results", request_body = Read,
    responses((status = OK, body = Page, content_type = JSON_LINES)))]
pub async fn pages(call: Call, Path(batch): Path<String>, mut payload: Payload) -> Answered {
    let Read { cursors, until } = payload.parse().await?;
    check_count("cursors", cursors.len())?;
    if cursors.iter().map(|it| &it.home).collect::<HashSet<_>>().len() < cursors.len() {
        return Err(Problem::new(api::Code::Invalid, "a home may have only one cursor").into());
    }
    let directory = call.directory_with(cursors.iter().map(|it| &*it.home).collect()).await?;
    let find = |cursor: Cursor| match directory.find_place_or_registry(&cursor.home) {
        Some(place) => Ok((place, cursor)),
        None => Err(Problem::no_such_place(&cursor.home)),
    };
    let cursors: Vec<_> = cursors.into_iter().map(find).collect::<Result<_, _>>()?;
    let batch = call.batch_name(&batch)?;
    let readers = call.reserve_readers(cursors.len(), Reader::size_bytes()).await?;
    let encode =
        |(page, Held { bytes, room })| in_proportion(bytes, || Ok(room.cover(page_lines(page))));
    // Encoding fails only if the node is stopping. The client then misses a page, so the stream ends.
    let encoded = read(call, batch, cursors, until).then(encode);
    Ok(lines(encoded.scan(readers, |_, lines| std::future::ready(lines.ok()))))
}

/// Encodes a page as lines. A client can use only whole lines, so a long page is split. The client
/// then makes progress even if its connections keep breaking.
fn page_lines(mut page: Page) -> Vec<u8> {
    let (mut bytes, mut outcomes) = (Vec::new(), std::mem::take(&mut page.outcomes).into_iter());
    while outcomes.len() > OUTCOMES_PER_LINE_MAX {
        let outcomes = outcomes.by_ref().take(OUTCOMES_PER_LINE_MAX).collect();
        let home = page.home.clone();
        bytes.extend(line(&Page {
            home,
            outcomes,
            held: Vec::new(),
            finished: false,
            error: None,
            ..page
        }));
        page.from += OUTCOMES_PER_LINE_MAX as u64;
    }
    bytes.extend(line(&Page { outcomes: outcomes.collect(), ..page }));
    bytes
}

/// Stream the outcomes of a batch's launches. An error is the last line.
#[utoipa::path(get, path = "/v1/batches/{batch}/results", operation_id = "stream_results",
    tag = "results", params(Options),
    responses((status = OK, body = ResultLine, content_type = JSON_LINES)))]
pub async fn all(
    call: Call,
    version: Version,
    Path(batch): Path<String>,
    options: Query<Options>,
) -> Answered {
    check_shows_its_end(version)?;
    let name = call.batch_name(&batch)?;
    let mut watch = LauncherWatch::new(BatchLaunchers { call: call.clone(), batch: name.clone() });
    check_exists(&call, &name, options.wait.then_some(&mut watch)).await?;
    let (sender, mut receiver) = mpsc::channel(1);
    let (cursors, losses, room, sent_count, reserved_homes) = Default::default();
    let mut all =
        AllHomes { call, batch: name, cursors, losses, sent_count, sender, room, reserved_homes };
    let reading = async move {
        let read = match options.wait {
            true => all.read_until_launchers_end(&mut watch).await,
            false => all.read(Until::Now).await,
        };
        // This comes first, because the report of a loss says that no other outcome is missing.
        let read = read.and_then(|()| watch.launchers().check_all_finished(&batch));
        let is_traceless = all.losses.problem(&batch, false) != all.losses.problem(&batch, true);
        let has_launchers = is_traceless && watch.poll().await.is_ok() && watch.launchers().has_any;
        let miscount = api::check_expected(&batch, options.expect, all.sent_count).err();
        if let Some(error) =
            read.err().or_else(|| all.losses.problem(&batch, has_launchers)).or(miscount)
        {
            let _ = all.sender.send(line(&Refusal { error }).into()).await;
        }
    };
    // The reading yields no item itself. As part of the stream, it stops when the client hangs up.
    let reading = stream::once(reading).filter_map(async |()| None);
    Ok(lines(stream::select(stream::poll_fn(move |cx| receiver.poll_recv(cx)), reading)))
}

/// Checks that the batch exists before the stream begins, so that a mistyped name gets an error
/// status. With `watch`, a launcher that is just starting is given time to create the batch.
async fn check_exists(
    call: &Call,
    batch: &Name,
    mut watch: Option<&mut LauncherWatch<BatchLaunchers>>,
) -> Result<(), Problem> {
    while let Err(problem) = call.check_batch_exists(batch).await {
        if problem.code != api::Code::NoSuchBatch {
            return Err(problem);
        }
        if let Some(watch) = watch.take() {
            watch.until_batch_may_exist().await?;
            continue;
        }
        // If the stream reads a stand-in, it says instead that the batch may have been lost without trace.
        let has_losses = call.directory().losses().next().is_some();
        return if has_losses && call.registries_of(batch).is_none() {
            Ok(())
        } else {
            Err(problem)
        };
    }
    Ok(())
}

impl AllHomes {
    async fn read_until_launchers_end(
        &mut self,
        watch: &mut LauncherWatch<BatchLaunchers>,
    ) -> Result<(), Problem> {
        loop {
            tokio::select! {
                stopped = self.follow() => stopped?,
                ended = watch.until_none_sends() => ended?,
            }
            self.read(Until::Ended).await?;
            if !watch.may_have_more().await? {
                return Ok(());
            }
        }
    }

    /// Streams outcomes as they come, also from the homes that the batch gains meanwhile. This is cancel-safe.
    async fn follow(&mut self) -> Result<(), Problem> {
        let (mut homes, mut known) = (self.call.homes_of(&self.batch), Vec::new());
        loop {
            let finding = async {
                loop {
                    sleep(api::pause_between_lists_of_homes(known.len())).await;
                    if let Some(found) = homes.not_asked().await.transpose() {
                        return found;
                    }
                }
            };
            let reading = self.read_homes(known.clone(), Until::Closed);
            let found = tokio::select! {
                Err(problem) = reading => return Err(problem),
                found = finding => found?,
            };
            known.extend(found);
        }
    }

    /// Streams the outcomes of every home. This is cancel-safe: the cursors advance only past what
    /// was sent.
    async fn read(&mut self, until: Until) -> Result<(), Problem> {
        // The homes' replies may tell this node of places that have been added, or lost. A lost one
        // may have been read from one of its old replicas, so then all are read again.
        loop {
            let (era, mut homes) = (self.call.directory().era(), self.call.homes_of(&self.batch));
            while let Some(new) = homes.not_asked().await? {
                self.read_homes(new, until).await?;
            }
            if self.call.directory().era() == era {
                return Ok(());
            }
        }
    }

    async fn read_homes(&mut self, homes: Vec<PlaceId>, until: Until) -> Result<(), Problem> {
        if homes.len() > self.reserved_homes {
            let more = homes.len() - self.reserved_homes;
            self.room.add(self.call.reserve_readers(more, Reader::size_bytes()).await?);
            self.reserved_homes = homes.len();
        }
        let directory = self.call.directory();
        let cursor = |home| (home, self.cursors.of(directory.name(home)));
        let cursors = homes.into_iter().map(cursor).collect();
        let mut pages = read(self.call.clone(), self.batch.clone(), cursors, until);
        while let Some((mut page, held)) = pages.next().await {
            self.losses.note(&mut page);
            page.error.take().map_or(Ok(()), Err)?;
            let lists = [&mut page.outcomes, &mut page.held].map(std::mem::take);
            let encode = |all: Vec<api::Outcome>| {
                Vec::from_iter(all.into_iter().map(|it| (line(&it), it.id)))
            };
            let encoded = in_proportion(held.bytes, move || Ok(lists.map(encode))).await?;
            if encoded.iter().any(|list| !list.is_empty())
                && let Ok(slot) = self.sender.reserve().await
            {
                let new = self.cursors.advance_past(&page, encoded, |(_, id)| id).into_iter();
                self.sent_count += new.len() as u64;
                let joined = new.map(|(line, _)| line).reduce(|mut all, line| {
                    all.extend(line);
                    all
                });
                if let Some(lines) = joined {
                    slot.send(held.room.cover(lines));
                }
            }
        }
        Ok(())
    }
}

/// Asks for a home's current counts, and none of its outcomes.
pub fn count_command(batch: &Name) -> Command {
    Command::Results { batch: batch.clone(), from: u64::MAX, wait: false }
}

fn read(
    call: Call,
    batch: Name,
    cursors: Vec<(PlaceId, Cursor)>,
    until: Until,
) -> impl Stream<Item = (Page, Held)> + Unpin + Send {
    let news_bytes_max =
        (NEWS_BYTES / cursors.len().max(1)).clamp(HOMES_NEWS_BYTES_MIN, FREE_BYTES_MAX);
    let backlog_pages = Arc::new(Semaphore::new(BACKLOG_PAGES_MAX));
    stream::select_all(cursors.into_iter().map(|(home, cursor)| {
        let reader = Reader {
            call: call.clone(),
            backlog_pages: backlog_pages.clone(),
            news_bytes_max,
            batch: batch.clone(),
            home,
            until,
            from: cursor.from,
            era: cursor.era.map(Era),
            checksum: cursor.checksum,
            ended: 0,
            running: 0,
            awaited: 0,
            held_from: None,
            released: 0,
            may_be_incomplete: false,
            next: Next::Count,
            silent_polls: 0,
        };
        reader.into_pages().boxed()
    }))
}

impl Reader {
    /// That of its stream of pages.
    fn size_bytes() -> usize {
        fn size_of_result<T>(_: fn(Reader) -> T) -> usize {
            size_of::<T>()
        }
        size_of_result(Reader::into_pages)
    }

    fn into_pages(self) -> impl Stream<Item = (Page, Held)> {
        stream::unfold(Some(self), |reader| async {
            let mut reader = reader?;
            let home = reader.call.directory().name(reader.home).to_owned();
            let (mut page, mut held) = (Page { home, ..Page::default() }, Held::default());
            let list = if reader.has_all_outcomes() { &mut page.held } else { &mut page.outcomes };
            match reader.step().await {
                Ok(read) => ((*list, held), page.finished) = (read, reader.is_finished()),
                Err(problem) => page.error = Some(problem),
            }
            page.from = reader.from - page.outcomes.len() as u64;
            page.era = reader.era.unwrap_or_default().0;
            if page.finished && reader.may_be_incomplete {
                let message =
                    format!("{} was lost, and some launches may have left no trace", page.home);
                page.error = Some(Problem::new(api::Code::PlaceLost, message));
            }
            if page.finished && reader.awaited > 0 {
                page.error = Some(api::awaited_outcomes(reader.awaited, &page.home));
            }
            (page.running, page.awaited) = (reader.running, reader.awaited);
            let standing = reader.call.directory().standing(reader.home);
            page.is_stand_in = matches!(standing, Standing::Lost { .. });
            let goes_on = !page.finished && page.error.is_none();
            Some(((page, held), goes_on.then_some(reader)))
        })
    }

    fn has_all_outcomes(&self) -> bool {
        self.next == Next::Finish && self.from >= self.ended
    }

    fn is_finished(&self) -> bool {
        self.has_all_outcomes() && self.held_from.is_none()
    }

    async fn step(&mut self) -> Result<(Vec<api::Outcome>, Held), Problem> {
        if self.from < self.ended {
            let backlog_pages = self.backlog_pages.clone();
            let _permit = backlog_pages.acquire().await;
            return self.poll(PAGE_BYTES).await;
        }
        match self.next {
            Next::Count => self.count().await.map(|()| Default::default()),
            Next::Poll => self.poll(self.news_bytes_max).await,
            Next::Finish => Box::pin(self.list_held()).await,
        }
    }

    async fn list_held(&mut self) -> Result<(Vec<api::Outcome>, Held), Problem> {
        let _permit = self.backlog_pages.acquire().await;
        let mut room = self.call.reserve(2 * PAGE_BYTES).await;
        let selection = Selection { batch: self.batch.clone(), ..Selection::default() };
        let from = self.held_from.take().unwrap_or_default();
        let (page, labels) = self.call.reports_on_holds(self.home, selection, from).await?;
        if page.released != self.released && self.until == Until::Ended {
            self.next = Next::Count;
            return Ok(Default::default());
        }
        self.held_from = page.next;
        let (call, bytes) =
            (self.call.clone(), page.launches.iter().map(|it| it.size_bytes()).sum());
        room.shrink_to(2 * bytes);
        let all = page.launches.into_iter().zip(labels);
        let publish = move || Ok(all.map(|(it, labels)| call.publish_held(&it, &labels)).collect());
        Ok((in_proportion(bytes, publish).await?, Held { bytes, room }))
    }

    async fn count(&mut self) -> Result<(), Problem> {
        let counts = results_of(self.call.ask(self.home, count_command(&self.batch)).await?)?;
        self.enter_era(counts.era)?;
        // The count is current. If there is more to read, the next poll makes this check.
        if counts.ended <= self.from {
            self.check_cursor(&counts)?;
        }
        (self.ended, self.running, self.silent_polls) = (counts.ended, counts.running, 0);
        (self.awaited, self.may_be_incomplete) = (counts.awaited, counts.may_be_incomplete);
        (self.held_from, self.released) =
            ((counts.held > 0).then(HeldCursor::default), counts.released);
        self.next = match self.until {
            Until::Now => Next::Finish,
            Until::Ended if counts.running == counts.awaited + counts.held => Next::Finish,
            Until::Ended | Until::Closed => Next::Poll,
        };
        Ok(())
    }

    async fn poll(&mut self, expected_bytes: usize) -> Result<(Vec<api::Outcome>, Held), Problem> {
        // If known outcomes did not arrive, an outdated leader is answering. A read that does not
        // wait needs a quorum, and so finds the current leader.
        let wait = self.silent_polls == 0 || self.from >= self.ended;
        let read = place::Read::Results { batch: self.batch.clone(), from: self.from, wait };
        let (reply, held) = self.call.watching().read(self.home, read, expected_bytes).await?;
        let results = results_of(reply)?;
        if self.enter_era(results.era)? {
            return Ok(Default::default());
        }
        // An outdated leader may have fewer.
        if results.ended >= self.from {
            self.check_cursor(&results)?;
        }
        let (directory, stored) = (self.call.directory(), results.outcomes);
        let publish = move || stored.iter().map(|it| outcomes::publish(&directory, it)).collect();
        let outcomes: Vec<api::Outcome> = in_proportion(held.bytes, publish).await?;
        self.from += outcomes.len() as u64;
        let ids = outcomes.iter().map(|outcome| &outcome.id);
        self.checksum = self.checksum.map(|checksum| api::extend_checksum(checksum, ids));
        self.silent_polls = if outcomes.is_empty() { self.silent_polls + 1 } else { 0 };
        if self.next != Next::Finish {
            self.ended = self.ended.max(results.ended);
            let may_be_over =
                self.until == Until::Ended && results.running == results.awaited + results.held;
            if may_be_over || self.silent_polls >= SILENT_POLLS_MAX {
                self.next = Next::Count;
            }
        }
        Ok((outcomes, held))
    }

    fn check_cursor(&self, results: &Results) -> Result<(), Problem> {
        if self.checksum.is_none_or(|it| it == results.checksum && self.from <= results.ended) {
            return Ok(());
        }
        let message = format!(
            "{} has gone back to an earlier state, and no longer has the outcomes that were read from it",
            self.call.directory().name(self.home)
        );
        Err(Problem::new(api::Code::StaleCursor, message))
    }

    /// Restarts from the first outcome if the home was lost after `from` was counted. Returns
    /// whether it was.
    fn enter_era(&mut self, era: Era) -> Result<bool, Problem> {
        let known = *self.era.get_or_insert(era);
        if era < known {
            // An old replica of the lost place has answered.
            return Err(self.call.unavailable(&[self.home]));
        }
        if era > known {
            (self.era, self.from, self.ended, self.next) = (Some(era), 0, 0, Next::Count);
            self.checksum = self.checksum.and(Some(0));
        }
        Ok(era > known)
    }
}

fn results_of(reply: Reply) -> Result<Results, Problem> {
    match reply {
        Reply::Results(results) => Ok(results),
        _ => Err(unexpected()),
    }
}
