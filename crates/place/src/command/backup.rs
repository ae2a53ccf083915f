//! The commands that back a place up, and that load a backup into a place of a new cluster.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

/// A backup is sent, checksummed and stored in pieces of this size.
pub const PIECE_BYTES: usize = crate::store::pages::PAGE_BYTES;
/// A place loads several pieces at a time, because each load waits for a commit.
pub const LOAD_BYTES_MAX: usize = 4 * PIECE_BYTES;

/// A backup is named by its number. Each variant's comment begins with its reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupCommand {
    /// `Done`. The place will cut once the map says so. See `leader/backup.rs`.
    Prepare(u64),
    /// `Done`. Tells the metadata group that the backup's client is still at work.
    Renew(u64),
    /// `Done` once the backup has not been renewed for a while, and `Busy` until then.
    AwaitSilence(u64),
    /// `Piece`, `Behind`, `NoCopy` or `Released`, and `Busy` while the piece is being read. The replica that gets
    /// this answers it, whether or not it leads.
    Read { number: u64, offset: u64 },
    /// `Wants`, or `Done` once the place has its whole state.
    Load(Load),
}

/// A step in giving a new place the state from a backup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Load {
    /// The state needs this program.
    Program(ProgramHash),
    Piece {
        offset: u64,
        bytes: Bytes,
    },
    /// The pieces are the whole state, which has this size.
    Finish {
        size_bytes: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupReply {
    Piece(Box<Piece>),
    /// The replica has yet to apply the cut.
    Behind,
    /// The replica is past the cut, and has no copy of its state from then.
    NoCopy,
    /// The next piece to load begins at this offset.
    Wants(u64),
    /// The replica no longer has this piece, so its copy must be read from the start.
    Released,
}

/// A page of a place's state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    /// Replicas may encode one state differently, so pieces fit together only if they agree on this.
    pub encoding: u64,
    pub is_last: bool,
    /// The programs that the state needs. Only the first piece lists them.
    pub programs: Vec<ProgramHash>,
    pub bytes: Bytes,
}

impl Load {
    pub fn program(&self) -> Option<ProgramHash> {
        if let Load::Program(program) = self { Some(*program) } else { None }
    }

    pub fn size_bytes(&self) -> usize {
        if let Load::Piece { bytes, .. } = self { bytes.len() } else { 0 }
    }
}
