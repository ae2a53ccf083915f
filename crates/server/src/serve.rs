//! Starting a node, and stopping it.

use std::io;
use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use tokio::runtime::{self, Runtime};
use waypoint_config::{Cluster, is_loopback};
use waypoint_node::{ClusterMap, Node, NodeEntry, NodeId, PROTOCOL_VERSION, Settings, StartError};

use crate::clock::Clock;
use crate::data_directory::{self, Copies, DataDirectory, Identity};
use crate::driver::{Driver, Workers};
use crate::error::ServeError;
use crate::handle::NodeHandle;
use crate::http::Api;
use crate::inbox::{Inbox, Input};
use crate::log::{Directory, Log, LogError, LogWriter, Space};
use crate::logging::Diary;
use crate::memory;
use crate::pace::Pace;
use crate::process::{self, StopSignals};
use crate::transport::Transport;
use crate::usage::Meters;

/// More would outrun the one thread that they all feed.
const NETWORK_THREADS_MAX: usize = 4;
const STEP_THREADS_MAX: usize = 8;

/// What two binaries must have in common to share a cluster and a data directory.
pub fn compatibility() -> String {
    format!("protocol {PROTOCOL_VERSION}, data format {}", data_directory::FORMAT)
}

/// Runs the node named `name` of the cluster in `cluster_directory`, with all of its state under
/// `data_path`, until SIGTERM or SIGINT. `release` names this binary.
pub fn serve(
    cluster_directory: &Path,
    name: &str,
    data_path: &Path,
    release: &str,
) -> Result<(), ServeError> {
    process::raise_open_file_limit();
    let cluster = Cluster::open(cluster_directory)?;
    let id = cluster.find_node(name)?;
    let identity = Identity::new(cluster.id().to_string(), name.to_owned());
    let is_alone = cluster.map().places.iter().any(|place| place.replicas == [id]);
    let copies = if is_alone { Copies::OnlyHere } else { Copies::Elsewhere };
    let data = DataDirectory::claim(data_path, &identity, copies)?;

    let cores = share_of_cores(cluster.map(), id);
    let runtime = network_runtime(cores)?;
    let outcome = runtime.block_on(run(&cluster, id, &data, cores, release));
    runtime.shutdown_background();
    outcome
}

async fn run(
    cluster: &Cluster,
    id: NodeId,
    data: &DataDirectory,
    cores: usize,
    release: &str,
) -> Result<(), ServeError> {
    let stop = StopSignals::catch()?;
    let map = Arc::new(cluster.map().clone());
    let clock = Clock::start();
    let name = cluster.map().node(id).map_or("", |node| &node.name);
    let path = data.path().display();
    tracing::info!(event = "starting", node = name, release, data = %path, "reading the log");
    let (log, node) = recover(&map, id, data, &clock, release)?;
    data.note_release(release);
    let node = node.with_release(release);
    let (maps, map) = tokio::sync::watch::channel(Arc::clone(node.map()));

    // The ports open only now, so that peers and clients turn elsewhere while a long log is read.
    let inbox = Arc::new(Inbox::default());
    let meters = Arc::new(Meters::default());
    let sink = Arc::clone(&inbox);
    let transport =
        Arc::new(Transport::start(cluster, id, move |event| sink.push(Input::Transport(event)))?);
    let handle = NodeHandle::new(
        id,
        map,
        Arc::clone(&inbox),
        Arc::clone(&meters),
        Arc::clone(&transport),
        data.path().to_owned(),
        release.to_owned(),
    );
    let api = Api::bind(cluster, id)?;

    let removed = Arc::new(tokio::sync::Notify::new());
    let driver = Driver {
        removed: Arc::clone(&removed),
        maps,
        node,
        cluster: cluster.clone(),
        diary: Diary::new(clock.now().moment),
        clock,
        inbox: Arc::clone(&inbox),
        log: LogWriter::start(log, Arc::clone(&inbox), meters)?,
        transport,
        workers: Workers::new(cores.min(STEP_THREADS_MAX)),
        pace: Pace::new(Instant::now()),
        responders: Default::default(),
    };
    let address = cluster.http_listen_address(id)?;
    tracing::info!(event = "serving", node = name, %address, "the ports are open");
    let (stopped, has_stopped) = tokio::sync::oneshot::channel();
    process::spawn_vital("node", move || {
        driver.run();
        let _ = stopped.send(());
    })?;

    let api = tokio::spawn(api.serve(handle));
    let (input, outcome) = tokio::select! {
        () = stop.wait() => (Input::StopWanted, Ok(())),
        () = removed.notified() => (Input::Stop, Err(StartError::Removed(id).into())),
    };
    tracing::info!(event = "stopping", node = name, "handing over the places that it leads");
    // The network goes on running meanwhile, for handing over needs it.
    inbox.push(input);
    let _ = has_stopped.await;
    api.abort();
    tracing::info!(event = "stopped", node = name, "this node has stopped");
    outcome
}

/// A replica may forget everything, for it asks its peers before it takes part again. But it must not
/// act on half of what it knew, so damage anywhere costs the whole log.
fn recover(
    map: &Arc<ClusterMap>,
    id: NodeId,
    data: &DataDirectory,
    clock: &Clock,
    release: &str,
) -> Result<(Log<Directory>, Node), ServeError> {
    let unless_upgraded = |reason: String| data.check_release(release, &reason).map(|()| reason);
    let reason = match start_from_log(map, id, data, clock, release) {
        // A wrong checksum is the disk's doing, whichever binary finds it.
        Err(ServeError::LogUnreadable { source: LogError::Damaged(reason), .. }) => reason,
        Err(ServeError::LogUnreadable { source: error @ LogError::Senseless, .. }) => {
            unless_upgraded(error.to_string())?
        }
        Err(ServeError::Node(error @ StartError::DamagedGroup { .. })) => {
            unless_upgraded(error.to_string())?
        }
        outcome => return outcome,
    };
    data.set_log_aside(&reason)?;
    start_from_log(map, id, data, clock, release)
}

fn start_from_log(
    map: &Arc<ClusterMap>,
    id: NodeId,
    data: &DataDirectory,
    clock: &Clock,
    release: &str,
) -> Result<(Log<Directory>, Node), ServeError> {
    let no_randomness = |error: getrandom::Error| io::Error::other(error.to_string());
    let (mut seed, log_seed) = ([0; 32], getrandom::u64().map_err(no_randomness)?);
    getrandom::fill(&mut seed).map_err(no_randomness)?;

    let path = data.log_path();
    let replicas = map.places.iter().filter(|place| place.replicas.contains(&id)).count();
    let (log, stored) = Log::open(Directory::open(&path)?, Space::for_replicas(replicas), log_seed)
        .map_err(|source| ServeError::LogUnreadable { path, source })?;
    if data.is_new_release(release)
        && let Some(reason) = stored.find_unreadable()
    {
        data.check_release(release, &reason)?;
    }
    let node = Node::new(Settings::default(), id, Arc::clone(map), stored, seed, clock.now())?;
    Ok((log, node))
}

/// This machine's cores, divided among the cluster's nodes that run on it.
fn share_of_cores(map: &ClusterMap, id: NodeId) -> usize {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let Some(me) = map.node(id) else { return cores };
    let is_here = |node: &&NodeEntry| node.host == me.host || is_loopback(&node.host);
    (cores / map.nodes.iter().filter(is_here).count()).max(1)
}

/// With a core or two to itself, a node does its networking on the thread that called `serve`.
fn network_runtime(cores: usize) -> io::Result<Runtime> {
    match cores.div_ceil(2).min(NETWORK_THREADS_MAX) {
        1 => {
            runtime::Builder::new_current_thread().on_thread_park(memory::tend).enable_all().build()
        }
        threads => runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("network")
            .on_thread_park(memory::tend)
            .enable_all()
            .build(),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use waypoint_config::InitOptions;
    use waypoint_node::{BlobKey, Entry, GroupId, Write};

    use super::*;

    const NONSENSE: &[u8] = b"no binary can read this checkpoint";

    struct Machine {
        map: Arc<ClusterMap>,
        data: DataDirectory,
        _root: tempfile::TempDir,
    }

    impl Machine {
        /// The release "old" has run here, and has stored [`NONSENSE`].
        fn new() -> Machine {
            let (group, data) = (GroupId(0), NONSENSE.into());
            Machine::with(&[Write::Checkpoint {
                group,
                index: 1,
                term: 1,
                data,
                discards_log: true,
            }])
        }

        fn with(writes: &[Write]) -> Machine {
            let root = tempfile::tempdir().unwrap();
            let cluster = Cluster::init(&root.path().join("c"), &InitOptions::new(3, 1)).unwrap();
            let identity = Identity::new("c".into(), "n0".into());
            let data = DataDirectory::claim(&root.path().join("n0"), &identity, Copies::Elsewhere);
            let map = Arc::new(cluster.map().clone());
            let machine = Machine { map, data: data.unwrap(), _root: root };
            machine.data.note_release("old");
            let mut log = machine.start("old").unwrap();
            log.write_and_sync(writes).unwrap();
            log.seal().unwrap();
            machine
        }

        fn start(&self, release: &str) -> Result<Log<Directory>, ServeError> {
            recover(&self.map, NodeId(0), &self.data, &Clock::start(), release).map(|(log, _)| log)
        }

        fn has_set_log_aside(&self) -> bool {
            self.data.path().join("damaged-1").exists()
        }
    }

    #[test]
    fn a_new_release_leaves_a_whole_log_that_it_cannot_read() {
        let machine = Machine::new();
        assert!(matches!(machine.start("new"), Err(ServeError::DataOfAnotherRelease { .. })));
        assert!(!machine.has_set_log_aside());
        assert!(machine.start("old").is_ok() && machine.has_set_log_aside());
    }

    #[test]
    fn a_new_release_does_not_start_on_a_map_or_a_record_that_it_cannot_read() {
        let (group, data) = (GroupId(0), || NONSENSE.into());
        let entry = Entry { index: 1, term: 1, data: data(), programs: Vec::new() };
        for write in [
            Write::PutBlob { key: BlobKey::Map, data: data() },
            Write::PutBlob { key: BlobKey::Removed, data: data() },
            Write::Entries { group, entries: vec![entry] },
        ] {
            let committed = Write::HardState { group, term: 1, vote: None, commit: 1 };
            let machine = Machine::with(&[write, committed]);
            assert!(matches!(machine.start("new"), Err(ServeError::DataOfAnotherRelease { .. })));
            assert!(!machine.has_set_log_aside());
        }
    }

    #[test]
    fn a_new_release_heals_a_damaged_disk() {
        let machine = Machine::new();
        for file in fs::read_dir(machine.data.log_path()).unwrap() {
            let path = file.unwrap().path();
            let mut bytes = fs::read(&path).unwrap();
            if let Some(at) = bytes.windows(NONSENSE.len()).position(|it| it == NONSENSE) {
                bytes[at] ^= 1;
                fs::write(&path, bytes).unwrap();
            }
        }
        assert!(machine.start("new").is_ok() && machine.has_set_log_aside());
    }
}
