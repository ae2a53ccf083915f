//! Starting a node, and stopping it.

use std::io;
use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use tokio::runtime::{self, Runtime};
use tokio::sync::{oneshot, watch};
use waypoint_config::{Cluster, is_loopback};
use waypoint_node::{ClusterMap, NodeEntry, NodeId, PROTOCOL_VERSION, Settings, StartError};

use crate::backstop::Supervisor;
use crate::bookmark::BookmarkFile;
use crate::clock::Clock;
use crate::configuration::Configuration;
use crate::data_directory::{self, Copies, DataDirectory, Identity};
use crate::driver::{Driver, StepThreads, Workers};
use crate::error::ServeError;
use crate::full_start;
use crate::handle::{NodeHandle, Parts};
use crate::http::Api;
use crate::http::founding::WITHOUT_A_MAP;
use crate::inbox::{Inbox, Input};
use crate::keepalive::Keepalive;
use crate::log::LogWriter;
use crate::logging::EventLog;
use crate::memory_limit::MemoryShare;
use crate::pace::Pace;
use crate::process::{self, StopSignals};
use crate::recovery::recover;
use crate::stopped_upgrade::{self, Start};
use crate::store::StoreThreads;
use crate::transport::{Releases, Transport};
use crate::uptimes::{self, UptimeWriter};
use crate::watermark::{SHARED_MEMORY, WatermarkFile};

/// With 32 cores, twice as many were no faster. One connection can use only one of them at a time.
const NETWORK_THREADS_MAX: usize = 4;
/// More threads than that mostly wake each other.
const CORES_PER_NETWORK_THREAD: usize = 4;
/// Nodes that share a machine are not equally busy. So each may run steps on this many cores, if its share is less.
const BORROWED_CORES_MAX: usize = 8;
/// After a reboot or a move, a cluster's only node keeps its clients waiting for this long. Its
/// files may date from before the cluster grew, and the other nodes call within that time if they can reach it.
const WAIT_FOR_UNKNOWN_PEERS: Duration = Duration::from_secs(3);
const USUAL_WAIT_FOR_A_MAP: Duration = Duration::from_secs(1);
const IDENTITY_SCRUB_INTERVAL: Duration = Duration::from_secs(10);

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
    cache_bytes: Option<u64>,
    release: &str,
) -> Result<(), ServeError> {
    process::raise_open_file_limit();
    process::prefer_quick_wakeups();
    let cluster = Cluster::open(cluster_directory)?;
    let id = cluster.find_node(name)?;
    let configuration = Configuration::read(cluster_directory)?;
    let cores =
        configuration.cores.map_or_else(|| share_of_cores(cluster.map(), id), |it| it.get().into());
    process::prepare_for_workers(crate::cpu::fills_machine(cores))?;
    let step_cores = configuration
        .cores
        .map_or_else(|| cores.max(machine_cores().min(BORROWED_CORES_MAX)), |_| cores);
    let (settings, nodes) =
        (Settings { step_cores, ..Settings::for_cores(cores) }, nodes_on_host(cluster.map(), id));
    let memory = MemoryShare::measure(nodes, cache_bytes);
    let settings = configuration.apply(memory.divide(settings));
    // It holds its lock until the runtime has been shut down.
    let mut data = None;
    let runtime = network_runtime(cores)?;
    let outcome = runtime.block_on(async {
        let Start { format, releases } =
            stopped_upgrade::prepare(&cluster, id, data_path, &settings).await?;
        let identity = Identity::new(cluster.id().to_string(), name.to_owned()).in_format(format);
        let copies = Copies::at_start(id, cluster.map());
        let data = data.insert(Arc::new(DataDirectory::claim(data_path, &identity, copies)?));
        configuration.log(&settings, cores);
        run(&cluster, id, data, &settings, (cores, memory), (release, releases)).await
    });
    let outcome = match outcome {
        Err(error) if full_start::should_wait(data_path, &error) => runtime
            .block_on(full_start::start_again_with_room(data_path, &error))
            .map_err(Into::into),
        outcome => outcome,
    };
    runtime.shutdown_background();
    outcome
}

async fn run(
    cluster: &Cluster,
    id: NodeId,
    data: &Arc<DataDirectory>,
    settings: &Settings,
    (cores, memory): (usize, MemoryShare),
    (release, releases): (&str, Releases),
) -> Result<(), ServeError> {
    let stop = StopSignals::catch()?;
    let name = cluster.map().node(id).map_or("", |node| &node.name);
    let path = data.path().display();
    tracing::info!(event = "starting", node = name, release, data = %path, "reading the log");
    let mut watermark = WatermarkFile::new(cluster, name, data.path());
    watermark.copies = data.copies();
    let may_have_grown = watermark.may_be_restored();
    let (driver, handle, api) =
        assemble(cluster, id, data, watermark, settings, (cores, memory), (release, releases))?;
    let (inbox, removed) = (Arc::clone(&driver.inbox), Arc::clone(&driver.removed));
    let address = cluster.http_listen_address(id)?;
    tracing::info!(event = "serving", node = name, %address, "the ports are open");
    tokio::spawn(scrub_identity(Arc::clone(data)));
    tokio::spawn(crate::damaged_data::make_room(handle.clone()));
    tokio::spawn(crate::otlp::export(handle.clone()));
    tokio::spawn(tell_if_without_a_map(handle.clone()));
    let outgrown = follow_version(handle.clone(), Arc::clone(data), Arc::clone(&driver.transport));
    let (stopped, has_stopped) = oneshot::channel();
    process::spawn_critical("node", move || {
        driver.run();
        let _ = stopped.send(());
    })?;

    let exchanges = Arc::clone(handle.exchanges());
    let api = tokio::spawn(async move {
        if may_have_grown && handle.map().nodes.len() == 1 {
            tokio::time::sleep(WAIT_FOR_UNKNOWN_PEERS).await;
        }
        api.serve(handle).await
    });
    let (input, outcome) = tokio::select! {
        () = stop.wait() => (Input::StopWanted, Ok(())),
        error = outgrown => (Input::Stop, Err(error)),
        () = removed.notified() => (Input::Stop, Err(StartError::Removed(id).into())),
    };
    tracing::info!(event = "stopping", node = name, "handing over the places that it leads");
    exchanges.drain().await;
    // The network keeps running meanwhile, because the node needs it to transfer its leaderships.
    inbox.push(input);
    let _ = has_stopped.await;
    api.abort();
    tracing::info!(event = "stopped", node = name, "this node has stopped");
    outcome
}

/// Keeps the directory's format at the cluster's version, and returns if this binary lacks that.
async fn follow_version(
    node: NodeHandle,
    data: Arc<DataDirectory>,
    transport: Arc<Transport>,
) -> ServeError {
    let mut version = waypoint_place::BASE_VERSION;
    loop {
        version = node.version_after(version).await;
        if version > waypoint_place::VERSION {
            return ServeError::ClusterOfAnotherVersion(version);
        }
        // A node of an earlier release that the cluster has outgrown then learns that from the map, and exits.
        transport.admit_supported_releases();
        // The next start repeats this if it fails. Meanwhile an older release refuses the log itself.
        let data = Arc::clone(&data);
        tokio::task::spawn_blocking(move || data.raise_format(version.into()));
    }
}

async fn scrub_identity(data: Arc<DataDirectory>) {
    loop {
        tokio::time::sleep(IDENTITY_SCRUB_INTERVAL).await;
        let data = Arc::clone(&data);
        // What fails now is tried again.
        let _ = tokio::task::spawn_blocking(move || data.repair_identity()).await;
    }
}

async fn tell_if_without_a_map(node: NodeHandle) {
    tokio::time::sleep(USUAL_WAIT_FOR_A_MAP).await;
    if node.map().is_placeholder() {
        tracing::warn!(
            event = "awaiting_map",
            "this node waits to be founded, or for another to send it the cluster map: {WITHOUT_A_MAP}"
        );
    }
}

/// Reads the log, opens the ports, and starts every thread but the node's own.
fn assemble(
    cluster: &Cluster,
    id: NodeId,
    data: &DataDirectory,
    mut watermark: WatermarkFile,
    settings: &Settings,
    (cores, memory): (usize, MemoryShare),
    (release, releases): (&str, Releases),
) -> Result<(Driver, NodeHandle, Api), ServeError> {
    let clock = Clock::start();
    let name = format!("{}.{id}", cluster.id());
    let bookmark = BookmarkFile::open(
        SHARED_MEMORY.as_ref(),
        (&name, data.path()),
        watermark.last_run(),
        watermark.run,
    );
    let (log, store, node) = recover(
        &Settings { uptimes: Some(uptimes::read(data.path(), id, &clock)), ..settings.clone() },
        &Arc::new(cluster.map().clone()),
        id,
        data,
        (&mut watermark, bookmark.found()),
        &clock,
        release,
    )?;
    data.note_release(release);
    let supervisor = Supervisor::start()?;
    let node = node.with_release(release).with_backstop(supervisor);
    let (maps, map) = watch::channel(Arc::clone(node.map()));
    let (map_trusts, map_trust) = watch::channel(Default::default());

    // The ports open only now, so that peers and clients turn elsewhere while a long log is read.
    let (inbox, meters) = (Arc::new(Inbox::default()), Arc::clone(&store.meters));
    let sink = Arc::clone(&inbox);
    let transport = Arc::new(Transport::start(cluster, id, settings, releases, move |event| {
        sink.push(Input::Transport(event))
    })?);
    let api = Api::bind(cluster, id)?;
    let step_threads =
        StepThreads::new(cores, settings.step_cores, settings.memory_bytes.unwrap_or(u64::MAX));
    let workers = Workers::new(step_threads, supervisor);
    let exchanges =
        crate::outside::Exchanges::new(cores, supervisor, &workers, settings.paused_bytes_max);
    let handle = NodeHandle::new(Parts {
        id,
        map,
        map_trust,
        inbox: Arc::clone(&inbox),
        meters: Arc::clone(&meters),
        transport: Arc::clone(&transport),
        data_path: data.path().to_owned(),
        release: release.to_owned(),
        exchanges: exchanges.into(),
        exporter: crate::otlp::Exporter::from_environment(),
        cores,
    });
    let pinger = Arc::clone(&transport);
    let ping = move |to, packet| {
        pinger.send(to, waypoint_node::Lane::Control, waypoint_node::Encoded::of(packet))
    };
    let driver = Driver {
        keepalive: Keepalive::new(settings.ping_interval, ping),
        removed: Arc::default(),
        bookmark,
        handle: handle.clone(),
        maps,
        map_trusts,
        node,
        cluster: cluster.clone(),
        data_path: data.path().to_owned(),
        copies: data.copies(),
        event_log: EventLog::new(clock.now().moment),
        uptimes: UptimeWriter::start(data.path(), clock),
        clock,
        store: StoreThreads::start(store, cores)?,
        log: LogWriter::start(log, watermark, data.copies(), cores, Arc::clone(&inbox), meters)?,
        inbox,
        transport,
        workers,
        memory,
        pace: Pace::new(Instant::now(), settings.replica_threads, cores),
        cpu: crate::cpu::CpuMeter::new(cores, machine_cores()),
        responders: Default::default(),
    };
    Ok((driver, handle, api))
}

fn machine_cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

/// This machine's cores, divided among the cluster's nodes that run on it.
fn share_of_cores(map: &ClusterMap, id: NodeId) -> usize {
    (machine_cores() / nodes_on_host(map, id)).max(1)
}

pub(crate) fn nodes_on_host(map: &ClusterMap, id: NodeId) -> usize {
    let Some(me) = map.node(id) else { return 1 };
    let is_here = |node: &&NodeEntry| node.host == me.host || is_loopback(&node.host);
    let removed = map.removed();
    let members = map.node_ids().filter(|it| !removed.contains(it)).filter_map(|it| map.node(it));
    members.filter(is_here).count().max(1)
}

/// With a core or two to itself, a node does its networking on the thread that called `serve`.
fn network_runtime(cores: usize) -> io::Result<Runtime> {
    match cores.div_ceil(2).min((cores / CORES_PER_NETWORK_THREAD).clamp(2, NETWORK_THREADS_MAX)) {
        1 => runtime::Builder::new_current_thread().enable_all().build(),
        threads => runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("network")
            .enable_all()
            .build(),
    }
}

#[cfg(test)]
mod tests {
    use waypoint_node::Membership;

    use super::*;

    #[test]
    fn a_removed_node_takes_no_share_of_its_host() {
        let entry = |number| NodeEntry {
            name: format!("n{number}"),
            host: "depot".to_owned(),
            peer_address: String::new(),
            http_address: String::new(),
            membership: Membership::Member,
            region: None,
            zone: None,
        };
        let mut map = ClusterMap::new((0..4).map(entry).collect(), 1, 1);
        map.nodes[0].membership = Membership::Removed;
        assert_eq!(nodes_on_host(&map, NodeId(1)), 3);
    }
}
