//! Why a local cluster could not do as it was asked.

use std::io;
use std::process::ExitStatus;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The operating system refused.
    #[error("cannot {action}: {source}")]
    System { action: String, source: io::Error },
    /// `cluster init` failed, and said this.
    #[error("cannot make a cluster: {0}")]
    Init(String),
    /// There is no run of free ports that is long enough.
    #[error("cannot find free ports for {nodes} nodes: use fewer, or stop other clusters")]
    NoPorts { nodes: usize },
    /// A node ended without being asked to.
    #[error("node {node} stopped ({status}). Its log ends:\n{last_words}")]
    Died { node: String, status: ExitStatus, last_words: String },
    /// The cluster has no node with this number.
    #[error("there is no node n{0}")]
    NoSuchNode(usize),
    /// These nodes outlived even SIGKILL, as a process does while its disk hangs.
    #[error("still running after being killed: {}", .0.join(", "))]
    Stuck(Vec<String>),
}

/// For `map_err`: says what was being attempted.
pub(crate) fn cannot(action: impl Into<String>) -> impl FnOnce(io::Error) -> Error {
    |source| Error::System { action: action.into(), source }
}
