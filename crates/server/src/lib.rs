//! Runs one node on real sockets, a real disk and a real clock.

mod error;
pub mod transport;
mod usage;

use std::path::Path;

pub use error::ServeError;
pub use usage::Usage;

/// Runs the node named `node` of the cluster in `cluster_directory`, with all of its state under
/// `data_path`, until SIGTERM or SIGINT.
pub fn serve(_cluster_directory: &Path, _node: &str, _data_path: &Path) -> Result<(), ServeError> {
    Err(ServeError::NotBuilt)
}
