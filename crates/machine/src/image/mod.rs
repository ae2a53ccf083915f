//! Images: a machine, or a part of one, as bytes.
//!
//! An image is a [`header`] and an arena of objects, whose roots are the machine's frames and stack.
//! A *parcel* is the same with one value for its root. Restoring reads only the roots; the objects
//! become the heap's restored region, and are decoded and checked one by one as they are touched.
//! Saving again copies those that have not changed as they are. So a hop that touches a few of many
//! records costs about one copy of the image.
//!
//! - `codec` is the encoding of values and objects, which modules use too.
//! - `save` and `restore` handle whole machines, and `capture` parts of them.
//! - `arrival` gives the receiver of a message its own classes and other named objects.
//! - `frames` writes, reads and checks a continuation.
//! - `migrate` translates an image for a corrected program.

mod arrival;
mod capture;
mod codec;
mod frames;
mod header;
mod migrate;
mod restore;
mod save;
#[cfg(test)]
mod tests;

pub use arrival::NATIVES;
pub use capture::Captured;
pub use codec::{Arena, Context, Decoder, Encoder, Externals, Leaf, Locals, Names};
pub use header::program_named_in;
pub(crate) use migrate::{FINDERS_OF_METHODS, attribute};
pub use migrate::{Migration, Mismatch, edits};
pub(crate) use restore::read_identities;
pub use save::History;

use crate::error::{Cause, Interrupt};
use crate::module::ProgramHash;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImageError {
    /// The bytes do not begin as an image does.
    #[error("these bytes are not an image")]
    NotAnImage,
    /// Another version of Waypoint wrote it.
    #[error("the image has format version {0}, which this build cannot read")]
    Version(u8),
    /// The checksum does not match.
    #[error("the image has been damaged")]
    Damaged,
    /// It is to be restored with the program that it names.
    #[error("the image belongs to another program, {0}")]
    OtherProgram(ProgramHash),
    /// The live data does not fit the memory budget.
    #[error("the agent's state is over its memory budget")]
    OverBudget,
    /// No machine could have written it.
    #[error("the image is malformed: {0}")]
    Malformed(String),
}

impl From<Interrupt> for ImageError {
    fn from(interrupt: Interrupt) -> ImageError {
        match *interrupt.0 {
            Cause::Exhausted(_) => ImageError::OverBudget,
            Cause::Fault(message) => ImageError::Malformed(message),
            other => ImageError::Malformed(format!("{other:?}")),
        }
    }
}
