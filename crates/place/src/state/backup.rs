//! What a place keeps for a backup.
//!
//! Every replica *pins* a copy of its state when it applies the cut. The copy is only in memory, and shares
//! whatever has not changed since. A replica that restarts from a later checkpoint has none, and the client
//! then reads another's.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use super::State;
use super::restore::Loading;
use crate::record::{BackupChange, CutStage};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BackupState {
    /// The latest backup that the place has taken part in, and how far it has got.
    pub reached: (u64, CutStage),
    #[serde(skip)]
    pinned: Pinned,
    pub(super) loading: Loading,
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

    /// What a backup holds of this state.
    pub fn without_secrets(&self) -> State {
        let mut state = self.clone();
        state.outside.bindings.blank_secrets();
        state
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
            BackupChange::Load(load) => self.load(load),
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
}
