//! The promises, checked. Nothing here looks inside a node except [`replicas`], [`elision`], [`memory`],
//! [`regions`], [`failover`], [`time_order`] and [`doubt`]: the rest judges what clients sent and what they got back.

pub mod doubt;
pub mod elision;
pub mod exclusions;
pub mod failover;
pub mod launch;
pub mod losses;
pub mod memory;
pub mod outcomes;
pub mod output;
pub mod regions;
pub mod replicas;
pub mod tickets;
pub mod time_order;

/// The result of a check. The error describes the promise that was broken.
pub type Checked = Result<(), String>;

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let is_kept: bool = $condition;
        if !is_kept {
            return Err(format!($($message)+));
        }
    };
}
pub(crate) use require;
