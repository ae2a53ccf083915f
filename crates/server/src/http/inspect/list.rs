//! Lists the launches that pass a filter.
//!
//! Each home is asked for the tallies of the batches that match, which rule many of them out. It then searches the others,
//! a page at a time on a worker thread. `place/src/command/search.rs` says why each launch is found once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use axum::extract::Query;
use axum::http::Version;
use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use waypoint_api::{self as api, Code, ListLine, ListedLaunch, Problem, name_some};
use waypoint_place::{
    BatchChoice, Command, Era, Filter, InspectQuery, Match, Matches, Name, PlaceId, Progression,
    Reply, Scope, Search, Standing, Tally, Timestamp, View,
};
use wildmatch::WildMatch;

use crate::http::body::{JSON_LINES, check_shows_its_end, line, lines};
use crate::http::gateway::{Call, unexpected};
use crate::http::guard::Answered;

/// How many pages one list asks for at once: in all, and of one batch at one home.
const PAGES_AT_ONCE: usize = 24;
const PAGES_OF_A_HOME_AT_ONCE: usize = 6;
const PATTERNS_AT_ONCE: usize = 8;
/// About what a page takes, with its JSON.
const PAGE_BYTES: usize = 1 << 20;
/// Outcomes are searched side by side in runs of this many.
const RUN_LENGTH: u64 = 1 << 15;
const WILDCARDS: [char; 2] = ['*', '?'];

struct Lister {
    call: Call,
    /// Of batches' full names.
    patterns: Vec<String>,
    id: Option<Name>,
    filter: Filter,
    pages: Semaphore,
    sender: mpsc::Sender<Bytes>,
    /// How many more launches are wanted.
    wanted: tokio::sync::watch::Sender<u64>,
    gaps: Mutex<Gaps>,
    /// The batches of which launches have been sent, each with one of its homes.
    begun: Mutex<BTreeMap<Name, PlaceId>>,
}

/// The homes whose launches may be missing.
#[derive(Default)]
struct Gaps {
    silent: BTreeSet<PlaceId>,
    lost: BTreeSet<PlaceId>,
}

/// One batch at one home.
#[derive(Clone, Copy)]
struct Shelf<'a> {
    home: PlaceId,
    batch: &'a Name,
    /// The home's, when it was asked for its tally. In a later one, the positions of outcomes mean something else.
    era: Era,
}

/// Stream the launches that pass a filter, in any order. If the list is not whole, its last line says so.
#[utoipa::path(get, path = "/v1/launches", operation_id = "list_launches",
    tag = "launches", params(api::Search),
    responses((status = OK, body = ListLine, content_type = JSON_LINES)))]
pub async fn list(
    call: Call,
    version: Version,
    Query(pairs): Query<Vec<(String, String)>>,
) -> Answered {
    let search = api::Search::from_query(pairs)?;
    check_shows_its_end(version)?;
    call.check_finalized("`list`").await?;
    let patterns = if search.batch.is_empty() { &["*".to_owned()][..] } else { &search.batch };
    let patterns = Vec::from_iter(patterns.iter().map(|it| format!("{}{it}", call.prefix())));
    let filter = Filter {
        labels: search.label_pairs()?,
        statuses: search.status,
        is_receiving: search.waiting.is_some(),
        since: search.since.map(|it| Timestamp((it * 1e6).round() as u64)),
    };
    let (sender, mut receiver) = mpsc::channel(1);
    let lister = Lister {
        call,
        patterns,
        id: search.id.map(Name::from),
        filter,
        pages: Semaphore::new(PAGES_AT_ONCE),
        sender,
        wanted: tokio::sync::watch::Sender::new(search.limit.unwrap_or(u64::MAX)),
        gaps: Mutex::default(),
        begun: Mutex::default(),
    };
    // As a task, it does not let its questions time out while the client is slow. It ends if the client hangs up.
    let mut task = JoinSet::new();
    task.spawn(lister.run());
    let ending = stream::once(task.join_all()).filter_map(async |_| None);
    Ok(lines(stream::poll_fn(move |context| receiver.poll_recv(context)).chain(ending)))
}

impl Lister {
    async fn run(self) {
        let mut wanted = self.wanted.subscribe();
        let patterns = stream::iter(0..self.patterns.len()).map(Ok);
        let listing =
            patterns.try_for_each_concurrent(PATTERNS_AT_ONCE, |it| self.list_pattern(it));
        let listed = tokio::select! {
            biased;
            _ = wanted.wait_for(|it| *it == 0) => return,
            listed = listing.and_then(|()| self.check_none_is_forgotten()) => listed,
        };
        if *self.wanted.borrow() > 0
            && let Some(gap) = self.gap(listed.err())
        {
            let _ = self.sender.send(line(&gap).into()).await;
        }
    }

    /// A batch is listed whole or not at all. Every home refuses searches before any frees the batch, so one can tell.
    async fn check_none_is_forgotten(&self) -> Result<(), Problem> {
        let begun = std::mem::take(&mut *self.begun.lock());
        let check = async |(batch, home): (Name, PlaceId)| {
            if self.gaps.lock().silent.contains(&home) {
                return Ok(());
            }
            let shelf = Shelf { home, batch: &batch, era: self.era_of(home) };
            match self.list_page(shelf, Scope::Outcomes(0..0), |_| false).await {
                Err(problem) if problem.code == Code::Forgotten => {
                    let name = self.call.own_name(&batch);
                    let message = format!(
                        "the list may lack launches of `{name}`, which was forgotten meanwhile"
                    );
                    Err(Problem::new(Code::Forgotten, message))
                }
                checked => self.note_gap(home, checked.map(drop)),
            }
        };
        stream::iter(begun).map(Ok).try_for_each_concurrent(PAGES_AT_ONCE, check).await
    }

    /// Passes on any error that does not merely leave out this home.
    fn note_gap(&self, home: PlaceId, listed: Result<(), Problem>) -> Result<(), Problem> {
        match listed {
            Err(problem) if problem.code.is_transient() => _ = self.gaps.lock().silent.insert(home),
            Err(problem) if problem.code == Code::PlaceLost => {
                _ = self.gaps.lock().lost.insert(home)
            }
            listed => listed?,
        }
        Ok(())
    }

    fn gap(&self, problem: Option<Problem>) -> Option<ListLine> {
        let Gaps { silent, lost } = std::mem::take(&mut *self.gaps.lock());
        let [silent, lost] = [silent, lost].map(|it| self.call.place_names(&Vec::from_iter(it)));
        let lacking = |names: &[String], code, why| {
            let message = format!("the list may lack launches of {}, {why}", name_some(names));
            (!names.is_empty()).then(|| Problem::new(code, message))
        };
        let error = problem
            .or_else(|| lacking(&silent, Code::Unavailable, "which did not answer"))
            .or_else(|| lacking(&lost, Code::PlaceLost, "which was declared lost"))?;
        Some(ListLine::Gap { error, unreachable: [silent, lost].concat() })
    }

    /// Lists the batches that match this pattern, and no earlier one.
    async fn list_pattern(&self, index: usize) -> Result<(), Problem> {
        let pattern = &self.patterns[index];
        let batches = match pattern.split_once(WILDCARDS) {
            Some((prefix, _)) => BatchChoice::WithPrefix(prefix.into()),
            None => BatchChoice::Named(pattern.into()),
        };
        let mut unasked = self.call.homes_of_all(batches).or_every_place();
        while let Some(homes) = unasked.not_asked().await? {
            let future_bytes = size_of_val(&self.list_home(PlaceId::default(), index));
            let _room = self.call.reserve_readers(homes.len(), future_bytes).await?;
            let listed = join_all(homes.iter().map(|home| self.list_home(*home, index))).await;
            for (home, listed) in homes.into_iter().zip(listed) {
                self.note_gap(home, listed)?;
            }
        }
        Ok(())
    }

    async fn list_home(&self, home: PlaceId, index: usize) -> Result<(), Problem> {
        let pattern = &self.patterns[index];
        let prefix = Name::from(pattern.split(WILDCARDS).next().unwrap_or_default());
        let mut after = (!self.gaps.lock().silent.contains(&home)).then(Name::default);
        while let Some(from) = after.take() {
            let era = self.era_of(home);
            let query = InspectQuery::Batches { prefix: prefix.clone(), after: from.clone() };
            let View::Batches { mut batches, has_more } = self.ask(home, query).await? else {
                return Err(unexpected());
            };
            if self.era_of(home) != era {
                after = Some(from);
                continue;
            }
            // A name without wildcards can only be the first of those that begin with it.
            after =
                batches.last().filter(|_| has_more && prefix != *pattern).map(|it| it.0.clone());
            self.keep_matching(index, &mut batches);
            for (batch, tally) in &batches {
                match self.list_shelf(Shelf { home, batch, era }, tally).await {
                    Err(problem) if problem.code == Code::Forgotten => {}
                    listed => listed?,
                }
            }
        }
        Ok(())
    }

    fn era_of(&self, home: PlaceId) -> Era {
        match self.call.directory().standing(home) {
            Standing::Lost { era, .. } => era,
            _ => Era::default(),
        }
    }

    fn keep_matching(&self, index: usize, batches: &mut Vec<(Name, Tally)>) {
        batches.retain(|(name, _)| !waypoint_place::schedules::is_plan(name));
        for (at, pattern) in self.patterns[..=index].iter().enumerate() {
            if !batches.is_empty() {
                let pattern = WildMatch::new(pattern);
                batches.retain(|(name, _)| pattern.matches(name) == (at == index));
            }
        }
    }

    async fn list_shelf(&self, shelf: Shelf<'_>, tally: &Tally) -> Result<(), Problem> {
        self.gaps.lock().lost.extend(tally.is_lost.then_some(shelf.home));
        let has = |status, count: u64| count > 0 && self.filter.admits(status);
        let among_records = has(Progression::Running, tally.running.saturating_sub(tally.held))
            || has(Progression::Held, tally.held);
        let among_shown =
            has(Progression::Done, tally.done) || has(Progression::Failed, tally.failed);
        if !among_records && !among_shown {
            return Ok(());
        }
        if let Some(id) = &self.id {
            return self.list_page(shelf, Scope::Id(id.clone()), |_| true).await.map(drop);
        }
        // How many outcomes there were when the records from each id on were read.
        let mut counts = BTreeMap::from([(Name::default(), tally.done + tally.failed)]);
        let mut positions = 0..tally.done + tally.failed;
        let mut next = among_records.then(|| Scope::Records(Name::default()));
        while let Some(Scope::Records(first)) = next {
            let page = self.list_page(shelf, Scope::Records(first.clone()), |_| true).await?;
            counts.insert(first, page.outcomes);
            (positions.end, next) = (page.outcomes, page.rest);
        }
        if !self.filter.admits(Progression::Done) && !self.filter.admits(Progression::Failed) {
            // An outcome that is not shown yet counts as running.
            positions.start = tally.done + tally.failed;
        }
        let starts = positions.clone().step_by(RUN_LENGTH as usize);
        let runs =
            stream::iter(starts).map(|start| Ok(start..positions.end.min(start + RUN_LENGTH)));
        runs.try_for_each_concurrent(PAGES_OF_A_HOME_AT_ONCE, |run| {
            self.list_run(shelf, run, &counts)
        })
        .await
    }

    async fn list_run(
        &self,
        shelf: Shelf<'_>,
        run: Range<u64>,
        counts: &BTreeMap<Name, u64>,
    ) -> Result<(), Problem> {
        let was_no_record = |it: &Match| {
            it.position < counts.range(..=it.id.clone()).next_back().map(|(_, count)| *count)
        };
        let mut next = Some(Scope::Outcomes(run));
        while let Some(scope) = next {
            next = self.list_page(shelf, scope, was_no_record).await?.rest;
        }
        Ok(())
    }

    /// Sends the page's launches to the client, and returns the rest of it.
    async fn list_page(
        &self,
        shelf: Shelf<'_>,
        scope: Scope,
        is_new: impl Fn(&Match) -> bool,
    ) -> Result<Matches, Problem> {
        let _permit = self.pages.acquire().await;
        let mut room = self.call.reserve(PAGE_BYTES).await;
        let search = Search { batch: shelf.batch.clone(), filter: self.filter.clone(), scope };
        let View::Matches(mut page) =
            self.ask(shelf.home, InspectQuery::Search(Box::new(search))).await?
        else {
            return Err(unexpected());
        };
        if page.era != shelf.era {
            return Err(Problem::new(Code::PlaceLost, "the home was lost during the search"));
        }
        self.gaps.lock().lost.extend(page.lacks_some.then_some(shelf.home));
        let mut launches = std::mem::take(&mut page.launches);
        launches.retain(is_new);
        if !launches.is_empty()
            && let Ok(slot) = self.sender.reserve().await
        {
            launches.truncate((*self.wanted.borrow()).try_into().unwrap_or(usize::MAX));
            let (count, mut bytes) = (launches.len() as u64, Vec::new());
            for launch in launches {
                bytes.extend(line(&self.call.publish_match(shelf.home, shelf.batch, launch)));
            }
            room.shrink_to(bytes.len());
            self.begun.lock().insert(shelf.batch.clone(), shelf.home);
            slot.send(room.cover(bytes));
            self.wanted.send_modify(|wanted| *wanted -= count);
        }
        Ok(*page)
    }

    async fn ask(&self, home: PlaceId, query: InspectQuery) -> Result<View, Problem> {
        match self.call.ask(home, Command::Inspect(Box::new(query))).await? {
            Reply::View(view) => Ok(*view),
            _ => Err(unexpected()),
        }
    }
}

impl Call {
    pub(super) fn publish_match(&self, home: PlaceId, batch: &str, launch: Match) -> ListedLaunch {
        ListedLaunch {
            batch: self.own_name(batch),
            id: launch.id.to_string(),
            status: launch.status,
            labels: launch.labels.to_map(),
            place: self.directory().name(home).to_owned(),
            started_at: launch.started_at.map(Timestamp::seconds_since_1970),
            ended_at: launch.ended_at.map(Timestamp::seconds_since_1970),
        }
    }
}
