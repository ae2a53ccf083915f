//! What a place remembers of handoffs. It mirrors `Outbox` and `Inbound` in the place crate.

use std::collections::{BTreeMap, BTreeSet};

use super::Flaw;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Agent {
    pub id: u8,
    pub steps: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Hop {
    pub from: u8,
    pub to: u8,
    pub sequence: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Offer {
    pub hop: Hop,
    pub floor: u8,
    pub agent: Agent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Verdict {
    Accepted,
    Refused,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ledger {
    /// `running` and `effects` are sorted lists and not sets, so that a duplicate would show.
    pub running: Vec<Agent>,
    pub effects: Vec<Agent>,
    pub in_doubt: BTreeMap<Hop, Agent>,
    next: BTreeMap<u8, u8>,
    floors: BTreeMap<u8, u8>,
    verdicts: BTreeMap<Hop, Verdict>,
    /// Only the properties read this history. The protocol itself may forget verdicts.
    pub ever_accepted: BTreeSet<Hop>,
}

fn insert(sorted: &mut Vec<Agent>, agent: Agent) {
    sorted.insert(sorted.partition_point(|other| *other < agent), agent);
}

impl Ledger {
    pub fn step(&mut self, from: u8, agent: Agent, then_to: Option<u8>) {
        self.running.remove(self.running.binary_search(&agent).expect("it runs here"));
        insert(&mut self.effects, agent);
        let Some(to) = then_to else { return };
        let next = self.next.entry(to).or_default();
        let hop = Hop { from, to, sequence: *next };
        *next += 1;
        self.in_doubt.insert(hop, Agent { steps: agent.steps + 1, ..agent });
    }

    pub fn floor(&self, to: u8) -> u8 {
        let oldest = self.in_doubt.keys().find(|hop| hop.to == to).map(|hop| hop.sequence);
        oldest.or(self.next.get(&to).copied()).unwrap_or(0)
    }

    pub fn is_undecided(&self, hop: Hop, flaw: Option<Flaw>) -> bool {
        let is_settled = self.floors.get(&hop.from).is_some_and(|floor| hop.sequence < *floor);
        match flaw {
            Some(Flaw::DecideBelowFloor) => !self.verdicts.contains_key(&hop),
            Some(Flaw::BareHighWaterMark) => {
                !self.verdicts.range(hop..).any(|(later, _)| later.from == hop.from)
            }
            _ => !is_settled && !self.verdicts.contains_key(&hop),
        }
    }

    pub fn decide(&mut self, Offer { hop, floor, agent }: Offer, verdict: Verdict) {
        self.verdicts.insert(hop, verdict);
        let known = self.floors.entry(hop.from).or_default();
        *known = floor.max(*known);
        self.verdicts.retain(|old, _| old.from != hop.from || old.sequence >= *known);
        if verdict == Verdict::Accepted {
            self.ever_accepted.insert(hop);
            insert(&mut self.running, agent);
        }
    }

    pub fn verdicts_told(&self, flaw: Option<Flaw>) -> Vec<(Hop, Verdict)> {
        let mut told = Vec::from_iter(self.verdicts.clone());
        if flaw == Some(Flaw::BareHighWaterMark) {
            for mark in self.verdicts.keys() {
                let below = (0..mark.sequence).map(|sequence| Hop { sequence, ..*mark });
                told.extend(below.map(|hop| (hop, Verdict::Accepted)));
            }
        }
        told
    }

    pub fn settle(&mut self, hop: Hop, verdict: Verdict, flaw: Option<Flaw>) {
        let agent = self.in_doubt.remove(&hop).expect("it is in doubt");
        if verdict == Verdict::Refused {
            insert(&mut self.running, agent);
        } else if flaw == Some(Flaw::SettleByAgent) {
            self.running.retain(|other| other.id != agent.id);
        }
    }
}
