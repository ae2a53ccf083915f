//! The facts that one place has about launchers. They are kept until their batch is forgotten, because
//! without the end of a launcher, another place's older copy would look like a dead one.

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use super::{Launcher, LauncherState};
use crate::common::ledger::Ledger;
use crate::ids::{Name, owner_of};

/// A launcher that withdraws leaves no batch to be forgotten, so only this many of those are kept.
const WITHDRAWN_MAX: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Launchers {
    /// By batch and id. These are polled, so they are apart from the others, which can be very many.
    unfinished: OrdMap<(Name, Name), Launcher>,
    ended: OrdMap<(Name, Name), Launcher>,
    /// The keys of those that have withdrawn, oldest first.
    withdrawn: Vector<(Name, Name)>,
    bytes: Ledger,
}

impl Launchers {
    pub fn bytes(&self) -> &Ledger {
        &self.bytes
    }

    pub fn get(&self, batch: &Name, id: &Name) -> Option<&Launcher> {
        let key = (batch.clone(), id.clone());
        self.unfinished.get(&key).or_else(|| self.ended.get(&key))
    }

    pub fn unfinished_of<'a>(&'a self, batch: &'a Name) -> impl Iterator<Item = &'a Launcher> {
        of_batch(&self.unfinished, batch)
    }

    pub fn of<'a>(&'a self, batch: &'a Name) -> impl Iterator<Item = &'a Launcher> {
        self.unfinished_of(batch).chain(of_batch(&self.ended, batch))
    }

    /// Every launcher, with its batch.
    pub fn iter(&self) -> impl Iterator<Item = (&Name, &Launcher)> {
        self.unfinished.iter().chain(&self.ended).map(|((batch, _), launcher)| (batch, launcher))
    }

    /// The batches that a launcher shows to exist, in order, from this name on.
    pub fn batches_from(&self, first: Name) -> impl Iterator<Item = Name> + '_ {
        let next = |from: Name| {
            let start = (from, Name::default());
            let firsts =
                [&self.unfinished, &self.ended].map(|all| all.range(start.clone()..).next());
            firsts.into_iter().flatten().map(|((batch, _), _)| batch.clone()).min()
        };
        let all = std::iter::successors(next(first), move |last| next(format!("{last}\0").into()));
        all.filter(|batch| self.of(batch).any(|it| it.state != LauncherState::Withdrawn))
    }

    /// What would be known of the launcher after learning this copy, if that is more than is known now.
    pub fn news_in(&self, batch: &Name, mut copy: Launcher) -> Option<Launcher> {
        let known = self.get(batch, &copy.tag.id);
        known.inspect(|known| copy.merge(known));
        (known != Some(&copy)).then_some(copy)
    }

    pub fn learn(&mut self, batch: &Name, copy: Launcher) {
        let Some(launcher) = self.news_in(batch, copy) else { return };
        let key = (batch.clone(), launcher.tag.id.clone());
        self.remove(&key);
        self.bytes.add(owner_of(batch), launcher.size_bytes(batch));
        if launcher.state == LauncherState::Withdrawn {
            self.withdrawn.push_back(key.clone());
        }
        match launcher.is_unfinished() {
            true => self.unfinished.insert(key, launcher),
            false => self.ended.insert(key, launcher),
        };
        if self.withdrawn.len() > WITHDRAWN_MAX
            && let Some(oldest) = self.withdrawn.pop_front()
            && self.ended.get(&oldest).is_some_and(|it| it.state == LauncherState::Withdrawn)
        {
            self.remove(&oldest);
        }
    }

    pub fn forget(&mut self, batch: &Name) {
        let ids = Vec::from_iter(self.of(batch).map(|launcher| launcher.tag.id.clone()));
        ids.into_iter().for_each(|id| self.remove(&(batch.clone(), id)));
    }

    fn remove(&mut self, key @ (batch, _): &(Name, Name)) {
        if let Some(launcher) = self.unfinished.remove(key).or_else(|| self.ended.remove(key)) {
            self.bytes.subtract(owner_of(batch), launcher.size_bytes(batch));
        }
    }
}

fn of_batch<'a>(
    all: &'a OrdMap<(Name, Name), Launcher>,
    batch: &'a Name,
) -> impl Iterator<Item = &'a Launcher> {
    let from_first = all.range((batch.clone(), Name::default())..);
    from_first.take_while(move |((name, _), _)| name == batch).map(|(_, launcher)| launcher)
}
