//! Switching to a later version.
//!
//! A fix that needs a version must also mend what earlier records have left, and the switch is the one point at which
//! every replica can. Version 14 mended nothing, so 15 does that for it too. What it does is part of the format.

use super::witness::Debt;
use super::{Event, State};
use crate::common::version::{VERSION_15, VERSION_16};
use crate::ids::Name;
use crate::launchers::LauncherState;

impl State {
    pub(super) fn switch_to(&mut self, version: u8, events: &mut Vec<Event>) {
        let earlier = std::mem::replace(&mut self.version, version);
        if earlier < VERSION_15 && version >= VERSION_15 {
            self.tell_of_earlier_mail();
            self.stop_earlier_deadlocks(events);
        }
        if earlier < VERSION_16 && version >= VERSION_16 {
            self.mark_timed_transactions();
            self.relist_what_was_heard();
            self.list_fewer_failed_children();
            self.tell_of_earlier_launchers();
            self.begin_recount();
        }
    }

    /// Under an earlier release, only a launcher's keepers heard of its end, and they may all be on the same nodes.
    fn tell_of_earlier_launchers(&mut self) {
        let has_ends = self.launchers.iter().any(|(_, it)| it.state != LauncherState::Sending);
        if has_ends && !self.owes_copies() {
            self.witness.debt = Debt::Launchers;
        } else if has_ends {
            self.witness.owe_copies();
        }
    }

    /// A leader's two states share their batches until one is changed, and a cluster that needs this switch may be nearly full.
    fn list_fewer_failed_children(&mut self) {
        for home in self.homes.values_mut() {
            if home.batches.active().values().any(|it| !it.children_of_running.is_empty()) {
                home.batches.active_mut().for_each(|(_, batch)| batch.keep_only_listed_children());
            }
        }
    }

    /// No second place knows of a message from outside that was sent before version 14.
    fn tell_of_earlier_mail(&mut self) {
        for launch in Vec::from_iter(self.launches_with_mail()) {
            self.witness.owe_copies();
            // A frozen place has handed its homes over as they were, and its successor owes these copies too.
            if let Some(home) = self.homes.get_mut(&launch.home)
                && !self.lifecycle.is_frozen()
            {
                home.copies.learn(&launch);
            }
        }
    }

    /// Before version 14, agents waited for ever for one that had been stopped, if `main` had ended. Nothing more
    /// happens to such a launch that would make the home look at it again.
    fn stop_earlier_deadlocks(&mut self, events: &mut Vec<Event>) {
        let homes = self.homes.iter().filter(|_| !self.lifecycle.is_frozen());
        let suspects = Vec::from_iter(homes.flat_map(|(id, home)| {
            let batches =
                home.batches.active().iter().filter(|(_, batch)| batch.failed_children > 0);
            let running = batches.flat_map(|(name, _)| home.records_in(name, Name::default()));
            running.filter(|(_, it)| !it.silenced.is_empty()).map(|(key, _)| (*id, key))
        }));
        for (home, key) in suspects {
            self.with_launch(home, &key, events, |launch, effects| {
                launch.stop_if_deadlocked_by_loss(effects)
            });
        }
    }
}
