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
//! needs its registrar. If the home refuses it, the claim is dropped and the client tries again.
//!
//! The claim and the record are two traces of one launch. When either place is lost, the loss recovery
//! rebuilds its half from the other.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Event, Item, State};
use crate::command::{ARGUMENTS_SHOWN_BYTES_MAX, NewLaunch};
use crate::ids::{LaunchKey, Name, PlaceId};
use crate::letter::Letter;
use crate::message::Verdict;

/// The ids that are taken at one registrar, by batch. They are kept until the batch is forgotten.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claims(BTreeMap<Name, BatchClaims>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct BatchClaims(#[serde(deserialize_with = "crate::maps::read")] imbl::OrdMap<Name, Claim>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub home: PlaceId,
    /// Whether the home has accepted the launch. From then on the claim never changes.
    pub is_confirmed: bool,
    /// As much of the arguments as a report shows, in case the home is lost.
    arguments: Bytes,
}

/// What one place can tell another of a launch whose record or claim was lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KnownLaunch {
    pub key: LaunchKey,
    pub home: PlaceId,
    /// As much of the arguments as a report shows, or nothing if the place does not have them.
    pub(super) arguments: Bytes,
}

impl KnownLaunch {
    /// The most that one letter or command carries, which comes to 1.5 MiB at most.
    pub const PER_MESSAGE_MAX: usize = 1024;

    pub(super) fn new(key: LaunchKey, home: PlaceId, arguments: &[u8]) -> KnownLaunch {
        KnownLaunch { key, home, arguments: shown_part(arguments) }
    }

    pub(crate) fn size_bytes(all: &[KnownLaunch]) -> usize {
        let contents = |it: &KnownLaunch| it.key.batch.len() + it.key.id.len() + it.arguments.len();
        size_of_val(all) + all.iter().map(contents).sum::<usize>()
    }
}

/// One more byte than is shown, so that the report can say that there were more.
fn shown_part(arguments: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&arguments[..arguments.len().min(ARGUMENTS_SHOWN_BYTES_MAX + 1)])
}

/// A launch on its way from its registrar to its home.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClaimedLaunch {
    pub registrar: PlaceId,
    pub launch: NewLaunch,
    /// A home that was added after the batch was cancelled has no other way to know.
    pub is_batch_cancelled: bool,
}

impl Claims {
    pub fn get(&self, key: &LaunchKey) -> Option<&Claim> {
        self.0.get(&key.batch)?.0.get(&key.id)
    }

    /// The launches whose claims are confirmed, or with `false`, those whose claims are not.
    pub fn launches(&self, is_confirmed: bool) -> impl Iterator<Item = KnownLaunch> {
        self.0.iter().flat_map(move |(batch, claims)| {
            let key = |id: &Name| LaunchKey { batch: batch.clone(), id: id.clone() };
            let wanted = claims.0.iter().filter(move |(_, it)| it.is_confirmed == is_confirmed);
            wanted.map(move |(id, claim)| KnownLaunch::new(key(id), claim.home, &claim.arguments))
        })
    }

    /// The size of the claims when they are encoded. This takes time in proportion to their number.
    pub fn size_bytes(&self) -> u64 {
        postcard::experimental::serialized_size(self).expect("claims can be encoded") as u64
    }

    pub fn batch_names(&self) -> impl Iterator<Item = Name> {
        self.0.keys().cloned()
    }

    pub fn forget(&mut self, batch: &Name) {
        self.0.remove(batch);
    }

    fn set(&mut self, key: &LaunchKey, claim: Claim) {
        self.0.entry(key.batch.clone()).or_default().0.insert(key.id.clone(), claim);
    }

    fn remove(&mut self, key: &LaunchKey) {
        let Some(claims) = self.0.get_mut(&key.batch) else { return };
        claims.0.remove(&key.id);
        if claims.0.is_empty() {
            self.0.remove(&key.batch);
        }
    }
}

impl State {
    /// Takes the launch's id, and offers the launch to its home.
    pub(super) fn claim(&mut self, registrar: PlaceId, launch: NewLaunch, events: &mut Vec<Event>) {
        let (key, home) = (&launch.terms.launch, launch.terms.home);
        let claims = &mut self.homes.entry(registrar).or_default().claims;
        // A leader never claims an id twice. If a false record does, the first claim still wins.
        if claims.get(key).is_some() {
            return;
        }
        claims.set(
            key,
            Claim { home, is_confirmed: false, arguments: shown_part(&launch.arguments) },
        );
        let is_batch_cancelled = self.cancellations.cancelled_batches.contains(&key.batch);
        let claimed = ClaimedLaunch { registrar, launch, is_batch_cancelled };
        self.outbox.push(home, Item::Launch(Box::new(claimed)), events);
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
        launches.retain(|KnownLaunch { key, home, arguments }| {
            let is_new = !self.forgotten.contains(&key.batch) && claims.get(key).is_none();
            if is_new {
                claims.set(
                    key,
                    Claim { home: *home, is_confirmed: true, arguments: arguments.clone() },
                );
            }
            is_new
        });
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
        let mut by_home: BTreeMap<PlaceId, Vec<_>> = BTreeMap::new();
        for launch in self.restore_claims(registrar, launches) {
            by_home.entry(launch.home).or_default().push(launch);
        }
        for (home, launches) in by_home {
            self.outbox.push(home, Item::letter(Letter::LostRecords(launches)), events);
        }
    }
}
