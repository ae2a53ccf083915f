//! Whether the operator has saved the tables of a retiring place.
//!
//! Safety rests on the revision alone: any write changes it, and so does a new leader, who knows of no
//! save. Pausing the writes only lets a save finish at a place that is still being written to.

use std::time::Duration;

use crate::command::{Revision, SaveCommand, Saving};
use crate::handoff::letter::Letter;
use crate::handoff::message::Cargo;
use crate::ids::Moment;
use crate::store::tables::{Tables, is_write};

/// Writes go on this long after the operator's command was interrupted.
const PAUSE: Duration = Duration::from_secs(5);

pub(super) struct TableSaving {
    /// Drawn at random for each leadership.
    leadership: u64,
    saved: Option<Revision>,
    paused_until: Moment,
}

impl TableSaving {
    pub(super) fn new(seed: [u8; 32]) -> TableSaving {
        let hash = blake3::keyed_hash(&seed, b"revisions");
        let leadership = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"));
        TableSaving { leadership, saved: None, paused_until: Moment::default() }
    }

    pub(super) fn handle(&mut self, command: SaveCommand, tables: &Tables, now: Moment) -> Saving {
        let revision = self.revision(tables);
        self.paused_until = now + PAUSE;
        if command == SaveCommand::Confirm(revision) {
            self.saved = Some(revision);
        }
        match self.saved == Some(revision) {
            true => Saving::Saved,
            false => Saving::Due { revision, tables: tables.names().cloned().collect() },
        }
    }

    pub(super) fn has_saved(&self, tables: &Tables) -> bool {
        self.saved == Some(self.revision(tables))
    }

    pub(super) fn pauses_writes(&self, now: Moment) -> bool {
        now < self.paused_until
    }

    /// Whether this is a write by an agent elsewhere, which must be left for its source to offer again.
    pub(super) fn pauses(&self, cargo: &Cargo, now: Moment) -> bool {
        self.pauses_writes(now)
            && matches!(cargo, Cargo::Letter(letter)
                if matches!(&**letter, Letter::TableCall { operation, .. } if is_write(operation)))
    }

    fn revision(&self, tables: &Tables) -> Revision {
        Revision([self.leadership, tables.last_write_version()])
    }
}
