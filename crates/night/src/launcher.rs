//! Launches the agents: as fast as they end, or on a schedule.
//!
//! Each version of the agent has a short queue to a stream of its own, so neither waits for the
//! other's acknowledgements. If the client is held up, a scheduled launch is late, its wait still
//! counts from the moment at which it was due, and those behind it follow at once.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use waypoint_client::api::{Json, Launch, Limits};
use waypoint_client::{Client, Program};

use crate::Error;
use crate::programs::Programs;
use crate::timing::Timing;
use crate::workload::{FIRST_VERSION, Workload, launch_id, salted_launch_id};

/// Of launches that wait for the client to take them: a few seconds' worth, for an upload's sake.
const QUEUE_MAX: usize = 4096;
/// Far more than two places in a thousand need. Places that were added later may be nobody's home.
const SALTS_MAX: u32 = 10_000;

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
    /// The places that may be a launch's registrar, if not all may.
    registrars: Option<Arc<HashSet<String>>>,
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
                crate::schedule::wait_until(due).await;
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
        is_confined: bool,
    ) -> Launcher {
        let registrars = is_confined.then(|| Arc::new(workload.depots().iter().cloned().collect()));
        Launcher {
            workload,
            window,
            timing,
            time_limit,
            registrars,
            hops: Arc::default(),
            due: Arc::default(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.timing.launched() == self.workload.agents
            || self.time_limit.is_some_and(|limit| self.timing.started().elapsed() > limit)
    }

    /// How many are still to be launched, unless the clock will decide that.
    pub fn agents_left(&self) -> Option<u64> {
        self.time_limit.is_none().then(|| self.workload.agents - self.timing.launched())
    }

    pub fn time_left(&self) -> Option<Duration> {
        Some(self.time_limit?.saturating_sub(self.timing.started().elapsed()))
    }

    /// Launches the next agents, so many at most, and returns when all have been acknowledged.
    pub async fn run(
        &self,
        client: &Client,
        programs: &Programs,
        batch: &str,
        count: u64,
    ) -> Result<(), Error> {
        // Its input comes in two streams, so the launcher only says whether they have ended.
        let launcher = client.begin_launcher(batch, Some("night"), stream::empty())?;
        let (to_first, first) = mpsc::channel(QUEUE_MAX);
        let (to_released, mut released) = mpsc::channel(QUEUE_MAX);
        let feeding = async move {
            for _ in (0..count).take_while(|_| !self.is_done()) {
                let (launch, version) = self.next_launch(client, batch).await;
                let queue = if version == FIRST_VERSION { &to_first } else { &to_released };
                // If the stream has failed, it says why.
                let _ = queue.send(launch).await;
            }
            Ok(())
        };
        let releasing = async {
            let Some(earliest) = released.recv().await else { return Ok(()) };
            self.timing.note_release();
            let program = programs.release(client).await?;
            self.send(client, program, batch, Some(earliest), released).await
        };
        let launching = self.send(client, &programs.first, batch, None, first);
        tokio::try_join!(feeding, launching, releasing)?;
        Ok(launcher.finish().await.map(drop)?)
    }

    async fn send(
        &self,
        client: &Client,
        program: &Program,
        batch: &str,
        earliest: Option<Launch>,
        mut rest: mpsc::Receiver<Launch>,
    ) -> Result<(), Error> {
        let launches = stream::iter(earliest).chain(stream::poll_fn(move |cx| rest.poll_recv(cx)));
        let mut acknowledgements = client.launch(program, batch, Limits::default(), launches);
        while let Some(acknowledged) = acknowledgements.next().await {
            if let Some(due) = self.due.lock().remove(&acknowledged?.id) {
                self.timing.note_acknowledgement(due.elapsed());
            }
        }
        Ok(())
    }

    /// Waits until it is due, and gives it with the version that it is to run.
    async fn next_launch(&self, client: &Client, batch: &str) -> (Launch, u64) {
        let due = self.window.admit(self.timing.started(), self.hops.load(Ordering::Relaxed)).await;
        let agent = self.timing.launched();
        let plan = self.workload.plan(agent);
        let launch = Launch {
            id: self.choose_id(client, batch, agent),
            place: self.workload.depots()[plan.start].clone(),
            args: Json::parse(&self.workload.arguments(&plan)).expect("the arguments are JSON"),
            labels: Default::default(),
        };
        self.timing.note_launch();
        self.hops.fetch_add(plan.route.len() as u64, Ordering::Relaxed);
        self.due.lock().insert(launch.id.clone(), due);
        (launch, self.workload.version_of(agent))
    }

    /// The id decides the registrar, and a launch avoids a place only if its registrar is elsewhere too.
    fn choose_id(&self, client: &Client, batch: &str, agent: u64) -> String {
        let confined = self.registrars.as_ref().and_then(|registrars| {
            let mut ids = (0..SALTS_MAX).map(|salt| salted_launch_id(agent, salt));
            ids.find(|id| {
                client.registrar_name(batch, id).is_none_or(|it| registrars.contains(&it))
            })
        });
        confined.unwrap_or_else(|| launch_id(agent))
    }
}
