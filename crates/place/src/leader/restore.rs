//! A leader in a cluster that is being restored from a backup.
//!
//! While the map says that the cluster is *loading*, a leader only commits the pieces of its place's state, so
//! they reach the replicas as any record does. The last piece replaces the whole state, of which this leader's
//! queues and clock know nothing. It therefore never does other work, and steps down when the loading ends.
//!
//! The cluster is then *paused* until the operator resumes it. Its places serve clients, but run no agent.

use super::Leader;
use super::command::CommandResult;
use crate::command::{BackupReply, Load, Rejection, Reply};
use crate::common::directory::Restoration;
use crate::handoff::message::{Body, Cargo, CargoKind, Message};
use crate::host::Context;
use crate::ids::{Moment, PlaceId};
use crate::record::{BackupChange, Change};

/// A place takes no more pieces while this much of them waits for a flush.
const UNFLUSHED_BYTES_MAX: u64 = 256 << 20;

/// The metadata group, which no directory lists, is not restored.
pub(super) fn restoration_of(place: PlaceId, context: Context<'_>) -> Option<Restoration> {
    context.directory.restoration.filter(|_| context.directory.listing(place).is_some())
}

impl Leader {
    pub fn is_loading(&self) -> bool {
        self.restoration == Some(Restoration::Loading)
    }

    pub(super) fn may_run_agents(&self) -> bool {
        self.restoration.is_none()
    }

    /// An agent that is accepted runs at once, so a paused place leaves its offer to be repeated.
    pub(super) fn ignores_until_resumed(&self, message: &Message) -> bool {
        let is_hop = matches!(
            message.body,
            Body::Offer { cargo: Cargo::Agent(_), .. } | Body::Probe { kind: CargoKind::Hop, .. }
        );
        self.is_loading() || (is_hop && !self.may_run_agents())
    }

    pub(super) fn deadline_of_inputs(&self, now: Moment) -> Option<Moment> {
        let work = (self.inputs.len() > 0 && self.can_work()).then_some(now);
        work.or(self.draft.next_deadline(now))
    }

    pub(super) fn load(&mut self, context: Context<'_>, load: Load) -> CommandResult {
        let invalid = |reason: &str| Err(Rejection::Invalid(reason.to_owned()));
        let backup = &self.draft.state().backup;
        let wanted = backup.loading_bytes();
        let unflushed_bytes = self.draft.state().loaded_pages().memory_bytes();
        match load {
            _ if backup.is_loaded => return Ok(Reply::Done),
            _ if !self.is_loading() => return invalid("the cluster is not being restored"),
            Load::Piece { offset, .. } | Load::Finish { size_bytes: offset }
                if offset != wanted => {}
            Load::Piece { .. } if context.is_short_of_disk => return Err(Rejection::ShortOfDisk),
            Load::Piece { .. } if context.room.memory.is_some_and(|it| it.free_mib < 0) => {
                return Err(Rejection::ShortOfMemory);
            }
            Load::Piece { .. } if unflushed_bytes > UNFLUSHED_BYTES_MAX => {
                return Err(Rejection::Busy);
            }
            Load::Program(_) | Load::Piece { .. } => {
                self.draft.change(Change::Backup(BackupChange::Load(load)))
            }
            Load::Finish { .. } => {
                self.draft.change(Change::Backup(BackupChange::Load(load)));
                if !self.draft.state().backup.is_loaded {
                    return invalid("what it was sent is not its whole state and all its programs");
                }
                self.draft.raise_version(context.directory.cluster_version);
                self.begin_lapse();
                return Ok(Reply::Done);
            }
        }
        Ok(Reply::Backup(BackupReply::Wants(self.draft.state().backup.loading_bytes())))
    }
}
