//! The arbiters of exclusions. They hold no replica, and are numbered after the nodes that may.

use waypoint_map::DiskId;
use waypoint_node::arbiter::{Plea, Revocations, Ruling};
use waypoint_node::exclusion::Pact;

use super::replica::{Message, node};
use super::{Action, Fate, Flaw, NODES_MAX, Packet, RecoveryModel, State};

const FIRST: u8 = NODES_MAX as u8;
/// In all. They do not count among the group's bad disks.
const EMPTIED_MAX: u8 = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Arbiter {
    /// How often its disk has been emptied.
    disk: u8,
    revocations: Revocations,
}

impl Arbiter {
    fn rule(&mut self, me: u8, holder: u8, plea: Plea, flaw: Option<Flaw>) -> Ruling {
        let disk = if flaw == Some(Flaw::WarrantNamesNoDisk) { 0 } else { self.disk };
        self.revocations.note(node(holder), plea);
        self.revocations.rule(node(holder), plea, node(me), DiskId::from_random([disk; _]))
    }

    pub fn empty(&mut self) {
        *self = Arbiter { disk: self.disk + 1, revocations: Revocations::default() };
    }
}

pub fn is_arbiter(node: u8) -> bool {
    node >= FIRST
}

impl RecoveryModel {
    fn arbiter_ids(&self) -> std::ops::Range<u8> {
        FIRST..FIRST + self.arbiters
    }

    /// A replica may ask about any pact at any time, and revoke whether or not its ally is silent.
    pub(super) fn pleas(&self, state: &State, me: u8) -> Vec<Packet> {
        let known = state.known_to(me);
        let pacts = known.members().filter_map(|excluded| Pact::of(known, node(me), excluded));
        let questions = pacts.flat_map(|pact| self.questions(state, me, pact));
        questions.chain(state.revocations(me)).collect()
    }

    fn questions(&self, state: &State, me: u8, pact: Pact) -> impl Iterator<Item = Packet> {
        let plea = Plea { pact, revoke: None };
        self.arbiter_ids().map(move |to| state.packet(me, to, Message::Plea(plea)))
    }

    pub(super) fn arbiter_faults(&self, state: &State, actions: &mut Vec<Action>) {
        if state.arbiters.iter().map(|it| it.disk).sum::<u8>() < EMPTIED_MAX {
            actions.extend((0..state.arbiters.len()).map(Action::EmptyArbiter));
        }
    }

    pub(super) fn plead(&self, state: &mut State, packet: Packet, fate: Fate) {
        let Packet { from, to, message: Message::Plea(plea), .. } = packet else { return };
        let ruling = state.arbiters[usize::from(to - FIRST)].rule(to, from, plea, self.flaw);
        if !packet.is_from_earlier_life && fate != Fate::ReplyLost {
            let fate = if fate == Fate::Arrives { fate } else { Fate::Delayed };
            let answer = Packet { from: to, to: from, message: Message::Ruling(ruling), ..packet };
            self.send(state, answer, fate);
        }
    }

    /// Has the replica ask every arbiter about each of its pacts.
    pub(super) fn consult(&self, state: &mut State, me: u8) {
        let pacts = state.at(me).exclusion.promises.pacts.iter();
        for packet in Vec::from_iter(pacts.flat_map(|pact| self.questions(state, me, *pact))) {
            self.send(state, packet, Fate::Arrives);
        }
    }

    pub(super) fn revoke(&self, state: &mut State, me: u8) {
        state
            .revocations(me)
            .into_iter()
            .for_each(|packet| self.send(state, packet, Fate::Arrives));
    }

    /// Whether the replica's word for its ally counts, once that has asked the arbiters. An old disk may have the
    /// same pact as its ally, but from an earlier exclusion.
    pub(super) fn has_a_standing_word(&self, state: &State, me: u8, ally: u8, third: u8) -> bool {
        let plea = Plea { pact: Pact { ally: node(me), excluded: node(third) }, revoke: None };
        let vouched = &state.at(me).exclusion.promises.warrants.vouched;
        let stands = |(id, arbiter): (u8, &Arbiter)| {
            vouched.contains(&arbiter.clone().rule(id, ally, plea, self.flaw).standing)
        };
        let pledged = state.at(ally).exclusion.warrants_of(plea.pact).collect();
        let is_outdated = state.bad.is_some() && !state.at(me).exclusion.vouches_within(&pledged);
        !is_outdated && (vouched.is_empty() || self.arbiter_ids().zip(&state.arbiters).any(stands))
    }
}

impl State {
    fn revocations(&self, me: u8) -> Vec<Packet> {
        let replica = self.at(me);
        let pacts = replica.exclusion.promises.pacts.iter();
        let pleas = pacts.flat_map(|pact| replica.exclusion.revocations_for(*pact));
        let packets = pleas.map(|(to, plea)| self.packet(me, to.0 as u8, Message::Plea(plea)));
        packets.filter(|_| replica.recovery.may_acknowledge()).collect()
    }
}
