//! How a place learns of launchers, and whether it knows that a batch exists.

use std::collections::BTreeSet;

use super::{Item, State};
use crate::handoff::letter::Letter;
use crate::ids::Name;
use crate::launchers::{Launcher, LauncherState, LauncherTag};

const LAUNCHERS_PER_LETTER_MAX: usize = 1024;

impl State {
    pub(super) fn learn_launchers(&mut self, copies: impl IntoIterator<Item = (Name, Launcher)>) {
        for (batch, launcher) in copies {
            if !self.forgotten.contains(&batch) {
                self.launchers.learn(&batch, launcher);
            }
        }
    }

    /// Whoever knows of a launch also knows that its launcher has begun.
    pub(super) fn note_launcher(&mut self, batch: &Name, tag: Option<&LauncherTag>) {
        self.learn_launchers(tag.map(|tag| (batch.clone(), Launcher::begun(tag.clone()))));
    }

    /// All that this place knows of launchers, for when a retirement or a loss may have left no other copy.
    pub(super) fn copies_of_launchers(&self) -> Vec<Letter> {
        let handed_over = self.handovers.values().flat_map(|handover| handover.launchers.iter());
        let all = self.launchers.iter().chain(handed_over);
        let all = Vec::from_iter(all.map(|(batch, launcher)| (batch.clone(), launcher.clone())));
        all.chunks(LAUNCHERS_PER_LETTER_MAX).map(|part| Letter::Launchers(part.to_vec())).collect()
    }

    /// Whether any of these launchers has a launch that is claimed here, and may yet reach its home.
    pub(crate) fn has_claims_in_doubt(&self, batch: &Name, launchers: &BTreeSet<Name>) -> bool {
        let offered = self.outbox.iter().filter_map(|(_, _, item)| match item {
            Item::Launch(claimed) => Some(&**claimed),
            _ => None,
        });
        offered.chain(self.witness.waiting_launches()).any(|claimed| {
            claimed.launch.terms.launch.batch == *batch
                && claimed.launch.launcher.as_ref().is_some_and(|tag| launchers.contains(&tag.id))
        })
    }

    /// Whether a launcher, other than the one with this id, shows that the batch exists.
    pub(crate) fn has_launchers(&self, batch: &Name, except: Option<&Name>) -> bool {
        let mut all = self.launchers.of(batch);
        all.any(|it| it.state != LauncherState::Withdrawn && Some(&it.tag.id) != except)
    }

    /// Whether anything here but that launcher shows that the batch exists, or did until it was forgotten.
    pub(crate) fn knows_batch(&self, batch: &Name, except: Option<&Name>) -> bool {
        self.forgotten.contains(batch)
            || self.cancellations.cancelled_batches.contains(batch)
            || self.has_launchers(batch, except)
            || self.loss_recovery.batches.contains(batch)
            || self
                .homes
                .values()
                .any(|home| home.knows_batch(batch) || home.may_lack_launches_of(batch))
    }
}
