//! A message from outside, for a launch's `main`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Json, Problem, check_name, check_size};

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Message {
    pub value: Json,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub once: Option<SendOnce>,
}

/// Names a message, so that it arrives once however often it is sent, and to whichever nodes.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SendOnce {
    /// Any name that no other sender to this launch uses.
    pub sender: String,
    /// Higher than that of the sender's last message, with one under way at a time.
    #[serde(default)]
    pub number: u64,
}

impl Message {
    pub fn check(&self) -> Result<(), Problem> {
        self.once.iter().try_for_each(|once| check_name("a sender's name", &once.sender))?;
        check_size("a message", self.value.text().len())
    }
}

impl SendOnce {
    /// The first message of a sender that is named by these random bits.
    pub fn first(bits: [u8; 16]) -> SendOnce {
        SendOnce { sender: format!("{:x}", u128::from_le_bytes(bits)), number: 0 }
    }
}
