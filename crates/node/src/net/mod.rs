//! How a node talks to other nodes. This module knows nothing of replicas or of the rest of the node.
//!
//! | module | what it decides |
//! |---|---|
//! | `peers` | which neighbours are alive. [`Peers::send`] is the way in for every outgoing item |
//! | `window` | how many appends may be on their way to one neighbour |
//! | `outbox` | which items share a packet |
//! | `overlay` | which nodes an item passes through, if it does not go directly |
//! | `router` | which node leads each place |

mod flows;
mod outbox;
mod overlay;
mod peers;
mod router;
mod table;
mod window;

pub use self::flows::FAR_ROUND_TRIP_MIN;
pub use self::peers::{News, Peers};
pub use self::router::Router;
