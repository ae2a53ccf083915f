//! How changes apply to a registrar's claims. `home/claims.rs` explains them.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Event, Item, State};
use crate::agent::launch::{ClaimedLaunch, KnownLaunch, NewLaunch};
use crate::handoff::letter::Letter;
use crate::home::{Claim, Verdict};
use crate::ids::PlaceId;

impl State {
    /// Takes the launch's id, and offers the launch to its home.
    pub(super) fn claim(&mut self, registrar: PlaceId, launch: NewLaunch, events: &mut Vec<Event>) {
        let (key, home) = (&launch.terms.launch, launch.terms.home);
        let claims = &mut self.home_mut(registrar).claims;
        // A leader never claims an id twice. If a false record does, the first claim still wins.
        if claims.get(key).is_some() {
            return;
        }
        // The claim outlasts the record that brought the arguments, and must not keep all of it alive.
        let arguments = Bytes::copy_from_slice(&launch.arguments);
        claims.add(
            key,
            Claim {
                home,
                is_confirmed: false,
                arguments,
                cancellation: None,
                fingerprint: launch.fingerprint,
            },
        );
        self.note_launcher(&key.batch, launch.launcher.as_deref());
        let is_batch_cancelled = self.cancellations.cancelled_batches.contains(&key.batch);
        let claimed = ClaimedLaunch { registrar, launch, is_batch_cancelled };
        match self.witness.place.filter(|_| self.homes.contains_key(&home)) {
            Some(witness) => self.wait_for_witness(witness, claimed, events),
            None => self.outbox.push(home, Item::Launch(Box::new(claimed)), events),
        }
    }

    pub(super) fn settle_claim(&mut self, claimed: &ClaimedLaunch, verdict: Verdict) {
        let key = &claimed.launch.terms.launch;
        // A lost home has given no verdict, so it may have accepted the launch long ago.
        let is_lost = self.loss_recovery.is_lost(claimed.launch.terms.home);
        let start = self.start_for_claims().filter(|_| !is_lost);
        let Some(registrar) = self.homes.get_mut(&claimed.registrar) else { return };
        // The batch may have been forgotten meanwhile, and the claim with it.
        match verdict {
            Verdict::Accepted => registrar.claims.confirm(key, start),
            Verdict::Refused(_) => {
                registrar.claims.remove(key);
                if !self.has_own_claims_in(&key.batch) {
                    self.drop_list_of_homes(&key.batch);
                }
            }
        }
    }

    /// Records a claim for each of these launches that lacks one, and returns those launches.
    pub(super) fn restore_claims(
        &mut self,
        registrar: PlaceId,
        mut launches: Vec<KnownLaunch>,
    ) -> Vec<KnownLaunch> {
        launches.retain(|it| {
            !self.forgotten.contains(&it.key.batch) && self.home_mut(registrar).claims.learn(it)
        });
        launches.iter().for_each(|it| self.drop_list_of_homes(&it.key.batch));
        launches
    }

    /// A replica of a lost place has named launches whose homes are lost. Each one that the rest of
    /// the cluster knows nothing of is claimed now, and its home's stand-in gives it an outcome.
    pub(super) fn salvage(
        &mut self,
        registrar: PlaceId,
        launches: Vec<KnownLaunch>,
        events: &mut Vec<Event>,
    ) {
        launches.iter().for_each(|launch| self.hear_of_doubt(launch));
        let mut by_home: BTreeMap<PlaceId, Vec<_>> = BTreeMap::new();
        for launch in self.restore_claims(registrar, launches) {
            by_home.entry(launch.home).or_default().push(launch);
        }
        for (home, launches) in by_home {
            self.outbox.push(home, Item::letter(Letter::LostRecords(launches)), events);
        }
    }
}
