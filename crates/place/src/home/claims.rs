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

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::agent::cancellation::Cancellation;
use crate::agent::fingerprint::Fingerprint;
use crate::agent::launch::KnownLaunch;
use crate::agent::particulars::{attach_start, detach_start};
use crate::common::ledger::Ledger;
use crate::common::sizes;
use crate::ids::{LaunchKey, Name, PlaceId, Timestamp, owner_of};
use crate::store::map::{Map, Value};
use crate::store::shelf::{Shelf, Shelved};

/// The ids that are taken at one registrar, by batch. They are kept until the batch is forgotten.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claims {
    /// None is empty.
    pub(super) batches: Shelf<Name, ClaimList>,
    lists_made: u64,
    pub(super) all: Map<(u64, Name), Claim>,
    bytes: Ledger,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ClaimList {
    number: u64,
    count: u64,
    bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub home: PlaceId,
    /// Whether the home has accepted the launch. From then on the claim never changes.
    pub is_confirmed: bool,
    /// The launch's arguments, labels and start, in case the home is lost. They are dropped once its outcome has two copies.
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

impl Value for Claim {
    fn memory_bytes(&self) -> usize {
        sizes::CLAIM + self.arguments.len()
    }
}

impl Value for ClaimList {
    fn memory_bytes(&self) -> usize {
        0
    }
}

impl Shelved for ClaimList {}

impl Claims {
    pub fn bytes(&self) -> &Ledger {
        &self.bytes
    }

    pub fn get(&self, key: &LaunchKey) -> Option<&Claim> {
        self.all.get(&(self.batches.get(&key.batch)?.number, key.id.clone()))
    }

    pub fn has_any_in(&self, batch: &Name) -> bool {
        self.batches.contains(batch)
    }

    /// The launches whose claims are confirmed, or with `false`, those whose claims are not.
    pub fn launches(&self, is_confirmed: bool) -> impl Iterator<Item = KnownLaunch> {
        self.batches.iter().flat_map(move |(batch, list)| {
            let key = move |id| LaunchKey { batch: batch.clone(), id };
            let claims = self.all.group(list.number, Name::default());
            let wanted = claims.filter(move |(_, it)| it.is_confirmed == is_confirmed);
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
        let copied_arguments = || Bytes::copy_from_slice(arguments);
        let known = self.update(&key.batch, &key.id, |claim| {
            if claim.home == home {
                claim.cancellation = Cancellation::strongest([claim.cancellation, cancellation]);
                claim.fingerprint = claim.fingerprint.or(fingerprint);
                if claim.arguments.is_empty() {
                    claim.arguments = copied_arguments();
                }
            }
        });
        if known.is_none() {
            let arguments = copied_arguments();
            self.add(key, Claim { home, is_confirmed: true, arguments, cancellation, fingerprint });
        }
        known.is_none()
    }

    /// Returns the size of the arguments that it has dropped.
    pub fn drop_arguments(&mut self, batch: &Name, id: &Name) -> usize {
        self.update(batch, id, |claim| std::mem::take(&mut claim.arguments).len()).unwrap_or(0)
    }

    pub fn confirm(&mut self, key: &LaunchKey, start: Option<Timestamp>) {
        self.update(&key.batch, &key.id, |claim| {
            let is_news = !std::mem::replace(&mut claim.is_confirmed, true);
            if let Some(start) = start.filter(|_| is_news && !claim.arguments.is_empty()) {
                claim.arguments = attach_start(start, &detach_start(&claim.arguments).1);
            }
        });
    }

    fn update<T>(
        &mut self,
        batch: &Name,
        id: &Name,
        act: impl FnOnce(&mut Claim) -> T,
    ) -> Option<T> {
        let list = self.batches.get_mut(batch)?;
        self.all.update(&(list.number, id.clone()), |claim| {
            let (old_bytes, result) = (claim.size_bytes(id), act(claim));
            list.bytes = (list.bytes + claim.size_bytes(id)).saturating_sub(old_bytes);
            self.bytes.replace(owner_of(batch), old_bytes, claim.size_bytes(id));
            result
        })
    }

    pub fn batch_names(&self) -> impl Iterator<Item = Name> {
        self.batches.keys()
    }

    pub fn batch_names_under(&self, prefix: &Name) -> impl Iterator<Item = Name> {
        let names = self.batches.starting_at(Some(prefix.clone())).map(|(name, _)| name);
        names.take_while(|name| name.starts_with(prefix.as_str()))
    }

    pub fn forget(&mut self, batch: &Name) {
        if let Some(list) = self.batches.remove(batch) {
            self.all.drop_group(list.number, list.count);
            self.bytes.subtract(owner_of(batch), list.bytes);
        }
    }

    /// The id must not be claimed already.
    pub fn add(&mut self, key: &LaunchKey, claim: Claim) {
        let list = self.batches.get_or_insert_with(&key.batch, || {
            self.lists_made += 1;
            ClaimList { number: self.lists_made, count: 0, bytes: 0 }
        });
        (list.count, list.bytes) = (list.count + 1, list.bytes + claim.size_bytes(&key.id));
        self.bytes.add(key.owner(), claim.size_bytes(&key.id));
        self.all.insert_new((list.number, key.id.clone()), claim);
    }

    pub fn remove(&mut self, key: &LaunchKey) {
        let Some(list) = self.batches.get_mut(&key.batch) else { return };
        let Some(claim) = self.all.remove(&(list.number, key.id.clone())) else { return };
        list.count = list.count.saturating_sub(1);
        list.bytes = list.bytes.saturating_sub(claim.size_bytes(&key.id));
        self.bytes.subtract(key.owner(), claim.size_bytes(&key.id));
        if list.count == 0 {
            self.batches.remove(&key.batch);
        }
    }
}
