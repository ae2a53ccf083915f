//! How changes apply to a registrar's claims. `home/claims.rs` explains them.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Item, State};
use crate::agent::launch::{ClaimedLaunch, KnownLaunch, NewLaunch};
use crate::home::{Claim, Verdict};
use crate::letter::Letter;
use waypoint_primitives::ids::PlaceId;

impl State {
    /// Takes the launch's id, and offers the launch to its home.
    pub(super) fn claim(&mut self, registrar: PlaceId, launch: NewLaunch) {
        let (key, home) = (&launch.terms.launch, launch.terms.home);
        let claims = &mut self.homes.entry(registrar).or_default().claims;
        // A leader never claims an id twice. If a false record does, the first claim still wins.
        if claims.get(key).is_some() {
            return;
        }
        // The claim outlasts the record that brought the arguments, and must not keep all of it alive.
        let arguments = Bytes::copy_from_slice(&launch.arguments);
        claims.set(key, Claim { home, is_confirmed: false, arguments, is_cancelled: false });
        let is_batch_cancelled = self.cancellations.cancelled_batches.contains(&key.batch);
        let claimed = ClaimedLaunch { registrar, launch, is_batch_cancelled };
        match self.witness.place.filter(|_| self.homes.contains_key(&home)) {
            Some(witness) => self.wait_for_witness(witness, claimed),
            None => self.outbox.push(home, Item::Launch(Box::new(claimed))),
        }
    }

    pub(super) fn settle_claim(&mut self, claimed: &ClaimedLaunch, verdict: Verdict) {
        let key = &claimed.launch.terms.launch;
        let Some(registrar) = self.homes.get_mut(&claimed.registrar) else { return };
        // The batch may have been forgotten meanwhile, and the claim with it.
        let Some(claim) = registrar.claims.get(key).cloned() else { return };
        match verdict {
            Verdict::Accepted => registrar.claims.set(key, Claim { is_confirmed: true, ..claim }),
            Verdict::Refused(_) => registrar.claims.remove(key),
        }
    }

    /// Records a claim for each of these launches that lacks one, and returns those launches.
    pub(super) fn restore_claims(
        &mut self,
        registrar: PlaceId,
        mut launches: Vec<KnownLaunch>,
    ) -> Vec<KnownLaunch> {
        let claims = &mut self.homes.entry(registrar).or_default().claims;
        launches.retain(|it| !self.forgotten.contains(&it.key.batch) && claims.learn(it));
        launches
    }

    /// A replica of a lost place has named launches whose homes are lost. Each one that the rest of
    /// the cluster knows nothing of is claimed now, and its home's stand-in gives it an outcome.
    pub(super) fn salvage(&mut self, registrar: PlaceId, launches: Vec<KnownLaunch>) {
        launches.iter().for_each(|launch| self.hear_of_doubt(launch));
        let mut by_home: BTreeMap<PlaceId, Vec<_>> = BTreeMap::new();
        for launch in self.restore_claims(registrar, launches) {
            by_home.entry(launch.home).or_default().push(launch);
        }
        for (home, launches) in by_home {
            self.outbox.push(home, Item::letter(Letter::LostRecords(launches)));
        }
    }
}
