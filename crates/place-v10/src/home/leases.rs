//! Leases, by which a client says that it is still sending launches to a batch.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::command::{Lease, LeaseState};
use crate::ledger::{Ledger, name_bytes};
use waypoint_primitives::ids::{Name, owner_of};

/// Beyond this many in a [`Pool`], the lease that was written longest ago is dropped.
const LEASES_PER_POOL_MAX: usize = 1024;

/// Leases that share a limit, and so can displace each other. No two owners share one, and no lease that
/// has ended can displace a live one, because that would make `results --wait` end early.
#[derive(Clone, Copy, PartialEq)]
enum Pool<'a> {
    Unended {
        owner: &'a str,
    },
    /// Their batches may not exist, and so may never be forgotten.
    Abandoned {
        owner: &'a str,
    },
    /// Another place may have missed the end of such a lease. Once the end is dropped, that place's copy
    /// looks like a dead launcher's. So these are kept until their batch is forgotten, if they are few.
    Finished {
        batch: &'a str,
    },
}

impl<'a> Pool<'a> {
    fn of(batch: &'a Name, lease: &Lease) -> Pool<'a> {
        match lease.state {
            _ if !is_ended_by_its_launcher(lease) => Pool::Unended { owner: owner_of(batch) },
            LeaseState::Finished => Pool::Finished { batch },
            _ => Pool::Abandoned { owner: owner_of(batch) },
        }
    }
}

/// A lease that has ended is kept too, so that a late copy of a renewal cannot bring it back.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredLeases")]
pub struct Leases {
    /// By batch and id, each with the number of the write that stored it.
    pub all: BTreeMap<(Name, Name), (Lease, u64)>,
    pub writes: u64,
    pub bytes: Ledger,
    /// The keys of the leases in the owners' pools. These are few, but finished leases can be very many.
    #[serde(skip)]
    pub unfinished: BTreeSet<(Name, Name)>,
}

#[derive(Deserialize)]
#[serde(rename = "Leases")]
struct StoredLeases {
    all: BTreeMap<(Name, Name), (Lease, u64)>,
    writes: u64,
    bytes: Ledger,
}

impl From<StoredLeases> for Leases {
    fn from(StoredLeases { all, writes, bytes }: StoredLeases) -> Leases {
        let unfinished = all.iter().filter(|(_, (lease, _))| !is_finished(lease));
        let unfinished = unfinished.map(|(key, _)| key.clone()).collect();
        Leases { all, writes, bytes, unfinished }
    }
}

impl Leases {
    pub fn bytes(&self) -> &Ledger {
        &self.bytes
    }

    /// How much writing this lease would add.
    pub fn growth_bytes(&self, batch: &Name, lease: &Lease) -> usize {
        let key = (batch.clone(), lease.id.clone());
        if self.all.contains_key(&key) { 0 } else { lease_bytes(&key) }
    }

    fn remove(&mut self, keys: Vec<(Name, Name)>) {
        for key in keys {
            self.all.remove(&key);
            self.unfinished.remove(&key);
            self.bytes.subtract(owner_of(&key.0), lease_bytes(&key));
        }
    }

    fn keys_of<'a>(&'a self, batch: &'a str) -> impl Iterator<Item = &'a (Name, Name)> {
        let from_first = self.all.range((batch.into(), Name::default())..).map(|(key, _)| key);
        from_first.take_while(move |(name, _)| name == batch)
    }

    pub fn write(&mut self, batch: Name, lease: Lease) {
        let key = (batch.clone(), lease.id.clone());
        if self.all.get(&key).is_some_and(|(stored, _)| *stored >= lease) {
            return;
        }
        if lease.state == LeaseState::Finished {
            let from_first = self.all.range_mut((batch.clone(), Name::default())..);
            let of_batch = from_first.take_while(|((name, _), _)| *name == batch);
            let others = of_batch.map(|(_, (other, _))| other);
            others.filter(|other| other.may_be_repeated_by(&lease)).for_each(Lease::overtake);
        }
        let pool = Pool::of(&batch, &lease);
        let earlier = self.insert(key, lease);
        if earlier.is_none_or(|earlier| Pool::of(&batch, &earlier) != pool) {
            self.keep_to_limit(pool);
        }
    }

    /// Takes in another place's leases. Unlike `write`, this overtakes none, because a launcher that has finished
    /// may have done so before the others began. It drops none either, so the two places' limits add up.
    pub fn absorb(&mut self, mut other: Leases, is_forgotten: impl Fn(&Name) -> bool) {
        other.remove(other.all.keys().filter(|(batch, _)| is_forgotten(batch)).cloned().collect());
        let by_age = |Leases { all, writes, .. }| {
            all.into_iter()
                .map(move |(key, (lease, write))| (writes.saturating_sub(write), key, lease))
        };
        let mut both: Vec<_> = by_age(other).chain(by_age(std::mem::take(self))).collect();
        both.sort_by_key(|(age, ..)| Reverse(*age));
        for (_, key, lease) in both {
            if self.all.get(&key).is_none_or(|(stored, _)| *stored <= lease) {
                self.insert(key, lease);
            }
        }
    }

    /// Returns the copy that this one replaces.
    fn insert(&mut self, key: (Name, Name), lease: Lease) -> Option<Lease> {
        self.writes += 1;
        self.bytes.add(owner_of(&key.0), self.growth_bytes(&key.0, &lease));
        match is_finished(&lease) {
            true => self.unfinished.remove(&key),
            false => self.unfinished.insert(key.clone()),
        };
        self.all.insert(key, (lease, self.writes)).map(|(earlier, _)| earlier)
    }

    fn keep_to_limit(&mut self, pool: Pool<'_>) {
        let mut keys: Vec<_> = match pool {
            Pool::Finished { batch } => self.keys_of(batch).collect(),
            Pool::Unended { owner } | Pool::Abandoned { owner } => {
                self.unfinished.iter().filter(|(batch, _)| owner_of(batch) == owner).collect()
            }
        };
        keys.retain(|key| Pool::of(&key.0, &self.all[*key].0) == pool);
        if keys.len() > LEASES_PER_POOL_MAX {
            let oldest = keys.into_iter().min_by_key(|key| self.all[*key].1);
            self.remove(Vec::from_iter(oldest.cloned()));
        }
    }

    pub fn forget(&mut self, batch: &Name) {
        self.remove(self.keys_of(batch).cloned().collect());
    }
}

fn lease_bytes((batch, id): &(Name, Name)) -> usize {
    name_bytes(batch) + name_bytes(id)
}

fn is_finished(lease: &Lease) -> bool {
    lease.state == LeaseState::Finished && is_ended_by_its_launcher(lease)
}

/// Any other lease may have a launcher that is only paused.
fn is_ended_by_its_launcher(lease: &Lease) -> bool {
    matches!(lease.state, LeaseState::Abandoned | LeaseState::Finished) && lease.renewal < u64::MAX
}
