//! Claims: how the cluster makes sure that one id of a batch is launched only once.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::agent::launch::KnownLaunch;
use crate::ledger::Ledger;
use crate::sizes;
use waypoint_primitives::ids::{LaunchKey, Name, PlaceId, owner_of};

/// The ids that are taken at one registrar, by batch. They are kept until the batch is forgotten.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claims(pub BTreeMap<Name, BatchClaims>, Ledger);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BatchClaims(
    #[serde(deserialize_with = "waypoint_primitives::encoding::read_map")]
    pub  imbl::OrdMap<Name, Claim>,
);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub home: PlaceId,
    /// Whether the home has accepted the launch. From then on the claim never changes.
    pub is_confirmed: bool,
    /// The launch's arguments, in case the home is lost.
    pub arguments: Bytes,
    /// Whether the launch is known to have been cancelled.
    pub is_cancelled: bool,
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
                is_cancelled: claim.is_cancelled,
                ..KnownLaunch::new(key(id), claim.home)
            })
        })
    }

    /// Adds what another place knows of a launch, and returns whether the launch was unknown here.
    pub fn learn(&mut self, launch: &KnownLaunch) -> bool {
        let KnownLaunch { ref key, home, ref arguments, is_cancelled, .. } = *launch;
        let earlier = self.get(key).cloned();
        let is_new = earlier.is_none();
        let blank = Claim { home, is_confirmed: true, arguments: Bytes::new(), is_cancelled };
        let mut claim = earlier.unwrap_or(blank);
        if claim.home == home {
            claim.is_cancelled |= is_cancelled;
            if claim.arguments.is_empty() {
                claim.arguments = Bytes::copy_from_slice(arguments);
            }
            self.set(key, claim);
        }
        is_new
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
