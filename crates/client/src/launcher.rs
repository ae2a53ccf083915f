//! Reporting as a launcher, so that readers know whether a batch is whole, and asking after other
//! launchers. `waypoint_place::launchers` describes the protocol.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::stream::{self, BoxStream, Stream, StreamExt};
use hyper::Method;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::api::{
    Attempt, Close, ClosedLaunchers, Launch, LauncherReport, LauncherSource, LauncherStanding,
    LauncherTag, Launchers, Limits, OnFailure, Problem, ReportedState, Settle, Settlement, Tracing,
    UnfinishedLauncher, check_name,
};
use crate::attempt::{FIRST_ROUND, having_read, next_round, replaced_by};
use crate::fingerprint::Fingerprints;
use crate::request::Request;
use crate::route::Route;
use crate::{Acknowledged, Client, Program, Result};

const BEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A request that has not succeeded after this interval is sent to another node as well. Reports use
/// a shorter one, because a reader that has just started may miss a launcher that reports late.
const REPORT_HEDGE_INTERVAL: Duration = Duration::from_millis(50);
const LIST_HEDGE_INTERVAL: Duration = Duration::from_millis(200);
/// How long the first report waits for the first launch, which may give the launcher its name. No
/// repeat can replace a launcher that dies without one.
const NAME_TIMEOUT: Duration = Duration::from_millis(20);
/// A launcher that cannot report its failure in this time is left to fall silent.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a repeat waits for every place to say how far its namesakes had got. After that it replaces none.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(5);

/// Sends one input to a batch. Readers that wait for the batch succeed only once it has finished, or a
/// later launcher of its name has, or it has been closed.
pub struct Launcher {
    reporter: Arc<LauncherReporter>,
    /// It comes once the cluster has the launcher's name.
    input: Option<oneshot::Receiver<BoxStream<'static, Launch>>>,
    beating: JoinSet<()>,
}

/// That of a finished launcher with the unfinished ones of its name.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Comparison {
    /// Or none was needed.
    Made,
    /// A place was silent, so the launcher has replaced none of them.
    Unanswered,
}

pub(crate) struct LauncherReporter {
    launchers: BatchLaunchers,
    id: String,
    name: OnceLock<String>,
    is_named_by_caller: bool,
    attempt: AtomicU32,
    read: Mutex<Fingerprints>,
    beats: AtomicU64,
    /// The attempts that this launcher replaces if it finishes.
    namesakes: OnceLock<Vec<Attempt>>,
    takes_fingerprints: AtomicBool,
    is_closed: watch::Sender<bool>,
    /// How many of its requests may have launched something.
    pub effective_requests: AtomicU64,
}

#[derive(Clone)]
pub(crate) struct BatchLaunchers {
    pub client: Client,
    pub batch: String,
}

impl Client {
    /// Tells readers of the batch that this input is on its way. It returns at once, and reports in the
    /// background. Without a `name`, the launcher is named after its first launch.
    pub fn begin_launcher(
        &self,
        batch: &str,
        name: Option<&str>,
        input: impl Stream<Item = Launch> + Send + 'static,
    ) -> Result<Launcher> {
        check_name("a batch's name", batch)?;
        let reporter = Arc::new(LauncherReporter {
            launchers: BatchLaunchers { client: self.clone(), batch: batch.to_owned() },
            id: format!("{:016x}", fastrand::u64(..)),
            name: name.map(|name| name.to_owned().into()).unwrap_or_default(),
            attempt: AtomicU32::new(FIRST_ROUND),
            read: Mutex::default(),
            takes_fingerprints: AtomicBool::new(false),
            is_named_by_caller: name.is_some(),
            beats: AtomicU64::new(1),
            namesakes: OnceLock::new(),
            is_closed: watch::Sender::new(false),
            effective_requests: AtomicU64::new(0),
        });
        reporter.tag().check()?;
        let (mut beating, (named, named_input)) = (JoinSet::new(), oneshot::channel());
        beating.spawn(reporter.clone().run(input.boxed(), named));
        Ok(Launcher { reporter, input: Some(named_input), beating })
    }

    /// Gives up the batch's unfinished launchers, and returns them. They can add no launch afterwards.
    pub async fn close(&self, batch: &str) -> Result<Vec<UnfinishedLauncher>> {
        check_name("a batch's name", batch)?;
        // A try that arrives late must not close a launcher that has begun since.
        let all = BatchLaunchers { client: self.clone(), batch: batch.to_owned() };
        let unfinished = all.settle(Settle { silent: Vec::new() }).await?.launchers.unfinished;
        let launchers = Some(unfinished.into_iter().map(|it| it.id).collect());
        let request = all.request(Method::POST, "close").with(&Close { launchers });
        Ok(self.call::<ClosedLaunchers>(&mut Route::anywhere(), &request).await?.closed)
    }
}

impl Launcher {
    /// Sends the input, like [`Client::launch`]. It fails if the launcher is closed meanwhile.
    /// `on_conflict` gets the position of each launch that differs from the first with its id.
    pub fn launch(
        &mut self,
        program: &Program,
        limits: Limits,
        on_failure: OnFailure,
        on_conflict: impl Fn(u64, &Problem) + Send + Sync + 'static,
    ) -> BoxStream<'static, Result<Acknowledged>> {
        let input = stream::iter(self.input.take()).filter_map(async |it| it.await.ok()).flatten();
        let (BatchLaunchers { client, batch }, reporter) =
            (&self.reporter.launchers, self.reporter.clone());
        client.launch_as(
            Some((reporter, Box::new(on_conflict))),
            program,
            batch,
            crate::launch::Terms { limits, trace: Tracing::Off, on_failure },
            input,
        )
    }

    /// Says that every launch of the input has had its last verdict.
    pub async fn finish(mut self) -> Result<Comparison> {
        let replaces = self.reporter.replaces().await;
        let comparison = if replaces.is_some() { Comparison::Made } else { Comparison::Unanswered };
        self.beating.shutdown().await;
        self.reporter
            .report_replacing(ReportedState::Finished, replaces.unwrap_or_default())
            .await?;
        Ok(comparison)
    }

    /// Says that the rest of the input will not come, so that readers need not wait to find that out.
    pub async fn fail(mut self) {
        if let Some(input) = self.input.take() {
            let _ = timeout(NAME_TIMEOUT, input).await;
        }
        self.beating.shutdown().await;
        let reporting = async {
            let standing = self.reporter.report(ReportedState::Failed).await?;
            let has_launched = self.reporter.effective_requests.load(Ordering::SeqCst) > 0;
            // A mistake such as a syntax error creates no batch.
            if standing.is_alone && !has_launched && !self.reporter.is_named_by_caller {
                self.reporter.report(ReportedState::Withdrawn).await?;
            }
            Result::Ok(())
        };
        let _ = timeout(FAILURE_TIMEOUT, reporting).await;
    }
}

impl LauncherReporter {
    pub fn tag(&self) -> LauncherTag {
        let read = self.read.lock();
        let name = self.name.get().cloned();
        let has_fingerprint = name.is_some() && self.takes_fingerprints.load(Ordering::SeqCst);
        LauncherTag {
            id: self.id.clone(),
            name,
            attempt: having_read(self.attempt.load(Ordering::SeqCst), read.count()),
            fingerprint: has_fingerprint.then(|| read.latest()),
        }
    }

    pub fn note_read(&self, id: &str) {
        self.read.lock().add(id, self.must_compare());
    }

    /// A name that the caller gave is trusted. One from the first id says nothing about the rest of the input.
    fn must_compare(&self) -> bool {
        !self.is_named_by_caller && self.namesakes.get().is_none_or(|it| !it.is_empty())
    }

    pub async fn until_closed(&self) {
        let _ = self.is_closed.subscribe().wait_for(|is_closed| *is_closed).await;
    }

    /// Errors are ignored here, because the launches or the last report will meet them too.
    async fn run(
        self: Arc<Self>,
        input: BoxStream<'static, Launch>,
        named: oneshot::Sender<BoxStream<'static, Launch>>,
    ) {
        let naming = async {
            let (mut input, mut first) = (input.fuse(), None);
            if self.name.get().is_none() {
                first = input.next().await;
            }
            if let Some(first) = first.as_ref().filter(|first| first.check().is_ok()) {
                self.name.get_or_init(|| first.id.clone());
            }
            let _ = self.report(ReportedState::Sending).await;
            let _ = named.send(stream::iter(first).chain(input).boxed());
        };
        let beating = async {
            sleep(NAME_TIMEOUT).await;
            loop {
                if self.report(ReportedState::Sending).await.is_ok() {
                    // A roll call can take longer than readers wait for a beat.
                    self.launchers.client.nodes.rest_for(BEAT_INTERVAL);
                }
                sleep(BEAT_INTERVAL).await;
            }
        };
        tokio::join!(naming, beating);
    }

    /// Returns `None` if the comparison with its namesakes has no answer.
    async fn replaces(&self) -> Option<Vec<Attempt>> {
        let namesakes = self.namesakes.get().cloned().unwrap_or_default();
        let replace =
            |it: Attempt, launches| Attempt { attempt: replaced_by(it.attempt, launches), ..it };
        if namesakes.is_empty() || self.is_named_by_caller {
            return Some(namesakes.into_iter().map(|it| replace(it, u64::MAX)).collect());
        }
        // A launcher that was killed has sent launches since its last report, of which only other places know.
        // The time is meant for a silent place, so nodes that are cut off must not use it up.
        let request =
            || self.launchers.request(Method::POST, "settle").with(&Settle { silent: Vec::new() });
        let settling = self.launchers.client.hedge::<Settlement>(LIST_HEDGE_INTERVAL, request);
        let unfinished =
            timeout(COMPARISON_TIMEOUT, settling).await.ok()?.ok()?.launchers.unfinished;
        let theirs = BTreeMap::from_iter(unfinished.into_iter().map(|it| (it.id, it.fingerprint)));
        let read = self.read.lock();
        // A namesake is replaced only as far as it was compared, so a later launch of its own undoes that.
        let compare = |it: Attempt| {
            let compared = match theirs.get(&it.id)? {
                Some(fingerprint) => read.length_of_prefix(fingerprint)?,
                // Its name is all that there is to compare.
                None => 1,
            };
            Some(replace(it, compared))
        };
        Some(namesakes.into_iter().filter_map(compare).collect())
    }

    async fn report(&self, state: ReportedState) -> Result<LauncherStanding> {
        self.report_replacing(state, Vec::new()).await
    }

    async fn report_replacing(
        &self,
        state: ReportedState,
        replaces: Vec<Attempt>,
    ) -> Result<LauncherStanding> {
        loop {
            let launcher @ LauncherTag { attempt, .. } = self.tag();
            // Each try has a new beat, so that readers see progress even if no answer gets back.
            let request = || {
                self.launchers.request(Method::POST, "launchers").with(&LauncherReport {
                    launcher: launcher.clone(),
                    beat: self.beats.fetch_add(1, Ordering::SeqCst),
                    state,
                    replaces: replaces.clone(),
                })
            };
            let standing: LauncherStanding =
                self.launchers.client.hedge(REPORT_HEDGE_INTERVAL, request).await?;
            if standing.is_closed {
                self.is_closed.send_replace(true);
                return Err(Problem::launcher_closed().into());
            }
            self.takes_fingerprints.fetch_or(standing.fingerprints.is_some(), Ordering::SeqCst);
            if launcher.name.is_some() {
                self.namesakes.get_or_init(|| standing.namesakes.clone());
            }
            if !standing.is_replaced || attempt == u32::MAX {
                return Ok(standing);
            }
            self.attempt.fetch_max(next_round(attempt), Ordering::SeqCst);
        }
    }
}

impl BatchLaunchers {
    fn request(&self, method: Method, last_segment: &str) -> Request {
        Request::new(method, &["batches", &self.batch, last_segment])
    }
}

impl LauncherSource for BatchLaunchers {
    type Error = crate::Error;

    async fn list(&self) -> Result<Launchers> {
        self.client.hedge(LIST_HEDGE_INTERVAL, || self.request(Method::GET, "launchers")).await
    }

    async fn settle(&self, settle: Settle) -> Result<Settlement> {
        let request = self.request(Method::POST, "settle").with(&settle);
        self.client.call(&mut Route::anywhere(), &request).await
    }
}
