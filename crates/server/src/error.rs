//! Why a node could not start.

use std::io;
use std::path::PathBuf;

use waypoint_node::StartError;

use crate::data_directory::{FORMAT, FORMAT_MIN};
use crate::log::LogError;
use crate::transport::TransportError;

/// Why a node could not start.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// The port of the HTTP API cannot be opened.
    #[error(
        "cannot listen for clients on {address}: {source}; stop whatever holds that port, or make \
         the cluster with another --base-port"
    )]
    HttpPort { address: std::net::SocketAddr, source: io::Error },
    /// The cluster directory cannot be read, or has no such node.
    #[error(transparent)]
    Cluster(#[from] waypoint_config::Error),
    /// The configuration file, or the variable that overrides it, has a mistake.
    #[error("cannot use {origin}: {reason}; correct it, or remove it to use the defaults")]
    Configuration { origin: String, reason: String },
    /// The operating system refused something in the data directory.
    #[error("cannot use {path} as a data directory: {source}")]
    DataUnusable { path: PathBuf, source: io::Error },
    /// Another process holds the data directory's lock.
    #[error(
        "the data directory {path} is in use by another process; \
         stop that one first, or name another directory with --data"
    )]
    DataInUse { path: PathBuf },
    /// The data directory belongs to a node of another cluster.
    #[error(
        "the data directory {path} belongs to another cluster ({cluster}), and was left as it is; \
         name this node's own directory, or an empty one, with --data"
    )]
    DataOfAnotherCluster { path: PathBuf, cluster: String },
    /// The data directory belongs to another node of this cluster.
    #[error(
        "the data directory {path} belongs to node {node}, and was left as it is; \
         name this node's own directory, or an empty one, with --data"
    )]
    DataOfAnotherNode { path: PathBuf, node: String },
    /// The data directory was written by a release with another layout.
    #[error(
        "the data directory {path} is in format {format} and this binary reads formats {FORMAT_MIN} to \
         {FORMAT}, so it was left as it is; run the release that wrote it"
    )]
    DataOfAnotherVersion { path: PathBuf, format: u32 },
    /// The cluster's upgrade has been finalized, and this binary is from before it.
    #[error(
        "the cluster uses format {0}, and this binary only knows those up to {FORMAT}; run the newer release"
    )]
    ClusterOfAnotherVersion(u8),
    /// The cluster is too old to be upgraded while it runs.
    #[error(
        "an earlier release is running on {nodes}, in a cluster that is too old to be upgraded one node \
         at a time. This node's data was left as it is, so that release can still run on it. To upgrade, \
         stop all nodes, and then start each with this release"
    )]
    EarlierReleaseRuns { nodes: String },
    /// The log's checksums are right but its contents cannot be used, and another release last ran
    /// on it.
    #[error(
        "this binary cannot read the log in {path} ({reason}), so it was left as it is. It last ran \
         under {release}: start that release again, which will tell whether the log is damaged"
    )]
    DataOfAnotherRelease { path: PathBuf, release: String, reason: String },
    /// The data is damaged, and some places have no other replica from which to recover it.
    #[error(
        "the data in {path} cannot be trusted: {reason}. It is the only copy of some places, so it \
         was left as it is; restore a backup with `waypoint cluster restore`, or make a new cluster"
    )]
    OnlyCopyDamaged { path: PathBuf, reason: String },
    /// The cluster's only node has less data than it once had.
    #[error(
        "the data in {path} lacks writes that this node has confirmed, and there is no other copy; \
         mount or restore the right disk, or delete {watermark} to go on from what is left. If \
         nothing is, use `waypoint cluster restore` or `cluster init`"
    )]
    OnlyCopyLost { path: PathBuf, watermark: PathBuf },
    /// The store is damaged, or the operating system refused to let it be opened.
    #[error("cannot open {path}: {source}")]
    StoreUnreadable { path: PathBuf, source: waypoint_engine::Error },
    /// The operating system refused to let the log be read.
    #[error("the log in {path} cannot be read: {source}")]
    LogUnreadable { path: PathBuf, source: LogError },
    /// The log was read, but the node cannot start from it.
    #[error(transparent)]
    Node(#[from] StartError),
    /// The port for peers cannot be opened.
    #[error(transparent)]
    Transport(#[from] TransportError),
    /// The operating system refused a thread, a signal handler or randomness.
    #[error("cannot start the node: {0}")]
    System(#[from] io::Error),
}

impl ServeError {
    /// Whether the operator asked for something that cannot work, as opposed to the work failing.
    /// A supervisor should not try such a start again.
    pub fn is_bad_input(&self) -> bool {
        if let Self::DataUnusable { source, .. } = self {
            return !matches!(
                source.kind(),
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
            );
        }
        !matches!(
            self,
            Self::OnlyCopyDamaged { .. }
                | Self::OnlyCopyLost { .. }
                | Self::LogUnreadable { .. }
                | Self::StoreUnreadable { .. }
                | Self::Node(_)
                | Self::System(_)
        )
    }
}
