//! Those among whom a place shares its time.

use std::hash::{BuildHasher, Hash};

use smallvec::SmallVec;

use crate::ids::{LaunchKey, owner_of};

/// Stands for [`LaunchKey::tenant`]. It is a hash, which is cheaper to keep than the name. The default one stands for
/// the operator as a whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tenant(u64);

/// It is set in an owner's hash, and not in that of one of the operator's batches.
const OWNER_BIT: u64 = 1 << 63;

impl Tenant {
    /// Stands for all outside clients, whose commands must not wait behind a crowd of agents.
    pub(crate) const CLIENTS: Tenant = Tenant(1);

    pub fn of(launch: &LaunchKey) -> Tenant {
        Tenant::of_owner(launch.owner()).unwrap_or_else(|| Tenant(hash(&launch.batch) & !OWNER_BIT))
    }

    /// The operator has no one tenant.
    pub fn of_owner(owner: &str) -> Option<Tenant> {
        (!owner.is_empty()).then(|| Tenant(hash(owner) | OWNER_BIT))
    }

    /// The owner in a [`LaunchKey::tenant`].
    pub fn owner_named_by(tenant: &str) -> Tenant {
        Tenant::of_owner(owner_of(tenant)).unwrap_or_default()
    }

    /// The same for all of the operator's batches.
    pub(crate) fn owner(self) -> Tenant {
        if self.0 & OWNER_BIT == 0 { Tenant::default() } else { self }
    }
}

/// Stands for one batch of an owner, or for all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchTag {
    pub owner: Tenant,
    batch: Option<u64>,
}

impl BatchTag {
    /// So many of an owner's batches are told apart. Otherwise one that has a batch for each launch would never be slowed.
    const APART_MAX: usize = 16;

    pub fn of(launch: &LaunchKey) -> BatchTag {
        let owner = Tenant::of_owner(launch.owner()).unwrap_or_default();
        BatchTag { owner, batch: Some(hash(&launch.batch)) }
    }

    pub fn covers(self, other: BatchTag) -> bool {
        self.owner == other.owner && self.batch.is_none_or(|it| Some(it) == other.batch)
    }

    /// What stands for it in a list that has these tags already: itself, or all of its owner's batches.
    pub fn among(self, listed: impl Iterator<Item = BatchTag>) -> BatchTag {
        let others = listed.filter(|it| it.owner == self.owner && *it != self).count();
        BatchTag { batch: self.batch.filter(|_| others < BatchTag::APART_MAX), ..self }
    }
}

fn hash(name: impl Hash) -> u64 {
    foldhash::quality::FixedState::default().hash_one(name)
}

/// A count for each of a few owners. None is zero.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OwnerCounts(SmallVec<[(Tenant, usize); 2]>);

impl OwnerCounts {
    pub fn add(&mut self, tenant: Tenant, count: usize) {
        match self.0.iter_mut().find(|(owner, _)| *owner == tenant.owner()) {
            Some((_, sum)) => *sum += count,
            None => self.0.extend((count > 0).then_some((tenant.owner(), count))),
        }
    }

    pub fn subtract(&mut self, tenant: Tenant, count: usize) {
        self.0.retain(|(owner, sum)| {
            *sum -= if *owner == tenant.owner() { count } else { 0 };
            *sum > 0
        });
    }

    pub fn of(&self, tenant: Tenant) -> usize {
        self.iter().find(|(owner, _)| *owner == tenant.owner()).map_or(0, |(_, count)| count)
    }

    pub fn as_slice(&self) -> &[(Tenant, usize)] {
        &self.0
    }

    pub fn iter(&self) -> impl Iterator<Item = (Tenant, usize)> {
        self.0.iter().copied()
    }

    pub fn total(&self) -> usize {
        self.iter().map(|(_, count)| count).sum()
    }
}

impl FromIterator<(Tenant, usize)> for OwnerCounts {
    fn from_iter<All: IntoIterator<Item = (Tenant, usize)>>(all: All) -> OwnerCounts {
        let mut counts = OwnerCounts::default();
        all.into_iter().for_each(|(tenant, count)| counts.add(tenant, count));
        counts
    }
}
