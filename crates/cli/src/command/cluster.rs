//! `waypoint cluster`: writes a cluster's directory, and starts and stops this machine's nodes.

use std::net::{ToSocketAddrs, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Duration;

use waypoint_client::api::{Code, NodeStatus};
use waypoint_config::{DEFAULT_BASE_PORT, DEFAULT_CAPACITY, InitOptions, Location};
use waypoint_local::Detached;
use waypoint_map::{ClusterMap, Membership};

use super::backup::open_and_verify;
use super::placement::{
    warn_of_shared_zones, warn_of_unused_options, warn_of_what_a_restore_drops,
};
use crate::connection::{self, ClusterOption};
use crate::error::Error;
use crate::local_path::{backup_location, local_path};
use crate::output::{count, note};
use crate::places_file;

const DEFAULT_NODES: u32 = 3;
const DEFAULT_PLACES: u32 = 4;

const READY_POLL: Duration = Duration::from_millis(25);

#[derive(clap::Subcommand)]
pub enum Cluster {
    /// Write a new cluster's configuration and credentials
    Init(Layout),
    /// Let a new or restored cluster begin on its nodes' empty disks, and wait until every place serves
    ///
    /// Any first command does that, unless this machine has rebooted since `init`. Give this one only if the
    /// cluster has never served: otherwise it would begin again, without its data.
    Found,
    /// Start this machine's nodes, after `init` if DIR is new, and wait until every place serves
    Up(Layout),
    /// Stop this machine's nodes. Their data stays
    Down {
        /// The cluster's directory
        #[arg(value_name = "DIR")]
        directory: PathBuf,
    },
    /// Like `init`, but the new cluster has a backup's places and contents
    ///
    /// It has a new id and new credentials. Start its nodes as usual. Its agents wait for `cluster resume`.
    Restore {
        #[command(flatten)]
        machines: Machines,
        /// The directory, or s3://BUCKET/PREFIX, that `waypoint backup` wrote
        #[arg(long, value_name = "DEST", value_parser = backup_location())]
        from: Location,
    },
    /// Let the agents of a restored cluster run. Stop the original cluster first
    ///
    /// Whatever they did after the backup happens again. An HTTP call may then have the same Idempotency-Key
    /// as before and another body.
    Resume,
    /// Replace the certificate authority and every node's key, in three steps
    RotateCertificates {
        /// The next step
        step: super::certificates::Step,
    },
}

#[derive(clap::Args)]
pub struct Layout {
    #[command(flatten)]
    machines: Machines,
    #[arg(long, value_name = "M", help = defaulted("How many places: depot-0, …", DEFAULT_PLACES))]
    places: Option<u32>,
    /// Take the places from a CSV file with the column `name`, and perhaps `region`, `host` and `capacity`
    ///
    /// A place prefers to be led on its host. Without --hosts and --nodes, each host of the file gets one node.
    #[arg(long, value_name = "FILE", conflicts_with = "places")]
    places_file: Option<PathBuf>,
    /// The line of that file that has the header. Whatever is above it is skipped
    #[arg(long, value_name = "N", requires = "places_file")]
    header_line: Option<u64>,
    #[arg(long, value_name = "C", help = defaulted("Agents that fill a place", DEFAULT_CAPACITY))]
    capacity: Option<u64>,
}

#[derive(clap::Args)]
pub struct Machines {
    /// The cluster's directory
    #[arg(value_name = "DIR", value_parser = local_path())]
    directory: PathBuf,
    #[arg(long, value_name = "N", help = defaulted("How many nodes: n0, n1, …", DEFAULT_NODES))]
    nodes: Option<u32>,
    /// The machines over which the nodes are dealt out in turn [default: loopback]
    ///
    /// Write each as REGION=HOST to keep every place's replicas in one region.
    #[arg(long, value_name = "H1,H2,…", value_delimiter = ',')]
    hosts: Vec<String>,
    /// The zones, such as racks, that are dealt out in turn. A place's replicas avoid sharing one
    ///
    /// They go to the hosts, or to the nodes if there are fewer hosts than zones.
    #[arg(long, value_name = "Z1,Z2,…", value_delimiter = ',')]
    zones: Vec<String>,
    #[arg(long, value_name = "P", help = defaulted("The lowest port to use", DEFAULT_BASE_PORT))]
    base_port: Option<u16>,
}

/// clap's own defaults would hide from `up` whether a flag was given.
fn defaulted(help: &str, default: impl std::fmt::Display) -> String {
    format!("{help} [default: {default}]")
}

impl Cluster {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        match self {
            Cluster::Init(layout) => layout.init().map(drop),
            Cluster::Found => found(named),
            Cluster::Up(layout) => {
                let is_new = !waypoint_config::Cluster::exists(&layout.machines.directory);
                up(&layout.open_or_init()?, is_new)
            }
            Cluster::Down { directory } => down(&waypoint_config::Cluster::open(&directory)?),
            Cluster::Restore { machines, from } => machines.restore(&from),
            Cluster::RotateCertificates { step } => step.run(named),
            Cluster::Resume => named.with_client(async |client| {
                client.resume().await?;
                note(
                    "warning: the agents repeat what they did after the backup. An HTTP call may have the same \
                     Idempotency-Key as before and another body, and a service that compares only keys then drops \
                     it: check those services' records",
                );
                super::resource::name_blanks(&client).await;
                Ok(())
            }),
        }
    }
}

impl Machines {
    fn options(&self) -> InitOptions {
        InitOptions {
            hosts: self.hosts.clone(),
            zones: self.zones.clone(),
            base_port: self.base_port.unwrap_or(DEFAULT_BASE_PORT),
            ..InitOptions::new(self.nodes.unwrap_or(DEFAULT_NODES), DEFAULT_PLACES)
        }
    }

    fn restore(self, from: &Location) -> Result<(), Error> {
        let backup = open_and_verify(from)?;
        let cluster = waypoint_config::Cluster::restore(&self.directory, &self.options(), &backup)?;
        note(&format!(
            "made a cluster of {} in {}, from the backup of {}. Start its nodes, and once the \
             original has stopped, run `waypoint cluster resume`",
            size(cluster.map()),
            self.directory.display(),
            backup.began_at()
        ));
        warn_of_unused_options(&self.options(), cluster.map());
        warn_of_what_a_restore_drops(backup.map(), cluster.map());
        warn_of_shared_zones(cluster.map());
        Ok(())
    }
}

impl Layout {
    fn init(self) -> Result<waypoint_config::Cluster, Error> {
        let mut options = InitOptions {
            places: self.places.unwrap_or(DEFAULT_PLACES),
            capacity: self.capacity.unwrap_or(DEFAULT_CAPACITY),
            ..self.machines.options()
        };
        if let Some(file) = &self.places_file {
            options.planned_places = places_file::read(file, self.header_line)?;
            options.places = options.planned_places.len() as u32;
            if options.hosts.is_empty() {
                options.hosts = places_file::hosts_of(&options.planned_places);
            }
            options.nodes =
                self.machines.nodes.unwrap_or(DEFAULT_NODES.max(options.hosts.len() as u32));
        }
        let cluster = waypoint_config::Cluster::init(&self.machines.directory, &options)?;
        note(&format!("made a cluster of {} in {}", size(cluster.map()), cluster.dir().display()));
        warn_of_unused_options(&options, cluster.map());
        warn_of_shared_zones(cluster.map());
        Ok(cluster)
    }

    /// The command that made a cluster can be repeated to start it again.
    fn open_or_init(self) -> Result<waypoint_config::Cluster, Error> {
        let Machines { directory, nodes, hosts, zones, base_port } = &self.machines;
        if !waypoint_config::Cluster::exists(directory) {
            return self.init();
        }
        let cluster = waypoint_config::Cluster::open(directory)?;
        let (directory, map) = (directory.display(), cluster.map());
        let differs = |flag: Option<u32>, actual| flag.is_some_and(|flag| flag as usize != actual);
        if differs(*nodes, map.nodes.len()) || differs(self.places, map.count_places()) {
            let remedy = "leave out --nodes and --places, or name a new directory";
            return Err(Error::Input(format!("{directory} already has {}: {remedy}", size(map))));
        }
        let (planned, known) = (
            self.places_file.as_deref().map(|it| places_file::read(it, self.header_line)),
            map.directory(),
        );
        if let Some(new) =
            planned.transpose()?.iter().flatten().find(|it| known.find(&it.name).is_none())
        {
            let message =
                format!("{directory} exists, and lacks `{}`: use `waypoint place add`", new.name);
            return Err(Error::Input(message));
        }
        if !zones
            .iter()
            .all(|zone| map.nodes.iter().any(|it| it.zone.as_deref() == Some(zone.trim())))
        {
            note(&format!(
                "warning: {directory} keeps the zones that it has, and lacks some of these"
            ));
        }
        if !hosts.is_empty() || base_port.is_some() || self.capacity.is_some() {
            note(&format!("{directory} keeps the hosts, ports and capacities that it has"));
        }
        Ok(cluster)
    }
}

fn found(named: &ClusterOption) -> Result<(), Error> {
    let cluster = waypoint_config::Cluster::open(named.required_directory()?)?;
    connection::block_on(async {
        let token = named.token()?;
        let may_found =
            cluster.ticket()?.is_some() && token.as_ref().is_none_or(|it| cluster.has_token(it));
        let client = connection::connect_as(cluster.dir(), token).await?.of_a_new_cluster();
        if !may_found && !client.status().await?.nodes.iter().any(|node| node.up) {
            return Err(Error::Work(
                "no node serves, and this command cannot found the cluster. That can be done only once, with the \
                 operator's token and the very directory that `cluster init` made. If it has been done, start the \
                 nodes on their right disks. Otherwise use that directory, or run `cluster init` again"
                    .to_owned(),
            ));
        }
        client.wait_for_service().await?;
        note("the cluster is founded, and every place serves");
        Ok(())
    })
}

fn up(cluster: &waypoint_config::Cluster, is_new: bool) -> Result<(), Error> {
    let local = local_nodes(cluster.map())?;
    let mut nodes = Detached::find(cluster.dir())?;
    let places = match start(&mut nodes, cluster.dir(), &local, is_new) {
        Ok(Started::Serving { places }) => places,
        Ok(Started::Unfounded(error)) => {
            note("the nodes have been left running, for `waypoint cluster found`");
            return Err(error);
        }
        Err(error) => {
            nodes.undo();
            return Err(error);
        }
    };
    let started = count(nodes.started_count(), "node");
    note(&format!("started {started}; serving {}", count(places, "place")));
    Ok(())
}

enum Started {
    Serving {
        places: usize,
    },
    /// The nodes run, and wait for `cluster found`.
    Unfounded(Error),
}

fn start(
    nodes: &mut Detached,
    directory: &Path,
    local: &[String],
    is_new: bool,
) -> Result<Started, Error> {
    let binary = connection::this_binary()?;
    nodes.start(&binary, local)?;
    connection::block_on(async {
        tokio::select! {
            ready = wait_until_ready(directory, local, is_new) => ready,
            error = connection::watch(|| nodes.check(&binary)) => Err(error),
        }
    })
}

/// Places can serve without one of their nodes, so that alone would hide a node that fails to start.
async fn wait_until_ready(
    directory: &Path,
    local: &[String],
    is_new: bool,
) -> Result<Started, Error> {
    let client = connection::connect(directory).await?;
    let client = if is_new { client.of_a_new_cluster() } else { client };
    match client.wait_for_service().await {
        Err(waypoint_client::Error::Refused(problem)) if problem.code == Code::WrongCluster => {
            let remedy = "stop that one, or make this one in a new directory with a --base-port";
            return Err(Error::Input(format!("{}: {remedy}", problem.message)));
        }
        Err(error) if error.code() == Some(Code::Conflict) => {
            return Ok(Started::Unfounded(error.into()));
        }
        served => drop(served?),
    }
    while !are_ready(&client.status().await?.nodes, local) {
        tokio::time::sleep(READY_POLL).await;
    }
    Ok(Started::Serving { places: client.map().await.directory().inhabitable().count() })
}

/// Recovery is worth waiting for, as the cluster cannot spare a node until it ends. But it cannot
/// end while a node elsewhere is down.
fn are_ready(nodes: &[NodeStatus], local: &[String]) -> bool {
    if nodes.iter().all(|node| node.up) {
        return nodes.iter().all(|node| node.recovering == Some(0));
    }
    nodes.iter().all(|node| node.up || !local.contains(&node.name))
}

fn down(cluster: &waypoint_config::Cluster) -> Result<(), Error> {
    let names: Vec<String> = cluster.map().nodes.iter().map(|node| node.name.clone()).collect();
    let stopped = Detached::find(cluster.dir())?.stop(&names)?;
    note(&format!("stopped {}", count(stopped, "node")));
    Ok(())
}

fn local_nodes(map: &ClusterMap) -> Result<Vec<String>, Error> {
    let mut hosts: Vec<&str> = map.nodes.iter().map(|node| node.host.as_str()).collect();
    hosts.sort_unstable();
    hosts.dedup();
    let (here, elsewhere): (Vec<&str>, _) = hosts.iter().partition(|host| is_this_machine(host));
    if here.is_empty() {
        return Err(Error::Input(format!(
            "this machine is none of the cluster's hosts ({}): run this on each of them, or \
             name a node with `waypoint serve`",
            elsewhere.join(", ")
        )));
    }
    let local = map.nodes.iter().filter(|node| here.contains(&node.host.as_str()));
    let local = local.filter(|node| node.membership != Membership::Removed);
    Ok(local.map(|node| node.name.clone()).collect())
}

/// Only a machine's own addresses can be bound.
pub fn is_this_machine(host: &str) -> bool {
    let addresses = (host, 0).to_socket_addrs();
    addresses.is_ok_and(|mut addresses| addresses.any(|address| UdpSocket::bind(address).is_ok()))
}

fn size(map: &ClusterMap) -> String {
    format!("{} and {}", count(map.nodes.len(), "node"), count(map.count_places(), "place"))
}
