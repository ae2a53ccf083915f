//! A launch's part in a census: deciding, at its home, which of its agents were lost.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::census::Sightings;
use super::launch::{Effects, Launch};
use crate::command::Report;
use crate::ids::{AgentId, PlaceId};
use crate::letter::{Address, Doom, End, Loan, Post};
use crate::resident::Wakeup;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inquest {
    unseen: BTreeSet<AgentId>,
    /// How many letters each machine that was seen had sent.
    letters_sent: BTreeMap<AgentId, u64>,
    /// The newest state that survives of each agent that was in doubt towards a lost place, or lent.
    stranded: BTreeMap<AgentId, Report>,
}

impl Launch {
    pub fn hear_of_stranded(&mut self, agent: AgentId, report: Report) {
        let stranded = &mut self.inquest.get_or_insert_default().stranded;
        if stranded.get(&agent).is_none_or(|earlier| earlier.hops <= report.hops) {
            stranded.insert(agent, report);
        }
    }

    pub fn list_the_living(&mut self, is_unstarted: bool) {
        self.meet_first_agent();
        let living =
            self.members.iter().filter(|(_, member)| member.has_mailbox() && !is_unstarted);
        let unseen = living.map(|(agent, _)| *agent).collect();
        // A machine whose birth was lost may have ended long since, and left only these.
        let unread =
            self.machines.iter().filter_map(|(id, each)| Some((*id, each.last_unread()? + 1)));
        let letters_sent = unread.collect();
        let inquest = self.inquest.get_or_insert_default();
        (inquest.unseen, inquest.letters_sent) = (unseen, letters_sent);
    }

    pub fn hear_of_sightings(&mut self, sightings: Sightings) {
        let Some(inquest) = &mut self.inquest else { return };
        for (machine, sighting) in sightings {
            self.limits = sighting.limits.unwrap_or(self.limits);
            sighting.agents.iter().for_each(|agent| _ = inquest.unseen.remove(agent));
            if let Some(sent) = sighting.letters_sent {
                let letters_sent = inquest.letters_sent.entry(machine).or_default();
                *letters_sent = sent.max(*letters_sent);
            }
        }
    }

    /// A letter that was lost may have held a message or a birth, so nothing after it can be
    /// trusted to mean what its source says. The launch is then written off as a whole.
    fn has_gap(&self, inquest: &Inquest) -> bool {
        self.has_lost_letters
            || inquest
                .letters_sent
                .iter()
                .any(|(machine, sent)| self.lacks_letters(*machine, *sent))
            || inquest.unseen.iter().any(|agent| self.has_unread_letters(*agent))
    }

    /// The copies of those whom `judge` would fail, where they are newer than any report so far.
    pub fn unreported_loans(&self) -> impl Iterator<Item = (AgentId, PlaceId, &Loan)> {
        self.inquest.iter().flat_map(move |inquest| {
            let has_gap = self.has_gap(inquest);
            let members = self.members.iter();
            let failing =
                members.filter(move |(agent, _)| has_gap || inquest.unseen.contains(agent));
            failing.filter_map(|(agent, member)| {
                let (place, loan) = member.newest_loan()?;
                // Of two states at one place, that of the departure is the later.
                let is_newer = inquest.stranded.get(agent).is_none_or(|it| it.hops < loan.hops);
                is_newer.then_some((*agent, place, loan))
            })
        })
    }

    pub fn judge(&mut self, lost_place: PlaceId, effects: &mut Effects) {
        let Some(inquest) = &self.inquest else { return };
        let (has_gap, unseen) = (self.has_gap(inquest), inquest.unseen.clone());
        let doom = match (std::mem::take(&mut self.is_rebuilt), has_gap) {
            (true, _) => Doom::HomeLost,
            (false, true) => Doom::LettersLost,
            (false, false) => Doom::PlaceLost,
        };
        if has_gap {
            self.has_lost_letters = true;
            self.doom(doom, effects);
            effects.dooms.push((None, doom));
            effects.leaves_orphans = true;
            for (address, posts) in self.take_unread() {
                self.read_after_gap(address, posts, effects);
            }
        }
        for agent in unseen {
            self.has_lost_an_agent |= !self.has_seen_end_of(agent);
            self.end_as_lost(agent, doom, None, lost_place, effects);
        }
        // An agent that got away may be lost another day, and leave nothing newer.
        let stranded = self.inquest.take().map(|it| it.stranded).filter(|it| !it.is_empty());
        self.inquest =
            stranded.map(|stranded| Box::new(Inquest { stranded, ..Inquest::default() }));
        self.close_servers_if_alone(effects);
        self.stop_if_deadlocked_by_loss(effects);
    }

    /// Fails an agent with the newest state that survives: its own last report if it has sent one, or
    /// else a copy that it left behind. Without either, it gets the launch's arguments.
    fn end_as_lost(
        &mut self,
        agent: AgentId,
        doom: Doom,
        own: Option<Report>,
        place: PlaceId,
        effects: &mut Effects,
    ) {
        let (kind, message) = doom.describe();
        let mut report = Report::bare(kind, message, place);
        let copy = self.inquest.as_mut().and_then(|inquest| inquest.stranded.remove(&agent));
        if let Some(mut known) = own.or(copy) {
            if !known.may_be_stale() {
                known.failure.traceback = report.failure.traceback;
            }
            known.failure.kind = report.failure.kind;
            known.failure.message = report.failure.message;
            (known.failure.is_exception, known.failure.help) = (false, None);
            report = known;
        }
        self.end(agent, End::Failed(Box::new(report)), effects);
    }

    /// Reads a letter of a launch that has lost others. Its messages and output cannot be trusted, so all
    /// that counts is which agents have stopped, and in what state. Each of them fails as lost.
    pub(super) fn read_after_gap(
        &mut self,
        address: Address,
        posts: Vec<Post>,
        effects: &mut Effects,
    ) {
        // Agents whose births were lost may still be about when the last known one has ended.
        effects.leaves_orphans = true;
        for post in posts {
            match post {
                Post::Await { .. } => {
                    effects.wakeups.push((address, Wakeup::Doomed(Doom::LettersLost)))
                }
                Post::Ended { agent, end, .. } => {
                    let own = if let End::Failed(report) = end { Some(*report) } else { None };
                    self.end_as_lost(agent, Doom::LettersLost, own, address.place, effects);
                }
                _ => {}
            }
        }
    }

    /// A lost agent may have been about to send what the others wait for. On machines that never fail
    /// they would have gone on, so they must not wait for ever in silence.
    ///
    /// Only an agent of the launch can end a wait that has no timeout, and a machine that waits here
    /// has no letter on its way. So once every machine waits like that, none can ever go on.
    pub(super) fn stop_if_deadlocked_by_loss(&mut self, effects: &mut Effects) {
        if self.has_lost_an_agent && self.untimed_waiters == self.machines.len() as u64 {
            self.doom(Doom::WaitsForLostAgent, effects);
        }
    }
}
