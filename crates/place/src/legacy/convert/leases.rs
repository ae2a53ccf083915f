//! Leases become launchers. A lease's renewal becomes its attempt, so a launcher that went on after it was
//! overtaken is not replaced, whichever places have heard that.

use std::collections::BTreeMap;

use super::Convert;
use crate::launchers::{Launcher, LauncherState, LauncherTag, Launchers};
use crate::legacy::{name_of_lease, v10};
use waypoint_place_v10::command::{Lease, LeaseState};

impl Convert for v10::home::leases::Leases {
    type New = Launchers;

    fn convert(self) -> Launchers {
        let (mut first_writes, mut last_finishes) = (BTreeMap::new(), BTreeMap::new());
        for ((batch, _), (lease, write)) in &self.all {
            if lease.clone().convert().state != LauncherState::Withdrawn {
                let first = first_writes.entry(batch).or_insert(write);
                *first = write.min(first);
            }
            if let (LeaseState::Finished, Some(fingerprint)) = (lease.state, lease.fingerprint) {
                let last = last_finishes.entry((batch, Some(fingerprint))).or_insert(write);
                *last = write.max(last);
            }
        }
        let mut launchers = Launchers::default();
        for ((batch, _), (lease, write)) in &self.all {
            let mut launcher = lease.clone().convert();
            // Nothing overtook an abandoned lease, because it failed no reader.
            if lease.state == LeaseState::Abandoned {
                if last_finishes.get(&(batch, lease.fingerprint)) > Some(&write) {
                    launcher.replaced_attempt = Some(launcher.tag.attempt);
                }
                let had_a_batch = first_writes.get(batch).is_some_and(|first| *first < write);
                if launcher.state == LauncherState::Withdrawn && had_a_batch {
                    launcher.state = LauncherState::Failed;
                }
            }
            launchers.learn(batch, launcher);
        }
        launchers
    }
}

impl Convert for Lease {
    type New = Launcher;

    fn convert(self) -> Launcher {
        let attempt = u32::try_from(self.renewal).unwrap_or(u32::MAX);
        let name = self.fingerprint.map(name_of_lease);
        // Any launcher could overtake a lease without a fingerprint, so that proves nothing.
        let is_replaced = self.state == LeaseState::Overtaken && name.is_some();
        let state = match (self.state, self.renewal, &name) {
            (LeaseState::Finished, ..) => LauncherState::Finished,
            (LeaseState::Abandoned, u64::MAX, Some(_)) => LauncherState::Closed,
            (LeaseState::Abandoned, ..u64::MAX, None) => LauncherState::Withdrawn,
            (LeaseState::Abandoned, ..) => LauncherState::Failed,
            _ => LauncherState::Sending,
        };
        let tag = LauncherTag { id: self.id, name, attempt };
        Launcher { tag, state, replaced_attempt: is_replaced.then_some(attempt) }
    }
}

#[cfg(test)]
mod tests {
    use super::LeaseState::{Abandoned, Expired, Finished, Sending};
    use super::*;
    use crate::launchers::{Roll, Sighting};

    /// A lease's id, renewal, state and fingerprint.
    type Write = (&'static str, u64, LeaseState, Option<u32>);

    /// Whether a reader would succeed, given what each place had been sent before the upgrade.
    fn is_whole(places: &[&[Write]]) -> bool {
        let mut roll = Roll::default();
        for writes in places {
            let mut leases = v10::home::leases::Leases::default();
            for &(id, renewal, state, fingerprint) in *writes {
                leases.write("b".into(), Lease { id: id.into(), renewal, state, fingerprint });
            }
            leases.convert().iter().for_each(|(_, it)| roll.add(Sighting::of(it.clone())));
        }
        roll.unfinished().all(|it| it.launcher.is_replaced())
    }

    #[test]
    fn an_unfinished_lease_is_missed_unless_a_true_repeat_had_finished() {
        let repeat = ("repeat", 3, Finished, Some(7));
        for state in [Sending, Expired, Abandoned] {
            let first = ("first", 2, state, Some(7));
            assert!(!is_whole(&[&[first]]));
            assert!(is_whole(&[&[first, repeat], &[first]]));
            assert!(!is_whole(&[&[repeat, first]]));
            assert!(!is_whole(&[&[first, ("other", 3, Finished, Some(8))]]));
            assert!(!is_whole(&[&[repeat, ("idle", 2, state, None)]]));
            assert_eq!(is_whole(&[&[("idle", 2, state, None), repeat]]), state == Abandoned);
        }
        let [before, after] = [2, 3].map(|renewal| ("first", renewal, Sending, Some(7)));
        assert!(!is_whole(&[&[before, repeat], &[before, repeat, after]]));
    }
}
