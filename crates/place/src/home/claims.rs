//! Claims: how the cluster makes sure that one id of a batch is launched only once.
//!
//! A launch's record lives at its *home*, which is the place where it starts. A repeat of the launch
//! may name another first place, so the home alone cannot recognise a repeat. Every launch therefore
//! goes first to its *registrar*, a place that is chosen by a hash of the batch and the id:
//!
//! ```text
//! client ── launch ──▶ registrar ── offer ──▶ home     the registrar commits a claim on the id
//! client ◀── done ──── registrar ◀─ verdict ─ home     the home commits the launch's record
//! ```
//!
//! The client is answered only once the home has the launch, so an acknowledged launch no longer
//! needs its registrar. If the home refuses it, the claim is dropped and the client tries again. A later
//! launch with the id is acknowledged only if it has the same home and the same fingerprint.
//!
//! The claim and the record are two traces of one launch. When either place is lost, the loss recovery
//! rebuilds its half from the other. If one place holds both, a second place keeps a copy of the claim
//! (`state/witness.rs`).

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::agent::cancellation::Cancellation;
use crate::agent::fingerprint::Fingerprint;
use crate::agent::launch::KnownLaunch;
use crate::common::ledger::Ledger;
use crate::common::sizes;
use crate::ids::{LaunchKey, Name, PlaceId, owner_of};

/// The ids that are taken at one registrar, by batch. They are kept until the batch is forgotten.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claims(BTreeMap<Name, BatchClaims>, Ledger);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct BatchClaims(
    #[serde(deserialize_with = "crate::common::encoding::read_map")] imbl::OrdMap<Name, Claim>,
);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub home: PlaceId,
    /// Whether the home has accepted the launch. From then on the claim never changes.
    pub is_confirmed: bool,
    /// The launch's arguments, in case the home is lost. They are dropped once its outcome has two copies.
    pub arguments: Bytes,
    /// How the launch is known to have been cancelled, if at all.
    pub cancellation: Option<Cancellation>,
    pub fingerprint: Fingerprint,
}

impl Claim {
    fn size_bytes(&self, id: &Name) -> usize {
        sizes::CLAIM + id.len() + self.arguments.len()
    }
}

impl Claims {
    pub fn bytes(&self) -> &Ledger {
        &self.1
    }

    pub fn get(&self, key: &LaunchKey) -> Option<&Claim> {
        self.0.get(&key.batch)?.0.get(&key.id)
    }

    /// The launches whose claims are confirmed, or with `false`, those whose claims are not.
    pub fn launches(&self, is_confirmed: bool) -> impl Iterator<Item = KnownLaunch> {
        self.0.iter().flat_map(move |(batch, claims)| {
            let key = |id: &Name| LaunchKey { batch: batch.clone(), id: id.clone() };
            let wanted = claims.0.iter().filter(move |(_, it)| it.is_confirmed == is_confirmed);
            wanted.map(move |(id, claim)| KnownLaunch {
                arguments: claim.arguments.clone(),
                cancellation: claim.cancellation,
                fingerprint: claim.fingerprint,
                ..KnownLaunch::new(key(id), claim.home)
            })
        })
    }

    /// Adds what another place knows of a launch, and returns whether the launch was unknown here.
    pub fn learn(&mut self, launch: &KnownLaunch) -> bool {
        let KnownLaunch { ref key, home, ref arguments, cancellation, fingerprint, .. } = *launch;
        let earlier = self.get(key).cloned();
        let is_new = earlier.is_none();
        let blank =
            Claim { home, is_confirmed: true, arguments: Bytes::new(), cancellation, fingerprint };
        let mut claim = earlier.unwrap_or(blank);
        if claim.home == home {
            claim.cancellation = Cancellation::strongest([claim.cancellation, cancellation]);
            claim.fingerprint = claim.fingerprint.or(fingerprint);
            if claim.arguments.is_empty() {
                claim.arguments = Bytes::copy_from_slice(arguments);
            }
            self.set(key, claim);
        }
        is_new
    }

    /// Returns the size of the arguments that it has dropped.
    pub fn drop_arguments(&mut self, batch: &Name, id: &Name) -> usize {
        // To ask for a change would copy a part of the tree, even if the id is not in it.
        let claims = self.0.get_mut(batch).filter(|claims| claims.0.contains_key(id));
        let Some(claim) = claims.and_then(|claims| claims.0.get_mut(id)) else { return 0 };
        let bytes = std::mem::take(&mut claim.arguments).len();
        self.1.subtract(owner_of(batch), bytes);
        bytes
    }

    /// The size of the claims when they are encoded. This takes time in proportion to their number.
    pub fn size_bytes(&self) -> u64 {
        postcard::experimental::serialized_size(self).expect("claims can be encoded") as u64
    }

    pub fn batch_names(&self) -> impl Iterator<Item = Name> {
        self.0.keys().cloned()
    }

    pub fn forget(&mut self, batch: &Name) {
        let claims = self.0.remove(batch).unwrap_or_default().0;
        self.1.subtract(owner_of(batch), claims.iter().map(|(id, it)| it.size_bytes(id)).sum());
    }

    pub fn set(&mut self, key: &LaunchKey, claim: Claim) {
        let new_bytes = claim.size_bytes(&key.id);
        let old = self.0.entry(key.batch.clone()).or_default().0.insert(key.id.clone(), claim);
        self.1.replace(key.owner(), old.map_or(0, |old| old.size_bytes(&key.id)), new_bytes);
    }

    pub fn remove(&mut self, key: &LaunchKey) {
        let Some(claims) = self.0.get_mut(&key.batch) else { return };
        let old = claims.0.remove(&key.id);
        self.1.subtract(key.owner(), old.map_or(0, |old| old.size_bytes(&key.id)));
        if claims.0.is_empty() {
            self.0.remove(&key.batch);
        }
    }
}
