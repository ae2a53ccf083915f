//! Carries out the node's exchanges with resources outside the cluster, and reports their results to the places.
//!
//! They have threads of their own, so that no resource can delay the node's heartbeats. Those start at the first exchange.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{self, Runtime};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use waypoint_node::{Request, Response};
use waypoint_outside::{Advance, Drivers};
use waypoint_place::outside::{AttemptResult, Kind, status_of};
use waypoint_place::{Backstop, Cue, Exchange, Name, Rehearsal, Rejection, Reply};

use crate::backstop::isolate;
use crate::driver::Workers;
use crate::handle::NodeHandle;
use crate::http::pauses::{Pauses, uptime};
use crate::process;

const THREADS_MAX: usize = 8;
const REPORT_PAUSE_MIN: Duration = Duration::from_millis(10);
const REPORT_PAUSE_MAX: Duration = Duration::from_millis(500);
/// How long a node that is told to stop waits for the requests that would otherwise be in doubt.
const DRAINING_TIME_MAX: Duration = Duration::from_secs(5);

pub struct Exchanges {
    threads: usize,
    runtime: OnceLock<&'static Runtime>,
    drivers: Drivers,
    advance: Advance,
    is_draining: AtomicBool,
    pauses: Arc<Mutex<Pauses>>,
    /// Each marked exchange holds a receiver until its place has the result.
    marked: watch::Sender<()>,
    counts: Mutex<BTreeMap<Name, Counts>>,
}

/// The attempts on the resources of one name.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub under_way: u64,
    pub succeeded: u64,
    pub failed: u64,
    /// For a service: its responses, from the class 2xx to 5xx.
    pub responses: Option<[u64; 4]>,
}

impl Exchanges {
    pub fn new(
        cores: usize,
        backstop: &'static dyn Backstop,
        workers: &Workers,
        waiting_bytes_max: usize,
    ) -> Exchanges {
        let (pool, turns) = workers.for_long_steps();
        Exchanges {
            threads: cores.min(THREADS_MAX),
            runtime: OnceLock::new(),
            drivers: Drivers::default(),
            advance: Advance::new(
                move |rehearsal| advance(backstop, rehearsal),
                move |tenant, task| pool.run_for(tenant, Default::default(), task),
                turns,
                waiting_bytes_max,
            ),
            is_draining: AtomicBool::new(false),
            pauses: Pauses::watch(),
            marked: watch::Sender::new(()),
            counts: Mutex::default(),
        }
    }

    pub fn counts(&self) -> BTreeMap<Name, Counts> {
        self.counts.lock().clone()
    }

    /// Lets no more requests leave, and waits a while for those that have.
    pub async fn drain(&self) {
        self.is_draining.store(true, Relaxed);
        let _ = timeout(DRAINING_TIME_MAX, self.marked.closed()).await;
    }

    pub fn start(self: &Arc<Self>, node: NodeHandle, exchange: Box<Exchange>) {
        let runtime = self.runtime.get_or_init(|| {
            let mut builder = runtime::Builder::new_multi_thread();
            match builder.worker_threads(self.threads).thread_name("outside").enable_all().build() {
                Ok(runtime) => Box::leak(Box::new(runtime)),
                Err(error) => process::halt(format_args!("cannot start a thread: {error}")),
            }
        });
        let (this, marked) = (self.clone(), exchange.is_marked.then(|| self.marked.subscribe()));
        let given_at = uptime();
        runtime.spawn(async move {
            let mut work = pin!(async {
                let result = tokio::select! {
                    biased;
                    result = this.attempt(&exchange, given_at) => result,
                    never = ask_for_mark(&node, &exchange) => never,
                };
                report(&node, &exchange, result).await
            });
            while marked.is_some() {
                let beat = async {
                    sleep(Exchange::REPORT_INTERVAL).await;
                    report(&node, &exchange, AttemptResult::UnderWay).await;
                };
                tokio::select! { () = &mut work => return, () = beat => {} }
            }
            work.await;
        });
    }

    async fn attempt(&self, exchange: &Exchange, given_at: Duration) -> AttemptResult {
        if self.is_draining.load(Relaxed) {
            return AttemptResult::Unreachable("its node is stopping".to_owned());
        }
        self.counts.lock().entry(exchange.resource.clone()).or_default().under_way += 1;
        let was_paused = || self.pauses.lock().may_have_held_up(given_at, uptime());
        let result = self.drivers.attempt(exchange, &self.advance, &was_paused).await;
        let mut counts = self.counts.lock();
        let counts = counts.entry(exchange.resource.clone()).or_default();
        counts.under_way -= 1;
        if exchange.binding.kind == Kind::Http {
            let responses = counts.responses.get_or_insert_default();
            if let AttemptResult::Answered(answer) = &result
                && let Some(status @ 200..600) = status_of(answer)
            {
                responses[usize::from(status / 100 - 2)] += 1;
            }
        }
        match result {
            AttemptResult::Unreachable(_)
            | AttemptResult::Unanswered(_)
            | AttemptResult::Aborted(_) => counts.failed += 1,
            AttemptResult::Reachable if exchange.expects_connection() => {}
            _ => counts.succeeded += 1,
        }
        result
    }
}

/// Code that hangs or crashes in isolation is rolled back. The agent's real step then does the same, and is blamed for it.
fn advance(backstop: &dyn Backstop, rehearsal: &mut Rehearsal) -> Cue {
    let Some((launch, mut unmetered)) = rehearsal.owners_work() else { return rehearsal.advance() };
    while unmetered < Duration::MAX && backstop.is_isolated(&launch) {
        if rehearsal.is_quick() {
            return Cue::TooLong;
        }
        match isolate(unmetered, || rehearsal.advance()) {
            Ok(None) => unmetered = Duration::MAX,
            Ok(Some(_)) => return Cue::RollBack,
            Err(_) => std::thread::sleep(REPORT_PAUSE_MAX),
        }
    }
    backstop.run(&launch, unmetered, || rehearsal.advance())
}

async fn ask_for_mark<Never>(node: &NodeHandle, exchange: &Exchange) -> Never {
    exchange.consent.wish_for_mark().await;
    report(node, exchange, AttemptResult::Ready).await;
    std::future::pending().await
}

async fn report(node: &NodeHandle, exchange: &Exchange, result: AttemptResult) {
    let (place, command, mut pause) = (exchange.place, exchange.report(result), REPORT_PAUSE_MIN);
    loop {
        match node.request(Request::Command { place, command: command.clone() }).await {
            Response::Reply(Reply::Done | Reply::Rejected(Rejection::Retired)) => return,
            _ => sleep(pause).await,
        }
        pause = (2 * pause).min(REPORT_PAUSE_MAX);
    }
}
