//! Why a node could not start.

/// Why a node could not start.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// This build has no server.
    #[error("this build cannot serve yet")]
    NotBuilt,
}

impl ServeError {
    /// Whether the operator asked for something that cannot work, as opposed to the work failing.
    pub fn is_bad_input(&self) -> bool {
        false
    }
}
