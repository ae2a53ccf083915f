//! Hints: cancellations that are sent to every node without a commit. One may be lost, so its home repeats it.
//! `leader/announce.rs` says when.

use std::time::Duration;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::agent::cancellation::{Cancellation, Target};
use crate::agent::resident::Resident;
use crate::ids::{AgentId, LaunchKey, Moment, Stamp};

/// A home repeats its hints at least this often, unless they fill many pages.
pub const REPEAT_AFTER_MAX: Duration = Duration::from_secs(10);
/// An entry counts as news again if it is repeated after this long. So it is renewed before it expires.
const RENEW_AFTER: Duration = Duration::from_secs(15);
const LIFETIME: Duration = Duration::from_secs(30);
/// They take about 25 MB. The oldest gives way to a new one.
const ENTRIES_MAX: usize = 1 << 16;
/// A burst of hints disturbs the node's leaders only this often.
const NEWS_INTERVAL: Duration = Duration::from_millis(20);

/// These agents are to be stopped, wherever they are. It has the stamp of their home, as a letter would.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hint(pub(crate) Vec<(Target, Cancellation)>, pub(crate) Stamp);

/// The hints that a node has been sent, for all its places. Dropping any of them costs only time.
#[derive(Clone, Default)]
pub struct Hints {
    entries: OrdMap<Target, Entry>,
    /// The targets, by the numbers of their entries.
    news: OrdMap<u64, Target>,
    /// That of the next entry.
    pub(crate) next_number: u64,
    /// The greatest that any hint has had.
    pub(crate) stamp: Stamp,
    has_news: bool,
    quiet_until: Moment,
}

#[derive(Clone, Copy)]
struct Entry {
    cancellation: Cancellation,
    number: u64,
    since: Moment,
}

impl Hints {
    pub fn add(&mut self, now: Moment, hint: Hint) {
        self.stamp = self.stamp.max(hint.1);
        for (target, mut cancellation) in hint.0 {
            if let Some(earlier) = self.entries.get(&target) {
                if !cancellation.outranks(Some(earlier.cancellation)) {
                    if now < earlier.since + RENEW_AFTER {
                        continue;
                    }
                    cancellation = earlier.cancellation;
                }
                self.news.remove(&earlier.number);
            }
            let number = self.next_number;
            self.news.insert(number, target.clone());
            self.entries.insert(target, Entry { cancellation, number, since: now });
            (self.next_number, self.has_news) = (number + 1, true);
        }
        self.expire(now);
    }

    pub fn expire(&mut self, now: Moment) {
        while let Some((number, target)) = self.news.get_min().cloned()
            && (self.len() > ENTRIES_MAX || self.entries[&target].since + LIFETIME <= now)
        {
            self.news.remove(&number);
            self.entries.remove(&target);
            // Each leader keeps the table that it has last seen.
            self.has_news |= self.news.is_empty();
        }
    }

    /// Whether the node must now call [`Place::handle_hints`](crate::Place::handle_hints) of each leader.
    pub fn poll_news(&mut self, now: Moment) -> bool {
        let is_due = self.next_deadline().is_some_and(|due| due <= now);
        if is_due {
            (self.has_news, self.quiet_until) = (false, now + NEWS_INTERVAL);
        }
        is_due
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.has_news.then_some(self.quiet_until)
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn cancellation_of(&self, resident: &Resident) -> Option<Cancellation> {
        self.cancellation_of_agent(&resident.terms.launch, resident.innermost())
    }

    pub(crate) fn cancellation_of_agent(
        &self,
        launch: &LaunchKey,
        agent: Option<AgentId>,
    ) -> Option<Cancellation> {
        if self.entries.is_empty() {
            return None;
        }
        let get = |agent| self.entries.get(&Target { launch: launch.clone(), agent });
        get(None).or_else(|| get(agent)).map(|it| it.cancellation)
    }

    /// The launch of each entry from this number on, with its number.
    pub(crate) fn news_from(&self, number: u64) -> impl Iterator<Item = (u64, &LaunchKey)> {
        self.news.range(number..).map(|(number, target)| (*number, &target.launch))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn launch(number: usize) -> LaunchKey {
        LaunchKey { batch: "batch".into(), id: number.to_string().into() }
    }

    fn hint(numbers: std::ops::Range<usize>, reason: Cancellation) -> Hint {
        let target = |number| Target { launch: launch(number), agent: None };
        Hint(numbers.map(|it| (target(it), reason)).collect(), Stamp::NONE)
    }

    #[test]
    fn a_burst_pushes_out_only_the_oldest_entries() {
        let mut hints = Hints::default();
        hints.add(Moment(0), hint(0..ENTRIES_MAX + 1, Cancellation::MainFailed));
        let has = |number| hints.cancellation_of_agent(&launch(number), None).is_some();
        assert_eq!((has(0), has(1), hints.len()), (false, true, ENTRIES_MAX));
    }

    #[test]
    fn a_repeat_is_seldom_news_but_keeps_its_entry_and_never_weakens_it() {
        let (mut hints, mut now) = (Hints::default(), Moment(0));
        hints.add(now, hint(0..1, Cancellation::Killed));
        for _ in 0..10 {
            now = now + REPEAT_AFTER_MAX;
            hints.expire(now);
            assert_eq!(hints.cancellation_of_agent(&launch(0), None), Some(Cancellation::Killed));
            hints.add(now, hint(0..1, Cancellation::Requested));
        }
        assert_eq!(hints.next_number, 6);
        hints.expire(now + LIFETIME);
        assert_eq!(hints.len(), 0);
    }
}
