//! Serving the state that a replica has pinned for a backup, piece by piece.
//!
//! The first read begins a source of pages, and each later one releases the pages before it. So a backup costs the
//! node a few pages for each place that is being read.

use std::time::Duration;

use waypoint_machine::ProgramHash;
use waypoint_place::{BackupReply, Moment, Piece, PlaceId, Rejection, Reply};

use super::Replica;
use super::interface::Output;
use super::view::View;
use crate::job::Work;
use crate::pages::PageSource;

/// Pages that nobody reads for so long are dropped, because their client has turned to another replica.
const UNREAD_MAX: Duration = Duration::from_secs(60);

/// The pages of the state that was pinned for a backup.
pub struct Export {
    number: u64,
    pub source: PageSource,
    read_at: Moment,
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
        let wanted = offset / view.settings.page_bytes as u64;
        self.export.take_if(|it| it.number != number || (wanted == 0 && it.source.first() > 0));
        if self.export.is_none() && wanted == 0 {
            // A JSON reader may take the id for a float.
            let id = u32::from_le_bytes(self.random.bytes()).into();
            let source = PageSource::new(id, pinned.without_secrets().into(), false);
            self.export = Some(Box::new(Export { number, source, read_at: view.now }));
        }
        let Some(Export { source, read_at, .. }) =
            self.export.as_deref_mut().filter(|it| it.source.first() <= wanted)
        else {
            return Reply::Backup(BackupReply::Released);
        };
        *read_at = view.now;
        source.release_before(wanted);
        let Some(page) = source.page(wanted) else { return Reply::Rejected(Rejection::Busy) };
        Reply::Backup(BackupReply::Piece(Box::new(Piece {
            encoding: source.id,
            is_last: page.is_last,
            programs: if wanted == 0 { source.programs.clone() } else { Vec::new() },
            bytes: page.bytes.clone(),
        })))
    }

    /// Reads ahead, frees pages that are no longer wanted, and ends a leadership that began while the cluster was
    /// loading a backup (`place/src/leader/restore.rs`).
    pub(super) fn advance_backup(&mut self, view: &View) {
        self.export.take_if(|export| {
            let pinned = self.place.state().current().and_then(|state| state.pinned());
            pinned.is_none_or(|(number, _)| number != export.number)
                || view.now.since(export.read_at) > UNREAD_MAX
        });
        if let Some(export) = &mut self.export
            && let Some(read) = export.source.poll_read(self.outputs.group, &view.settings)
        {
            self.outputs.push(Output::Job(Work::ReadPages(read)));
        }
        if self.place.is_loading() && !view.topology.map.is_loading() {
            self.raft.step_down();
        }
    }

    pub(super) fn pinned_programs(&self) -> impl Iterator<Item = ProgramHash> {
        let pinned = self.place.state().current().and_then(|state| state.pinned());
        pinned.into_iter().flat_map(|(_, state)| state.programs())
    }
}
