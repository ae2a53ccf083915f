//! What a place's state says in an audit, which `leader/audit.rs` explains.

use std::collections::BTreeSet;

use super::State;
use super::options::StateOption;
use crate::agent::launch::KnownLaunch;
use crate::command::{Decided, Fact, Recollection};
use crate::home::Known;
use crate::ids::{Era, PlaceId, Sequence};

impl State {
    fn decided_from(&self, sources: &BTreeSet<PlaceId>) -> Vec<Decided> {
        let decided = self.homes_held().flat_map(|(&to, home)| {
            sources.iter().filter_map(move |&from| {
                Some(Decided { from, to, sequence: home.inbound.latest(from)?.0 })
            })
        });
        decided.collect()
    }

    pub(crate) fn recollection_of(&self, places: &BTreeSet<PlaceId>) -> Recollection {
        let offered = self.decided_from(places).into_iter().map(|it| (it.from, Fact::Offered(it)));
        let answered = places.iter().filter_map(|to| Some((*to, self.answered_by(*to)?)));
        let copies = self.homes_held().flat_map(|(_, home)| home.copies.launches(true));
        let marked =
            copies.filter_map(|KnownLaunch { key: launch, home, cancellation, .. }| {
                let mark = cancellation.filter(|_| places.contains(&home))?;
                Some((home, Fact::Marked { home, launch, mark }))
            });
        Recollection {
            facts: offered.chain(answered).chain(marked).collect(),
            closed: self.closed_batches(),
            reached: self.loss_recovery.reached,
        }
    }

    fn latest_answered_by(&self, to: PlaceId) -> Option<Decided> {
        let next = self.outbox.next.get(to);
        let mut issued = (Era::of(next).first_sequence().0..next.0).map(Sequence);
        let sequence = issued.rfind(|it| self.outbox.get(to, *it).is_none())?;
        Some(Decided { from: self.id, to, sequence })
    }

    fn answered_by(&self, to: PlaceId) -> Option<Fact> {
        let latest @ Decided { sequence, .. } = self.latest_answered_by(to)?;
        let unsettled = self.outbox.towards(to).map(|(it, _)| it).take_while(|it| *it < sequence);
        Some(Fact::Answered { latest, unsettled: unsettled.collect() })
    }

    /// Whether the fact shows that this state is too old for its agents and launches to go on.
    pub(crate) fn is_refuted_by(&self, fact: &Fact) -> bool {
        match *fact {
            Fact::Offered(Decided { from: _, to, sequence }) => {
                !self.outbox.has_issued(to, sequence)
            }
            Fact::Answered { latest, ref unsettled } => self.lacks_verdicts(latest, unsettled),
            Fact::Recovered { reached, is_added } => {
                let own = &self.loss_recovery;
                let came_later =
                    is_added && own.reached == Default::default() && own.era() >= reached.0;
                own.reached < reached && !came_later
            }
            Fact::Retirements(count) => self.retirements() < count,
            // Those launches have ended, and would run again with nobody to read their outcomes.
            Fact::Closed(ref closed) => closed.forgotten.iter().any(|it| self.running_in(&it) > 0),
            Fact::Unaccounted { lost_in } => {
                lost_in.is_none_or(|era| self.loss_recovery.era() < era) && self.has_work()
            }
            Fact::Marked { .. } | Fact::Table(_) => false,
        }
    }

    /// Whether the fact shows that the place may have passed on something of which this state has no trace.
    pub(crate) fn may_have_passed_on(&self, fact: &Fact) -> bool {
        match fact {
            Fact::Offered(_) | Fact::Recovered { .. } | Fact::Retirements(_) => {
                self.is_refuted_by(fact)
            }
            Fact::Answered { .. }
            | Fact::Marked { .. }
            | Fact::Closed(_)
            | Fact::Table(_)
            | Fact::Unaccounted { .. } => false,
        }
    }

    /// Whether anything here may have left since.
    fn has_work(&self) -> bool {
        let it = self.summary();
        it.agents + it.in_doubt + it.servers + it.mailboxes + it.launches_waiting > 0
    }

    fn lacks_verdicts(&self, latest: Decided, unsettled: &BTreeSet<Sequence>) -> bool {
        let (Decided { from, to, sequence }, era) = (latest, Era::of(latest.sequence));
        let home = self.homes_held().find(|(id, home)| (**id, home.era) == (to, era));
        let Some((_, home)) = home else { return true };
        let first = home.inbound.windows.get(from).floor.max(era.first_sequence());
        let mut settled = (first.0..=sequence.0).map(Sequence).filter(|it| !unsettled.contains(it));
        settled.any(|it| home.inbound.known(from, it) == Known::New)
    }

    /// How many places had retired when this one last looked. That dates a copy of its state.
    pub(crate) fn retirements(&self) -> u32 {
        let count = |it: &_| if let StateOption::Retirements(it) = it { Some(*it) } else { None };
        self.options.iter().find_map(count).unwrap_or(0)
    }

    pub(super) fn note_retirements(&mut self, count: u32) {
        self.options.retain(|it| !matches!(it, StateOption::Retirements(_)));
        self.options.push(StateOption::Retirements(count));
    }
}
