//! One run from start to finish: set the stage, load it under faults, let it drain, and read
//! everything back.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use fastrand::Rng;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use waypoint_client::api::Status;
use waypoint_client::{Client, Program};
use waypoint_compiler::Sources;
use waypoint_machine::Budget;

use crate::check::is_empty;
use crate::faults::{Disks, Kind, Nemesis, Rig, cut_off_by_half};
use crate::history::{Event, Listing, Recorder};
use crate::plan::Places;
use crate::script::Scripts;
use crate::{overlap, owner, script, table_client};

/// How long a cluster without faults may take to do anything, before it counts as stuck.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(90);
const NAPPERS: usize = 3;

pub struct Options {
    pub target: Target,
    pub seed: u64,
    pub duration: Duration,
    /// Each has one launch under way.
    pub owners: usize,
    pub table_clients: usize,
    /// More owners, each of whose launches is a fanout.
    pub fanouts: usize,
}

pub enum Target {
    /// A throwaway cluster, and the faults to draw from. If they include an operator's command, then
    /// scripts that run the binary add to the load.
    Own { binary: PathBuf, nodes: usize, places: usize, faults: Vec<Kind> },
    /// A throwaway cluster with a place for each node, and one fault that is never healed: n0 loses
    /// all its peers but the other replicas of its own place.
    HalfCutOff { binary: PathBuf, nodes: usize },
    /// The directory of a cluster that has no other users. Its faults are someone else's business.
    Named(PathBuf),
}

/// What all the clients share.
pub(crate) struct Stage {
    pub client: Client,
    pub recorder: Recorder,
    pub program: Program,
    pub places: Places,
    /// Of both the batch and the table, which are new on each run.
    pub name: String,
    /// Present if an operator changes the cluster in this run.
    pub scripts: Option<Arc<Scripts>>,
    is_closing: AtomicBool,
}

/// Writes a history to `path`. What the cluster does wrong goes in there, and is no error here.
pub async fn run(options: &Options, path: &Path) -> Result<()> {
    let mut rng = Rng::with_seed(options.seed);
    match &options.target {
        Target::Named(directory) => {
            let stage = set_stage(options, directory, path).await?;
            let performed = perform(&stage, options, None, rng).await;
            conclude(&stage, performed, None, path)
        }
        Target::HalfCutOff { binary, nodes } => {
            let rig = Rig::start(binary, *nodes, *nodes, None).await?;
            let stage = set_stage(options, rig.directory(), path).await?;
            cut_off_by_half(&rig, &stage).await?;
            let performed = perform(&stage, options, None, rng).await;
            conclude(&stage, performed, Some(&rig), path)
        }
        Target::Own { binary, nodes, places, faults } => {
            let mut faults = faults.clone();
            let (disks, skipped) = make_disks(&mut faults, *nodes);
            let rig = Rig::start(binary, *nodes, *places, disks).await?;
            let stage = set_stage(options, rig.directory(), path).await?;
            if let Some(skipped) = skipped {
                stage.recorder.note(Event::Skipped(skipped));
            }
            let mut nemesis = Nemesis::new(stage.clone(), rig, &faults, rng.fork());
            let performed = perform(&stage, options, Some(&mut nemesis), rng).await;
            conclude(&stage, performed, Some(&nemesis.rig), path)
        }
    }
}

/// Makes a file system for each node, if some fault needs that. If the machine does not permit it,
/// this takes those faults out of the list, and returns a sentence that says so.
fn make_disks(faults: &mut Vec<Kind>, nodes: usize) -> (Option<Disks>, Option<String>) {
    if !faults.iter().any(|kind| kind.needs_a_file_system()) {
        return (None, None);
    }
    match Disks::make(nodes) {
        Ok(disks) => (Some(disks), None),
        Err(error) => {
            faults.retain(|kind| !kind.needs_a_file_system());
            let why = "no disk is filled or hung, because that needs loop file systems";
            (None, Some(format!("{why}: {error:#}")))
        }
    }
}

fn conclude(stage: &Stage, performed: Result<()>, rig: Option<&Rig>, path: &Path) -> Result<()> {
    if let Err(trouble) = performed.and_then(|()| rig.map_or(Ok(()), Rig::check_wiring)) {
        stage.recorder.note(Event::Trouble(format!("{trouble:#}")));
    }
    if let Some(rig) = rig {
        rig.save_logs(&path.with_extension("log"))?;
    }
    stage.recorder.flush()
}

async fn set_stage(options: &Options, directory: &Path, path: &Path) -> Result<Arc<Stage>> {
    let setting = timeout(TIMEOUT, Stage::set(options, directory, path));
    Ok(Arc::new(setting.await.context("the cluster does not serve")??))
}

async fn perform(
    stage: &Arc<Stage>,
    options: &Options,
    mut nemesis: Option<&mut Nemesis>,
    mut rng: Rng,
) -> Result<()> {
    let before = stage.client.status().await?;
    let closing = table_client::set_capacity(stage, &stage.places.closed, 0);
    timeout(TIMEOUT, closing).await.context("a capacity could not be set")?;

    let (mut clients, mut lister) = (start_clients(stage, options, &mut rng), JoinSet::new());
    let (launched, launching) = oneshot::channel::<()>();
    let outcomes = stage.client.results_while(&stage.name, async { drop(launching.await) });
    lister.spawn(owner::list(stage.clone(), Listing::DuringFaults, outcomes));

    let until = Instant::now() + options.duration;
    match &mut nemesis {
        Some(nemesis) => nemesis.rage(until, options.fanouts > 0).await?,
        None => sleep_until(until).await,
    }
    stage.is_closing.store(true, Ordering::Relaxed);
    drain(&mut clients).await?;
    drop(launched);
    drain(&mut lister).await?;

    // Whatever was confirmed must now come from the disks.
    if let Some(nemesis) = &mut nemesis {
        nemesis.restart_all().await?;
    }
    timeout(TIMEOUT, read_back(stage, &before)).await.context("the last reads did not end")?
}

fn start_clients(stage: &Arc<Stage>, options: &Options, rng: &mut Rng) -> JoinSet<()> {
    let mut clients = JoinSet::new();
    for number in 0..options.owners {
        clients.spawn(owner::work(stage.clone(), number, Places::draw_plan, rng.fork()));
    }
    for number in 0..options.table_clients {
        clients.spawn(table_client::work(stage.clone(), number, rng.fork()));
    }
    clients.spawn(table_client::open_and_close(stage.clone(), rng.fork()));
    for number in options.owners..options.owners + options.fanouts {
        clients.spawn(owner::work(stage.clone(), number, Places::draw_fanout, rng.fork()));
    }
    // These draw from a copy, so that a seed gives the other clients and the faults what it always gave.
    let (first, mut copy) = (options.owners + options.fanouts, rng.clone().fork());
    for number in first..first + NAPPERS {
        clients.spawn(owner::work(stage.clone(), number, Places::draw_nap, copy.fork()));
    }
    if let Some(scripts) = &stage.scripts {
        clients.spawn(script::work(stage.clone(), scripts.clone(), rng.fork()));
        clients.spawn(overlap::work(stage.clone(), scripts.clone(), copy.fork()));
    }
    clients
}

async fn drain(clients: &mut JoinSet<()>) -> Result<()> {
    while let Some(ended) = timeout(TIMEOUT, clients.join_next()).await.context("stuck clients")? {
        ended?;
    }
    Ok(())
}

async fn read_back(stage: &Arc<Stage>, before: &Status) -> Result<()> {
    owner::list(stage.clone(), Listing::Afterwards, stage.client.results(&stage.name, true)).await;
    for cell in stage.places.cells() {
        table_client::read(stage, &cell).await;
    }
    if let Some(scripts) = &stage.scripts {
        scripts.read_back(stage).await;
    }
    for place in [&stage.places.fickle, &stage.places.closed] {
        let old = before.places.iter().find(|old| old.name == *place).and_then(|old| old.capacity);
        table_client::set_capacity(stage, place, old.unwrap_or(table_client::AMPLE_CAPACITY)).await;
    }
    // A launch's mailboxes and servers are freed only after its outcome is known.
    let deadline = Instant::now() + TIMEOUT / 3;
    loop {
        let status = stage.client.status().await?;
        if status.places.iter().all(is_empty) || Instant::now() > deadline {
            stage.recorder.note(Event::Ended(status));
            return Ok(());
        }
        pause_ms(100).await;
    }
}

impl Stage {
    async fn set(options: &Options, directory: &Path, path: &Path) -> Result<Stage> {
        let name = match options.target {
            Target::Named(_) => {
                format!("harness-{}", SystemTime::UNIX_EPOCH.elapsed()?.as_millis())
            }
            _ => "harness".to_owned(),
        };
        let scripts_binary = match &options.target {
            Target::Own { binary, faults, .. } if faults.iter().any(|it| it.is_a_command()) => {
                Some(binary)
            }
            _ => None,
        };
        let client = Client::connect(directory).await?;
        let mut open = client.open_places().await;
        let expendable_count = if scripts_binary.is_some() { open.len() / 3 } else { 0 };
        let expendable = open.split_off(open.len() - expendable_count);
        let (Some(closed), Some(fickle), 2..) = (open.pop(), open.pop(), open.len()) else {
            bail!(
                "the harness needs a cluster of at least 4 places, or 5 if it is to change the cluster"
            );
        };
        let places = Places { open, fickle, closed, expendable };

        let sources = Sources::single("agent.py", include_str!("../agent.py"));
        let built = waypoint_compiler::build(&sources, Budget::default());
        let modules = built.map_err(|error| anyhow::anyhow!("{error}"))?.modules;
        client.wait_for_service().await?;
        client.create_table(&name).await?;
        let program = client.put_program(&modules).await?;
        let scripts = match scripts_binary {
            Some(binary) => {
                Some(Arc::new(Scripts::prepare(&client, binary, directory, &places).await?))
            }
            None => None,
        };

        let (recorder, seed) = (Recorder::create(path)?, options.seed);
        recorder.note(Event::Began { seed, batch: name.clone(), places: places.clone() });
        Ok(Stage {
            client,
            recorder,
            program,
            places,
            name,
            scripts,
            is_closing: AtomicBool::new(false),
        })
    }

    /// Whether clients should begin more work.
    pub fn is_open(&self) -> bool {
        !self.is_closing.load(Ordering::Relaxed)
    }
}

pub(crate) async fn pause_ms(milliseconds: u64) {
    sleep(Duration::from_millis(milliseconds)).await;
}
