//! Launches the agents: as fast as they end, or on a schedule.
//!
//! A launch is made only when the client asks for the next one. If the client is held up, a
//! scheduled launch is late, and its wait still counts from the moment at which it was due.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::{Stream, StreamExt, stream};
use tokio::sync::Semaphore;
use waypoint_client::api::{Json, Launch, Limits};
use waypoint_client::{Client, Program};

use crate::timing::Timing;
use crate::workload::{Workload, launch_id};
use crate::{Error, lock};

#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// Launch another whenever fewer than this many are under way.
    InFlight(u32),
    /// Launch enough for this many hops a second, however the cluster is doing.
    Rate(u64),
}

/// Holds each launch back until the pace allows it.
#[derive(Clone)]
pub(crate) enum Window {
    InFlight(Arc<Semaphore>),
    Rate(u64),
}

#[derive(Clone)]
pub(crate) struct Launcher {
    workload: Arc<Workload>,
    window: Window,
    timing: Arc<Timing>,
    /// No launch is begun later than this after the first.
    time_limit: Option<Duration>,
    /// How many hops the agents launched so far will make.
    hops: Arc<AtomicU64>,
    /// When each unacknowledged launch was due, by its id. The client bounds how many there are.
    due: Arc<Mutex<HashMap<String, Instant>>>,
}

impl Window {
    pub fn new(pace: Pace) -> Window {
        match pace {
            Pace::InFlight(agents) => Window::InFlight(Arc::new(Semaphore::new(agents as usize))),
            Pace::Rate(rate) => Window::Rate(rate),
        }
    }

    pub fn note_ended(&self, agents: usize) {
        if let Window::InFlight(room) = self {
            room.add_permits(agents);
        }
    }

    /// Waits for the next launch to be due, and says when that was.
    async fn admit(&self, start: Instant, hops_launched: u64) -> Instant {
        match self {
            Window::InFlight(room) => {
                room.acquire().await.expect("it is never closed").forget();
                Instant::now()
            }
            Window::Rate(rate) => {
                let due = start + Duration::from_secs_f64(hops_launched as f64 / *rate as f64);
                // Even a timer that has run out would cost a tick, and so limit the rate.
                if due > Instant::now() {
                    tokio::time::sleep_until(due.into()).await;
                }
                due
            }
        }
    }
}

impl Launcher {
    pub fn new(
        workload: Arc<Workload>,
        window: Window,
        timing: Arc<Timing>,
        time_limit: Option<Duration>,
    ) -> Launcher {
        Launcher { workload, window, timing, time_limit, hops: Arc::default(), due: Arc::default() }
    }

    pub fn is_done(&self) -> bool {
        self.timing.launched() == self.workload.agents
            || self.time_limit.is_some_and(|limit| self.timing.started().elapsed() > limit)
    }

    /// Launches the next agents, so many at most, and returns when all have been acknowledged.
    pub async fn run(
        &self,
        client: &Client,
        program: &Program,
        batch: &str,
        count: u64,
    ) -> Result<(), Error> {
        let launches = self.clone().launches().take(count as usize);
        let mut acknowledgements = client.launch(program, batch, Limits::default(), launches);
        while let Some(acknowledged) = acknowledgements.next().await {
            if let Some(due) = lock(&self.due).remove(&acknowledged?.id) {
                self.timing.note_acknowledgement(due.elapsed());
            }
        }
        Ok(())
    }

    fn launches(self) -> impl Stream<Item = Launch> {
        stream::unfold(self, |launcher| async move {
            if launcher.is_done() {
                return None;
            }
            let hops_launched = launcher.hops.load(Ordering::Relaxed);
            let due = launcher.window.admit(launcher.timing.started(), hops_launched).await;
            let (launch, hops) = launcher.describe(launcher.timing.launched());
            launcher.timing.note_launch();
            launcher.hops.fetch_add(hops, Ordering::Relaxed);
            lock(&launcher.due).insert(launch.id.clone(), due);
            Some((launch, launcher))
        })
    }

    /// The launch, and how many hops it will make.
    fn describe(&self, agent: u64) -> (Launch, u64) {
        let plan = self.workload.plan(agent);
        let launch = Launch {
            id: launch_id(agent),
            place: self.workload.depots()[plan.start].clone(),
            args: Json::parse(&self.workload.arguments(&plan)).expect("the arguments are JSON"),
        };
        (launch, plan.route.len() as u64)
    }
}
