//! When a replica excludes a peer, and when it readmits one. `exclusion.rs` has the protocol, and safety
//! depends on none of the timing here.
//!
//! A replica proposes to exclude a peer that has been dead for a moment, if the other one is alive. That one
//! agrees only if it misses the same peer, so one broken link excludes nobody. The exclusion ends as soon as
//! either of them hears the peer again, the peer leaves the group, or the two are no longer a quorum.
//!
//! The moment is a trade. Before it, a restart of one of the two makes the group wait for the peer. After it,
//! a death of one of the two makes the group wait for that one, even if the peer returns. Without arbiters, no protocol can
//! avoid both (`crates/model` shows why), so the replica goes by who is likely to come back:
//!
//! - A peer whose machine refuses connections has crashed, and is excluded soon. That costs nothing,
//!   because it will need the answers of both to recover, and they give those once they have readmitted it.
//! - A peer that is only silent may be paused or cut off, and able to serve at once when that ends. It gets
//!   longer, and a node that is asked to stop meanwhile waits for the outcome.
//! - A registry excludes nobody. Its peer may be away with a whole region for long, and every launch may need it.

use waypoint_map::NodeId;
use waypoint_place::Moment;

use super::Replica;
use super::interface::Output;
use super::view::View;
use crate::arbiter::Warrants;
use crate::disk::Write;
use crate::exclusion::{Exclusion, Pact, Pledge, Promises, Terms};
use crate::packet::{ExclusionMessage, Item, Ticket};
use crate::timers::backoff;

/// So often a replica asks an ally for its pledge before it waits twice as long.
const BRISK_TRIES: u32 = 8;

/// A replica's progress in agreeing on an exclusion with its peers.
#[derive(Default)]
pub struct Talks {
    /// The promises, as last written.
    written: Promises,
    /// How many pledges and refusals the replica has given. Each proposal carries the counts, and its
    /// answer returns them.
    pledges: u64,
    refusals: u64,
    /// The peer that was the first to die, and since when it has been dead.
    pub missing: Option<(NodeId, Moment)>,
    /// The peer that another has last proposed to exclude, while this replica was recovering.
    pub proposed: Option<NodeId>,
    /// The pact that this replica wants.
    pub wish: Option<Pact>,
    /// Whether it would want the one that is in force, but for that one's warrants.
    is_renewing: bool,
    ask_at: Moment,
    times_asked: u32,
    /// When to ask the leader again for the entries that a pledge names.
    hurry_at: Option<Moment>,
    /// The answers that wait until the promises in them have been handed to the disk.
    answers: Vec<(NodeId, ExclusionMessage, Warrants)>,
}

impl Talks {
    pub fn new(written: Promises) -> Talks {
        Talks { written, ..Talks::default() }
    }

    pub fn ask_now(&mut self) {
        (self.ask_at, self.times_asked) = Default::default();
    }

    pub fn ticket(&self, view: &View) -> Ticket {
        Ticket { nonce: view.nonce, pledges: self.pledges, refusals: self.refusals }
    }

    /// Makes the answers to all proposals so far count for nothing.
    pub fn void_proposals(&mut self) {
        (self.pledges, self.refusals) = (self.pledges + 1, self.refusals + 1);
    }
}

impl Replica {
    /// Whether Raft may see the node's messages.
    pub(super) fn listens_to(&self, node: NodeId) -> bool {
        self.slots.trusted_peers.contains(&node)
            && !self.exclusion.ignores(node, &self.slots.configuration)
    }

    /// The members whose consent this replica needs before it listens to any other.
    pub fn allies(&self) -> impl Iterator<Item = NodeId> {
        let allies = self.exclusion.promises.pacts.iter().map(|pact| pact.ally);
        allies.filter(|ally| self.slots.trusted_peers.contains(ally))
    }

    /// Whether an exclusion is being agreed, or soon will be unless a silent peer returns, so that a restart
    /// should wait for a moment.
    pub fn is_excluding(&self, view: &View) -> bool {
        let moment = view.settings.exclude_soon_after;
        let is_near = self.talks.missing.is_some_and(|(node, since)| {
            let pact = Pact::of(&self.slots.configuration, view.me, node);
            (moment..view.settings.exclude_after + moment).contains(&view.now.since(since))
                && pact.is_some_and(|it| view.is_alive(it.ally))
                && !view.node(node).has_crashed
                && self.recovery.is_done()
        });
        let has_begun = self.talks.wish.is_some() && self.exclusion.is_in_force();
        ((is_near || has_begun) && !self.exclusion.promises.vouches)
            || view.now < self.pleas.renews_until
    }

    /// Whether an exclusion is about to end, because all who must agree to that are alive.
    pub(super) fn is_readmitting(&self, view: &View) -> bool {
        let peers = &self.slots.trusted_peers;
        let mut awaited = peers.iter().filter(|it| self.exclusion.awaits_refusal_from(**it, peers));
        let can_do_without = |peer| {
            let mut pacts = self.exclusion.promises.pacts.iter();
            pacts.any(|pact| pact.ally == peer && self.is_revocable(view, *pact))
        };
        self.exclusion.is_in_force()
            && self.talks.wish.is_none()
            && self.recovery.may_acknowledge()
            && awaited.all(|peer| view.is_alive(*peer) || can_do_without(*peer))
    }

    pub(super) fn restart_talks(&mut self) {
        self.exclusion = Exclusion::new(self.exclusion.promises.clone());
        self.talks.answers.clear();
        self.talks.ask_now();
    }

    /// Decides which peer should be excluded, and returns when that may change by itself. There is no
    /// need to wait if another replica has waited, and has `proposed` the same peer.
    fn update_wish(&mut self, view: &View, proposed: Option<NodeId>) -> Option<Moment> {
        let (talks, configuration) = (&mut self.talks, &self.slots.configuration);
        let may_exclude = !view.topology.directory.is_regional_registry(self.outputs.group.place());
        let pact_without = |node: NodeId| {
            let is_trusted = |node| self.slots.trusted_peers.contains(&node);
            let pact = Pact::of(configuration, view.me, node).filter(|_| may_exclude)?;
            (!view.is_alive(node) && is_trusted(node) && is_trusted(pact.ally)).then_some(pact)
        };
        let mut missing = configuration.replicas.iter().filter_map(|node| pact_without(*node));
        let missing = missing.find(|pact| view.is_alive(pact.ally));
        let earlier = talks.missing.filter(|(node, _)| pact_without(*node).is_some());
        let is_the_same = |(node, _): &(NodeId, _)| missing.is_none_or(|it| it.excluded == *node);
        talks.missing = earlier.filter(is_the_same).or(missing.map(|it| (it.excluded, view.now)));
        let due = talks.missing.map(|(node, since)| match view.node(node).has_crashed {
            true => since + view.settings.exclude_soon_after,
            false => since + view.settings.exclude_after,
        });
        let is_due = |pact: &Pact| proposed == Some(pact.excluded) || due <= Some(view.now);
        let wish = match self.exclusion.is_in_force() {
            true => self.exclusion.pact().filter(|it| pact_without(it.excluded) == Some(*it)),
            false => missing.filter(is_due),
        };
        // In the joint stage of a move, two replicas may be no quorum without the newcomer.
        let wish =
            wish.filter(|it| configuration.is_quorum(|node| [view.me, it.ally].contains(&node)));
        talks.is_renewing =
            wish.is_some() && self.exclusion.is_in_force() && self.pleas.ends_exclusion;
        let wish = wish.filter(|_| !talks.is_renewing);
        if std::mem::replace(&mut talks.wish, wish) != wish {
            talks.ask_now();
        }
        due.filter(|due| view.now < *due)
    }

    pub(super) fn handle_exclusion(
        &mut self,
        view: &View,
        from: NodeId,
        it: ExclusionMessage,
        warrants: Warrants,
    ) {
        if !self.slots.trusted_peers.contains(&from) {
            return;
        }
        if let ExclusionMessage::Propose(_, proposed) = it {
            self.update_wish(view, proposed);
        }
        let talks = &mut self.talks;
        let is_mine = |ticket: Ticket| ticket.nonce == view.nonce;
        match it {
            ExclusionMessage::Propose(_, proposed @ Some(_)) if !self.recovery.is_done() => {
                talks.proposed = proposed
            }
            ExclusionMessage::Propose(ticket, Some(excluded))
                if talks.wish == Some(Pact { ally: from, excluded }) =>
            {
                let warrants = self.exclusion.enter(Pact { ally: from, excluded });
                talks.pledges += 1;
                talks.ask_at = talks.ask_at.min(view.now + view.settings.search_interval);
                let (term, position) = (self.raft.term(), self.raft.last_position());
                let pledge = Pledge { excluded, term, position };
                talks.answers.push((from, ExclusionMessage::Pledge(ticket, pledge), warrants));
            }
            ExclusionMessage::Renew(_) if !self.recovery.is_done() => {}
            ExclusionMessage::Propose(ticket, _) | ExclusionMessage::Renew(ticket) => {
                self.exclusion.refuse(from);
                talks.refusals += 1;
                talks.answers.push((from, ExclusionMessage::Refuse(ticket), Warrants::new()));
            }
            ExclusionMessage::Pledge(ticket, pledge) => {
                if is_mine(ticket)
                    && ticket.refusals == talks.refusals
                    && talks.wish == Some(Pact { ally: from, excluded: pledge.excluded })
                {
                    self.exclusion.handle_pledge(from, pledge, warrants);
                }
            }
            ExclusionMessage::Refuse(ticket) => {
                if is_mine(ticket) && ticket.pledges == talks.pledges {
                    self.exclusion.handle_refusal(from);
                }
            }
            ExclusionMessage::Amend(ticket) => {
                if let Some(warrants) = self.exclusion.amend(from, warrants) {
                    talks.refusals += 1;
                    talks.answers.push((from, ExclusionMessage::Amended(ticket), warrants));
                }
            }
            ExclusionMessage::Amended(ticket) => {
                if is_mine(ticket) && ticket.pledges == talks.pledges {
                    self.exclusion.handle_amended(from, warrants);
                }
            }
        }
    }

    /// Stores and sends what is due, and returns when to call it again. Raft's writes so far must have
    /// been output, because the promises rely on them.
    pub(super) fn advance_exclusion(&mut self, view: &View) -> Option<Moment> {
        if self.recovery.may_acknowledge() {
            let (term, position) = (self.raft.term(), self.raft.last_position());
            self.exclusion.advance(term, position, &self.slots.trusted_peers);
        }
        let (group, epoch) = (self.outputs.group, self.outputs.epoch);
        let has_changed = self.talks.written != self.exclusion.promises;
        if has_changed {
            let promises = self.exclusion.promises.clone();
            self.talks.written = promises.clone();
            self.outputs.push(Output::Write(Write::Exclusion { group, promises }));
            self.followers.iter_mut().for_each(|follower| follower.expect_progress());
        }
        for (to, message, pledged) in self.talks.answers.drain(..) {
            let item =
                Item::Exclusion { group, epoch, message }.on(Terms { pledged, ..Terms::default() });
            self.outputs.push(Output::SendOnceSynced(to, item));
        }
        let deadlines = [
            self.watch_for_a_lapse(view),
            self.update_wish(view, None),
            self.propose_exclusion(view),
            self.hurry_to_vouch(view),
            self.plead(view),
            self.ask_to_amend(view),
        ];
        // An election may have become possible.
        deadlines.into_iter().flatten().chain(has_changed.then_some(view.now)).min()
    }

    /// A replica vouches only once it has its ally's entries, and a leader whose packets are lost sends ever more seldom.
    fn hurry_to_vouch(&mut self, view: &View) -> Option<Moment> {
        let is_behind = self.exclusion.has_pledge() && !self.exclusion.promises.vouches;
        let next = view.now + view.settings.ask_again_after / 2;
        let mut due = self.talks.hurry_at.take().unwrap_or(next);
        if !is_behind || self.talks.wish.is_none() {
            return None;
        }
        if due <= view.now {
            self.ask_for_entries(view);
            due = next;
        }
        self.talks.hurry_at = Some(due);
        Some(due)
    }

    fn propose_exclusion(&mut self, view: &View) -> Option<Moment> {
        let (talks, exclusion) = (&mut self.talks, &self.exclusion);
        let wish = talks.wish;
        // A request to be released can go through another member, in case only a link to the ally is cut.
        let hears_any = self.slots.trusted_peers.iter().any(|peer| view.is_alive(*peer));
        let is_wanted = |peer: &&NodeId| match wish {
            _ if !self.recovery.may_acknowledge() => false,
            Some(pact) => pact.ally == **peer && view.is_alive(**peer) && !exclusion.has_pledge(),
            None => hears_any && exclusion.awaits_refusal_from(**peer, &self.slots.trusted_peers),
        };
        let mut peers = self.slots.trusted_peers.iter().filter(is_wanted).peekable();
        peers.peek()?;
        if talks.ask_at <= view.now {
            // An ally that has agreed does not refuse, so its silence is most likely a loss of packets.
            let pause = match wish.is_some() && exclusion.is_in_force() {
                true => backoff(view.settings.ask_again_after / 2, talks.times_asked / BRISK_TRIES),
                false => backoff(view.settings.ask_again_after, talks.times_asked),
            };
            talks.ask_at = view.now + pause;
            talks.times_asked = talks.times_asked.saturating_add(1);
            let (group, epoch) = (self.outputs.group, self.outputs.epoch);
            let ticket = talks.ticket(view);
            for peer in peers {
                let message = match talks.is_renewing {
                    true => ExclusionMessage::Renew(ticket),
                    false => ExclusionMessage::Propose(ticket, wish.map(|it| it.excluded)),
                };
                self.outputs.push(Output::Send(*peer, Item::Exclusion { group, epoch, message }));
            }
        }
        Some(talks.ask_at)
    }
}
