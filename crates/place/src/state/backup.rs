//! What a place keeps for a backup, and how a backup's state replaces that of a new place.
//!
//! Every replica *pins* a copy of its state when it applies the cut. The copy is only in memory, and shares
//! whatever has not changed since. A replica that restarts from a later checkpoint has none, and the client
//! then reads another's.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::State;
use crate::command::Load;
use crate::record::{BackupChange, CutStage};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BackupState {
    /// The latest backup that the place has taken part in, and how far it has got.
    pub reached: (u64, CutStage),
    #[serde(skip)]
    pinned: Pinned,
    loading: Loading,
    /// Whether the place began from a backup, and has all of it.
    pub is_loaded: bool,
}

#[derive(Clone, Debug, Default)]
struct Pinned(Option<Arc<State>>);

/// Replicas agree whether or not they have a copy.
impl PartialEq for Pinned {
    fn eq(&self, _: &Pinned) -> bool {
        true
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Loading {
    programs: BTreeSet<ProgramHash>,
    pieces: Vec<Bytes>,
    size_bytes: u64,
}

impl BackupState {
    pub fn loading_bytes(&self) -> u64 {
        self.loading.size_bytes
    }

    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.loading.programs.iter().copied()
    }
}

impl State {
    /// The number of the backup that is under way, and the state at its cut, if this replica has that.
    pub fn pinned(&self) -> Option<(u64, &State)> {
        Some((self.backup.reached.0, self.backup.pinned.0.as_deref()?))
    }

    pub fn is_past_cut(&self, number: u64) -> bool {
        self.backup.reached >= (number, CutStage::Cut)
    }

    pub(super) fn apply_backup(&mut self, change: BackupChange) {
        match change {
            BackupChange::Reach(number, stage) => {
                self.reach(number, stage);
                self.backup.pinned.0 = (stage == CutStage::Cut).then(|| Arc::new(self.clone()));
            }
            BackupChange::Load(Load::Program(program)) => {
                self.backup.loading.programs.insert(program);
            }
            BackupChange::Load(Load::Piece { bytes, .. }) => {
                self.backup.loading.size_bytes += bytes.len() as u64;
                self.backup.loading.pieces.push(bytes);
            }
            BackupChange::Load(Load::Finish { .. }) => self.finish_loading(),
        }
    }

    /// Pins nothing, which is all that a speculative state needs.
    pub(crate) fn reach(&mut self, number: u64, stage: CutStage) {
        (self.backup.reached, self.backup.pinned.0) = ((number, stage), None);
        if stage == CutStage::Cut {
            // A replica that gets the earlier records late must still get these residents' images.
            self.residents.first_elidable = self.residents.next_id();
        }
    }

    /// Pieces that are not a whole state of this place are dropped.
    fn finish_loading(&mut self) {
        let Loading { programs, pieces, size_bytes } = std::mem::take(&mut self.backup.loading);
        let mut bytes = Vec::with_capacity(size_bytes as usize);
        pieces.into_iter().for_each(|piece| bytes.extend_from_slice(&piece));
        if let Ok(mut state) = State::decode(&bytes)
            && state.id == self.id
            && state.programs().is_subset(&programs)
        {
            state.backup = BackupState { is_loaded: true, ..BackupState::default() };
            *self = state;
        }
    }
}
