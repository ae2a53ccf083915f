//! The numbers that match responses to requests.

use serde::{Deserialize, Serialize};

/// Identifies a request. The host chooses the number, which must be below 2⁶³ and unique within one
/// run.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RequestId(pub u64);

impl RequestId {
    const OWN: u64 = 1 << 63;

    /// For a request that the node makes of itself.
    pub(crate) fn own(number: u64) -> RequestId {
        RequestId(RequestId::OWN | number)
    }

    pub(crate) fn is_own(self) -> bool {
        self.0 >= RequestId::OWN
    }
}
