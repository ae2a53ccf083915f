//! Serving the state that a replica has pinned for a backup, piece by piece.
//!
//! The first read has the state encoded on a worker thread. The bytes are kept until their last piece has been
//! read, so a client that reads one place at a time costs the node one encoded place.

use std::time::Duration;

use waypoint_machine::ProgramHash;
use waypoint_place::{BackupReply, Moment, PIECE_BYTES, Piece, PlaceId, Rejection, Reply};

use super::Replica;
use super::interface::Output;
use super::view::View;
use crate::job::{Purpose, Work};
use crate::packet::Snapshot;

/// An encoding that nobody reads for so long is dropped, because its client has turned to another replica.
const UNREAD_MAX: Duration = Duration::from_secs(60);

/// The encoding of the state that was pinned for a backup.
pub struct Export {
    number: u64,
    /// See [`Piece::encoding`].
    encoding: u64,
    /// With the time at which it was last read. It is `None` until the worker is done.
    encoded: Option<(Snapshot, Moment)>,
}

impl Replica {
    pub(super) fn read_backup(
        &mut self,
        view: &View,
        at: PlaceId,
        number: u64,
        offset: u64,
    ) -> Reply {
        // A successor has no copy of the place that it answers for.
        if at != self.outputs.group.place() {
            return Reply::Backup(BackupReply::NoCopy);
        }
        let Some(state) = self.place.state().current().filter(|it| it.is_past_cut(number)) else {
            return Reply::Backup(BackupReply::Behind);
        };
        let Some((_, pinned)) = state.pinned().filter(|(pinned, _)| *pinned == number) else {
            return Reply::Backup(BackupReply::NoCopy);
        };
        let Some(export) = self.export.as_mut().filter(|it| it.number == number) else {
            let encoding = u32::from_le_bytes(self.random.bytes()).into();
            self.export = Some(Box::new(Export { number, encoding, encoded: None }));
            self.outputs.push(Output::Job(Work::Encode {
                group: self.outputs.group,
                purpose: Purpose::Backup { encoding },
                position: self.raft.applied(),
                state: Box::new(pinned.clone().into()),
            }));
            return Reply::Rejected(Rejection::Busy);
        };
        let Some((Snapshot { data, programs, .. }, read_at)) = &mut export.encoded else {
            return Reply::Rejected(Rejection::Busy);
        };
        *read_at = view.now;
        let start = offset.min(data.len() as u64) as usize;
        let end = data.len().min(start + PIECE_BYTES);
        let piece = Piece {
            encoding: export.encoding,
            total_bytes: data.len() as u64,
            programs: if offset == 0 { programs.clone() } else { Vec::new() },
            bytes: data.slice(start..end),
        };
        if end == data.len() {
            self.export = None;
        }
        Reply::Backup(BackupReply::Piece(Box::new(piece)))
    }

    pub(super) fn handle_backup_encoded(&mut self, view: &View, encoding: u64, snapshot: Snapshot) {
        if let Some(export) = self.export.as_mut().filter(|it| it.encoding == encoding) {
            export.encoded = Some((snapshot, view.now));
        }
    }

    /// Frees an encoding that is no longer wanted, and ends a leadership that began while the cluster was
    /// loading a backup (`place/src/leader/restore.rs`).
    pub(super) fn advance_backup(&mut self, view: &View) {
        self.export.take_if(|export| {
            let pinned = self.place.state().current().and_then(|state| state.pinned());
            pinned.is_none_or(|(number, _)| number != export.number)
                || export.encoded.as_ref().is_some_and(|(_, at)| view.now.since(*at) > UNREAD_MAX)
        });
        if self.place.is_loading() && !view.topology.map.is_loading() {
            self.raft.step_down();
        }
    }

    pub(super) fn pinned_programs(&self) -> impl Iterator<Item = ProgramHash> {
        let pinned = self.place.state().current().and_then(|state| state.pinned());
        pinned.into_iter().flat_map(|(_, state)| state.programs())
    }
}
