//! Answering the inspect queries of `view.rs` from a place's committed state.

mod dump;
mod gather;
pub mod launch_counts;
pub mod place_summary;
mod walk;

pub(crate) use self::dump::PendingDump;
pub(crate) use self::gather::{Inspector, PendingView};
