//! The retry policy: which node to try next, how long to pause first, and how to tell the user what
//! a call is waiting for.

use std::time::Duration;

use hyper::Method;
use parking_lot::Mutex;
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::time::{Instant, sleep};
use waypoint_map::NodeId;
use waypoint_place::PlaceId;

use crate::api::{Code, Problem};
use crate::request::{Request, Response, RetryReason};
use crate::{Client, Result};

const FIRST_PAUSE: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// How long a node may wait for a place. It doubles with each timeout, or a cluster that is merely
/// slow would never get to answer.
const FIRST_TIMEOUT: Duration = Duration::from_secs(2);
const TIMEOUT_DOUBLINGS_MAX: u32 = 3;
/// The slowest that a place is expected to make a request's bytes durable.
const BYTES_PER_SECOND_MIN: f64 = 4e6;
/// A node that could not reach the place gets another chance after this.
const DETOUR_TIME: Duration = Duration::from_secs(30);
pub(crate) const REPORT_AFTER: Duration = Duration::from_secs(1);
/// A busy place is how a cluster paces a stream. So while the stream moves, only a long wait is news.
const REPORT_AFTER_IF_PACED: Duration = Duration::from_secs(60);
const REPORT_INTERVAL: Duration = Duration::from_secs(3);

/// The state of the attempts to reach one place, or the cluster as a whole if `place` is `None`.
pub struct Route {
    place: Option<PlaceId>,
    /// How many nodes have been skipped because they could not reach the place, and when the last
    /// was.
    detour: Option<(usize, Instant)>,
    /// The nodes that have answered `unavailable` since the last success, with the latest last.
    unavailable: Vec<NodeId>,
    /// The number of failed attempts since the last success.
    failed_attempts: u32,
    timeouts: u32,
    held_up_since: Option<Instant>,
    is_stream_moving: bool,
    doublings_max: u32,
    is_for_a_change: bool,
    /// A node that has left a try of the change unanswered.
    unanswered_at: Option<NodeId>,
}

pub type Hook = Box<dyn Fn(&str) + Send + Sync>;

pub struct Reporter {
    hook: Hook,
    reported_at: Mutex<Option<Instant>>,
}

impl Route {
    pub fn to(place: PlaceId) -> Route {
        Route { place: Some(place), ..Route::anywhere() }
    }

    pub fn anywhere() -> Route {
        Route {
            place: None,
            detour: None,
            unavailable: Vec::new(),
            failed_attempts: 0,
            timeouts: 0,
            held_up_since: None,
            is_stream_moving: false,
            doublings_max: TIMEOUT_DOUBLINGS_MAX,
            is_for_a_change: false,
            unanswered_at: None,
        }
    }

    /// For a change whose refusal the cluster does not record. A try that was left unanswered may take effect after
    /// another has been refused, so such a refusal is reported as `Unavailable`.
    pub fn for_a_change(self) -> Route {
        Route { is_for_a_change: true, ..self }
    }

    /// For a request whose answer may be hundreds of megabytes.
    pub fn for_a_large_answer(self) -> Route {
        Route { doublings_max: 2 * TIMEOUT_DOUBLINGS_MAX, ..self }
    }

    /// For a request on which a node may have to work for many seconds before it answers.
    pub fn for_a_slow_answer(self) -> Route {
        Route { timeouts: 2 * TIMEOUT_DOUBLINGS_MAX, ..self.for_a_large_answer() }
    }

    /// For a request that leaves out the places which do not answer in time, and is not tried again for that.
    pub fn for_a_search(self) -> Route {
        Route { timeouts: 2, ..self }
    }

    /// Chooses the node for the next attempt. The place's replicas come first, because one of them
    /// leads it. After each round of them comes a random node, which may reach replicas that this
    /// client cannot.
    pub fn pick(&self, client: &Client) -> NodeId {
        let nodes = &client.nodes;
        let map_cache = nodes.map_cache();
        let living = self.place.map(|place| map_cache.directory.resolve(place));
        let replicas = living.map_or(&[][..], |place| map_cache.map.replicas(place));
        let own = replicas.iter().copied().skip(self.passed_over() % (replicas.len() + 1));
        let alive = own.chain(self.in_turn(nodes.shuffled())).find(|it| nodes.seems_alive(*it));
        alive.or_else(|| nodes.shuffled().next()).expect("a cluster has a node")
    }

    /// A node that is cut off from its peers answers probes, and each try there costs a longer timeout. So it comes
    /// after all those that have not been tried since.
    fn in_turn(&self, nodes: impl Iterator<Item = NodeId>) -> impl Iterator<Item = NodeId> {
        nodes.filter(|it| !self.unavailable.contains(it)).chain(self.unavailable.iter().copied())
    }

    fn note_unavailable(&mut self, node: NodeId) {
        self.detour = Some((self.passed_over() + 1, Instant::now()));
        self.timeouts = self.timeouts.saturating_add(1);
        self.unavailable.retain(|it| *it != node);
        self.unavailable.push(node);
    }

    pub fn timeout(&self) -> Duration {
        FIRST_TIMEOUT * (1 << self.timeouts.min(self.doublings_max))
    }

    pub fn succeed(&mut self) {
        (self.failed_attempts, self.timeouts, self.held_up_since) = (0, 0, None);
        self.unanswered_at = None;
        self.unavailable.clear();
    }

    /// Says whether other requests of the same stream have just succeeded.
    pub fn set_stream_moving(&mut self, is_moving: bool) {
        self.is_stream_moving = is_moving;
    }

    /// Records a failed attempt. Returns how long to pause before the next, or the error if it is
    /// permanent.
    pub fn handle_failure(
        &mut self,
        client: &Client,
        node: NodeId,
        retry_reason: RetryReason,
    ) -> Result<Duration> {
        let (is_transient, code) = (retry_reason.is_transient(), retry_reason.code());
        let reason = match retry_reason {
            RetryReason::Refused(problem) if !is_transient => {
                return Err(self.qualify(problem).into());
            }
            RetryReason::Refused(problem) => {
                if problem.code == Code::Unavailable {
                    self.note_unavailable(node);
                }
                problem.message
            }
            RetryReason::Silent(reason) => {
                client.nodes.suspect(node);
                format!("cannot reach {node}: {reason}")
            }
        };
        self.report(client, code, &reason);
        let pause = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(self.failed_attempts));
        self.failed_attempts = self.failed_attempts.saturating_add(1);
        Ok(pause.min(PAUSE_MAX))
    }

    pub fn note_unanswered(&mut self, node: NodeId) {
        self.unanswered_at = self.is_for_a_change.then_some(node);
    }

    /// The error to report for a refusal. See [`Route::for_a_change`].
    pub fn qualify(&self, refusal: Problem) -> Problem {
        use Code::{Forbidden, Forgotten, LaunchEnded, PlaceLost, PlaceRetired, TooLarge};
        let is_for_good = matches!(
            refusal.code,
            Forbidden | Forgotten | LaunchEnded | PlaceLost | PlaceRetired | TooLarge
        );
        let Some(node) = self.unanswered_at.filter(|_| !is_for_good) else { return refusal };
        Problem {
            code: Code::Unavailable,
            message: format!(
                "{}, but {node} did not answer an earlier try, which may yet take effect",
                refusal.message
            ),
            remedy: "do not count on this refusal".to_owned(),
        }
    }

    fn passed_over(&self) -> usize {
        self.detour.filter(|(_, at)| at.elapsed() < DETOUR_TIME).map_or(0, |(count, _)| count)
    }

    fn is_worth_reporting(&self, code: Option<Code>, held_up_for: Duration) -> bool {
        if self.is_stream_moving && code == Some(Code::Busy) {
            return held_up_for >= REPORT_AFTER_IF_PACED;
        }
        self.timeouts > 0 || held_up_for >= REPORT_AFTER
    }

    fn report(&mut self, client: &Client, code: Option<Code>, reason: &str) {
        let held_up_for = self.held_up_since.get_or_insert_with(Instant::now).elapsed();
        if self.is_worth_reporting(code, held_up_for) {
            let directory = client.directory();
            let whom = self.place.map_or("the cluster", |place| directory.name(place));
            client.report_waiting(&format!("{whom} ({reason})"));
        }
    }
}

impl Reporter {
    pub fn new(hook: Hook) -> Reporter {
        Reporter { hook, reported_at: Mutex::new(None) }
    }

    /// Limits the rate of reports, because hundreds of homes can be delayed at once. A forced report is
    /// made in any case, and counts towards the limit.
    fn report(&self, what: &str, is_forced: bool) {
        let mut reported_at = self.reported_at.lock();
        if is_forced || reported_at.is_none_or(|at| at.elapsed() >= REPORT_INTERVAL) {
            *reported_at = Some(Instant::now());
            drop(reported_at);
            (self.hook)(&format!("waiting for {what}"));
        }
    }
}

/// The extra timeout that a request needs because of its size.
pub fn time_to_store(request: &Request) -> Duration {
    Duration::from_secs_f64(request.body.len() as f64 / BYTES_PER_SECOND_MIN)
}

impl Client {
    pub(crate) fn report_waiting(&self, what: &str) {
        self.reporter.iter().for_each(|reporter| reporter.report(what, false));
    }

    pub(crate) fn waiting_hook(&self) -> waypoint_config::WaitingHook {
        let reporter = self.reporter.clone();
        std::sync::Arc::new(move |line| reporter.iter().for_each(|it| (it.hook)(line)))
    }

    /// For a report that the user must act on. Regular reports of retries could otherwise hide it, by
    /// using up the rate limit.
    pub(crate) fn force_report(&self, what: &str) {
        self.reporter.iter().for_each(|reporter| reporter.report(what, true));
    }

    /// Retries until it has an answer, or an error that no retry would fix.
    pub(crate) async fn call<T: DeserializeOwned>(
        &self,
        route: &mut Route,
        request: &Request,
    ) -> Result<T> {
        self.call_and_read(route, request, Response::whole).await
    }

    /// Like `call`, but `read` reads the response, and may find that another try is needed.
    pub(crate) async fn call_and_read<T, F>(
        &self,
        route: &mut Route,
        request: &Request,
        read: impl Fn(Response) -> F,
    ) -> Result<T>
    where
        F: Future<Output = std::result::Result<T, RetryReason>>,
    {
        loop {
            let node = route.pick(self);
            let timeout = route.timeout() + time_to_store(request);
            let trying = async {
                if route.is_for_a_change {
                    self.check_answers(node, timeout).await?;
                }
                let tried = async { read(self.nodes.send(node, request, timeout).await?).await };
                tried.await.inspect_err(|reason| {
                    if matches!(reason, RetryReason::Silent(_)) {
                        route.note_unanswered(node);
                    }
                })
            };
            let retry_reason = match trying.await {
                Ok(answer) => {
                    route.succeed();
                    return Ok(answer);
                }
                Err(retry_reason) => retry_reason,
            };
            sleep(route.handle_failure(self, node, retry_reason)?).await;
        }
    }

    /// A node that is silent already gets no try, and so leaves none in doubt.
    async fn check_answers(
        &self,
        node: NodeId,
        timeout: Duration,
    ) -> std::result::Result<(), RetryReason> {
        let probe = Request::new(Method::GET, &["health"]);
        match self.nodes.send(node, &probe, timeout).await {
            Err(RetryReason::Refused(_)) => Ok(()),
            response => response?.whole::<IgnoredAny>().await.map(drop),
        }
    }

    /// Like `call`, but discards the answer.
    pub(crate) async fn tell(&self, mut route: Route, request: Request) -> Result<()> {
        self.call::<serde::de::IgnoredAny>(&mut route, &request).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_place_is_no_news_while_its_stream_moves() {
        let mut route = Route::to(PlaceId(0));
        assert!(route.is_worth_reporting(Some(Code::Busy), REPORT_AFTER));
        route.set_stream_moving(true);
        assert!(!route.is_worth_reporting(Some(Code::Busy), 20 * REPORT_AFTER));
        assert!(route.is_worth_reporting(Some(Code::Busy), REPORT_AFTER_IF_PACED));
        assert!(route.is_worth_reporting(None, REPORT_AFTER));
    }

    #[test]
    fn a_node_that_was_unavailable_is_asked_again_only_after_every_other() {
        let mut route = Route::anywhere();
        let asked = [(); 7].map(|()| {
            let node = route.in_turn([2, 0, 1].into_iter().map(NodeId)).next().unwrap();
            route.note_unavailable(node);
            node.0
        });
        assert_eq!(asked, [2, 0, 1, 2, 0, 1, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_forced_report_passes_the_rate_limit_and_delays_the_next_regular_one() {
        let (sender, reports) = std::sync::mpsc::channel();
        let reporter = Reporter::new(Box::new(move |text| sender.send(text.to_owned()).unwrap()));
        for (what, is_forced) in
            [("a", false), ("b", true), ("c", false), ("d", false), ("e", false)]
        {
            reporter.report(what, is_forced);
            sleep(REPORT_INTERVAL * 2 / 3).await;
        }
        let made: Vec<String> = reports.try_iter().collect();
        assert_eq!(made, ["waiting for a", "waiting for b", "waiting for d"]);
    }
}
