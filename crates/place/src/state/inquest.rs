//! A launch's part in a census: deciding, at its home, which of its agents were lost.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::census::Sightings;
use super::launch::{Effects, Launch};
use crate::command::Report;
use crate::ids::{AgentId, PlaceId};
use crate::letter::{Doom, End, Loan};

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
        inquest.letters_sent.iter().any(|(machine, sent)| self.lacks_letters(*machine, *sent))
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
        let Some(mut inquest) = self.inquest.take() else { return };
        let has_gap = self.has_gap(&inquest);
        let doom = if has_gap { Doom::LettersLost } else { Doom::PlaceLost };
        if has_gap {
            self.doom(doom, effects);
            self.turn_away_unread(doom, effects);
            effects.dooms.push((None, doom));
            effects.leaves_orphans = true;
            inquest.unseen = self.members.keys().copied().collect();
        }
        for agent in inquest.unseen {
            let (kind, message) = doom.describe();
            let mut report = Report::bare(kind, message, lost_place);
            if let Some(stranded) = inquest.stranded.remove(&agent) {
                report = stranded;
                report.failure.message = message.to_owned();
            }
            self.end(agent, End::Failed(Box::new(report)), effects);
        }
        // An agent that got away may be lost another day, and leave nothing newer.
        if !inquest.stranded.is_empty() {
            self.inquest.get_or_insert_default().stranded = inquest.stranded;
        }
        self.close_servers_if_alone(effects);
    }
}
