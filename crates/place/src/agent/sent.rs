//! A message that an owner sends to a launch's `main` from outside.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Answer, program_named_in};

use crate::ids::{LaunchKey, Name};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwnerMessage {
    pub launch: LaunchKey,
    /// A name that the client has chosen. A sender has one message under way at a time.
    pub sender: Name,
    /// Higher than that of the sender's previous message.
    pub number: u64,
    pub json: Bytes,
}

/// Whether a message in a mailbox is an owner's JSON, and not an agent's parcel.
pub fn is_json(message: &[u8]) -> bool {
    !message.is_empty() && program_named_in(message).is_none()
}

/// What `receive` gets for a message of either kind.
pub fn as_answer(message: Bytes) -> Answer {
    match is_json(&message) {
        true => Answer::Json(String::from_utf8_lossy(&message).into_owned()),
        false => Answer::Parcel(message),
    }
}

impl OwnerMessage {
    /// Names the sender and the launch together, within their batch.
    pub(crate) fn channel(&self) -> u128 {
        crate::ids::digest(&[self.launch.id.as_bytes(), self.sender.as_bytes()])
    }
}
