//! Versions: how the receiver of a module's instance tells that the copy has no change which it lacks.
//!
//! Two agents share changes only by a *fork*: a `spawn`, a `ref`, or the hop of an inner agent. Each fork stamps the
//! module state that has changed since the one before. A message gives each instance the latest stamp of all that it
//! reaches. If the receiver made that fork, or comes from it or from a later one, its own instance is at least as new.
//!
//! Changes are found by digests, so that changing an object costs nothing more.

use foldhash::{HashMap, HashSet};
use twox_hash::XxHash3_64;

use super::{Changed, Fuel, Heap, Id, Maker, Object, Region};
use crate::error::Result;
use crate::value::Value;

/// An agent remembers the forks of so many of its ancestors. Forgetting one only makes an instance arrive as a copy.
const ANCESTORS_MAX: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct Versions {
    /// The last stamp of each agent from which this one has changes, itself included, the latest last. The upper half
    /// of a stamp stands for the agent, and the lower half counts the forks along the way.
    pub forks: Vec<u64>,
    /// By the number of its name, the digest and the stamp of each object that had changed before some fork.
    pub stamped: HashMap<u64, (u64, u64)>,
}

/// How new an object's contents are. Later ones are greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Age {
    AsImported,
    /// The count in a stamp, and the stamp.
    Stamped(u32, u64),
    ChangedSince,
}

impl Heap {
    /// Notes what a late module has left in the objects that it named.
    pub fn note_first_contents(&mut self, named: &[Id]) -> Result<()> {
        let tracked = Vec::from_iter(named.iter().copied().filter(|id| self.is_tracked(*id)));
        let digests = self.digests_of_contents(&tracked)?;
        for id in tracked {
            let named = self.identities.get_mut().names.entry(id);
            named.and_modify(|it| it.version = digests[&id].exact().unwrap_or(0));
        }
        Ok(())
    }

    /// Stamps what has changed. It is free of charge, because the fork pays for a copy of the same objects.
    pub fn note_fork(&mut self, agent: &[u8]) -> Result<()> {
        let frozen = self.changes().into_iter().filter_map(|(changed, _)| match changed {
            Changed::Object(id) => Some(id).filter(|id| self.program.is_held_by_data(*id)),
            Changed::Global(_) => None,
        });
        let late = Vec::from_iter(self.identities.borrow().names.keys().copied());
        let tracked = Vec::from_iter(frozen.chain(late).filter(|id| self.is_tracked(*id)));
        if tracked.is_empty() {
            return Ok(());
        }
        let fuel = std::mem::replace(&mut self.fuel, Fuel::new(u64::MAX));
        let ages = self.ages(&tracked);
        self.fuel = fuel;
        let changed = ages?.into_iter().filter(|(_, age, _)| *age == Age::ChangedSince);
        let changed =
            changed.filter_map(|(id, _, digest)| Some((self.named(id)?.name.number, digest?)));
        let changed = Vec::from_iter(changed);
        if changed.is_empty() {
            return Ok(());
        }
        let Versions { forks, stamped } = &mut self.identities.get_mut().versions;
        let count = forks.last().map_or(0, |it| *it as u32).saturating_add(1);
        let stamp = XxHash3_64::oneshot(agent) << 32 | u64::from(count);
        stamped.extend(changed.into_iter().map(|(name, digest)| (name, (digest, stamp))));
        forks.retain(|it| it >> 32 != stamp >> 32);
        forks.drain(..forks.len().saturating_sub(ANCESTORS_MAX));
        forks.push(stamp);
        Ok(())
    }

    /// The versions of a message's instances. `objects` has all that the message holds. One that is left out has changed since the last fork.
    pub fn versions_of(&self, objects: &[Id]) -> Result<HashMap<Id, u64>> {
        let tracked = Vec::from_iter(objects.iter().copied().filter(|id| self.is_tracked(*id)));
        if tracked.is_empty() {
            return Ok(HashMap::default());
        }
        let mut sources =
            Vec::from_iter(self.ages(&tracked)?.into_iter().map(|(id, age, _)| (age, id)));
        let mut holders = HashMap::<Id, Vec<Id>>::default();
        for &id in objects {
            let (object, named) = (self.get_or_tombstone(id)?, self.named(id));
            // The receiver has its own of these, whatever they hold.
            if named.is_some_and(|it| !it.is_data)
                || self.changes_only_its_caches(Value::object(id))
            {
                continue;
            }
            if named.is_some_and(|it| !it.is_own || it.name.maker == Maker::Agent)
                && !matches!(object, Object::Generator(_))
            {
                sources.push((Age::ChangedSince, id));
            }
            self.charge_bytes(object.size_bytes())?;
            object.for_each_part(|part| {
                part.as_object().into_iter().for_each(|it| holders.entry(it).or_default().push(id));
            });
        }
        sources.sort_unstable();
        let (mut seen, mut versions) = (HashSet::default(), HashMap::default());
        for (age, source) in sources.into_iter().rev() {
            let mut waiting = vec![source];
            while let Some(id) = waiting.pop() {
                if seen.insert(id) {
                    waiting.extend(holders.remove(&id).unwrap_or_default());
                    versions.extend(match age {
                        Age::AsImported => self.named(id).map(|it| (id, it.version)),
                        Age::Stamped(_, stamp) => Some((id, stamp)),
                        Age::ChangedSince => None,
                    });
                }
            }
        }
        Ok(versions)
    }

    /// Whether the agent's own object has all the changes that a copy of this version has.
    pub fn is_as_new_as(&self, own: Id, version: u64) -> bool {
        let includes = |fork: &u64| fork >> 32 == version >> 32 && *fork >= version;
        version != 0
            && (self.named(own).is_some_and(|it| it.version == version)
                || self.identities.borrow().versions.forks.iter().any(includes))
    }

    /// Whether it is the data of a late module, or a frozen object that has changed.
    fn is_tracked(&self, id: Id) -> bool {
        let is_tracked = match id.region() {
            Region::Frozen => self.module_state.copy_of(id).is_some(),
            _ => self
                .named(id)
                .is_some_and(|it| it.is_own && it.is_data && it.name.maker != Maker::Agent),
        };
        is_tracked && !self.changes_only_its_caches(Value::object(id))
    }

    /// Each object's age, and its digest if it has an exact one.
    fn ages(&self, tracked: &[Id]) -> Result<Vec<(Id, Age, Option<u64>)>> {
        let (digests, identities) = (self.digests_of_contents(tracked)?, self.identities.borrow());
        let age = |id: Id| {
            let (named, digest) = (self.named(id)?, digests[&id].exact()?);
            match identities.versions.stamped.get(&named.name.number) {
                Some(&(then, stamp)) => {
                    (then == digest).then_some(Age::Stamped(stamp as u32, stamp))
                }
                None => (named.version == digest).then_some(Age::AsImported),
            }
        };
        Ok(tracked
            .iter()
            .map(|&id| (id, age(id).unwrap_or(Age::ChangedSince), digests[&id].exact()))
            .collect())
    }
}
