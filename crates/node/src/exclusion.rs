//! Exclusion: how two replicas agree to do without a silent third, so that either of them can restart.
//!
//! A restarted replica must hear from every peer (`recovery.rs`), because it may have promised any of them
//! something that its disk has since lost. It need not hear from a peer to which it has promised nothing
//! that another peer does not know of. So when A and B have both missed X for a moment, they do this, each
//! in both roles:
//!
//! 1. **Pledge.** B proposes to exclude X. A stores that it takes Raft messages only from B, its *ally*, from
//!    now on. It answers with its term and the position of its log, which bound what it has promised so far.
//! 2. **Vouch.** Once its own term and log have reached that bound, B stores that it vouches for A.
//! 3. **Restart.** B's answer to A's recovery question says so. A then keeps the pledge, whatever its own
//!    disk says, and recovers without X's answer.
//! 4. **Readmit.** When X is back, or has been replaced, A asks B to stop vouching for it. It listens to
//!    others again only when B has stored that.
//!
//! To Raft, an exclusion only loses messages. The invariant is that **if a good disk vouches for A, then A
//! has promised nothing beyond that disk's term and log.** An old disk may vouch for a pledge that has
//! ended. That misleads nobody, because the disk of A is then good. Its replica stops vouching before it
//! has recovered, unless A's answer renews the pledge.
//!
//! A forced removal of B breaks that invariant: A ends its pledge without B, whose disk goes on vouching for it. If A then
//! forgot the removal, the two would serve a second copy of the group. So an A that may have forgotten a removal *doubts* B. It
//! keeps the pledge, but waits for X's answer too. One that has lost data may have, unless its watermark shows otherwise.
//!
//! A must ignore a newcomer as well as X. The newcomer could lead, commit an entry on the disks of A and X,
//! and leave the group. Only a learner is heard, because it can do none of that.
//!
//! If B goes down during the exclusion, A can serve with X only by way of arbiters (`arbiter.rs`). The invariant then holds
//! for as long as any of the warrants stands under which that disk vouches.
//!
//! Only the stored promises outlast an epoch. The caller must sync them before it sends an answer, and must
//! drop any answer that it may have contradicted since it asked: a pledge if it has refused since, and a
//! refusal if it has pledged since. Answering a recovery question counts as both. Like `recovery`, this
//! module depends on nothing else in the node, so that `crates/model` can check it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use waypoint_map::{Configuration, NodeId, Position};

use crate::arbiter::{Plea, Ruling, Warrant, Warrants};
use crate::recovery::{Answer, Recovery};

/// The two other replicas, as one party to an exclusion sees them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Pact {
    pub ally: NodeId,
    pub excluded: NodeId,
}

impl Pact {
    /// `None` unless the group has three slots, of which these two nodes hold one each.
    pub fn of(configuration: &Configuration, me: NodeId, excluded: NodeId) -> Option<Pact> {
        let replicas = &configuration.replicas;
        let mut rest = replicas.iter().filter(|node| ![me, excluded].contains(node));
        let ally = *rest.next().filter(|_| replicas.len() == 3 && rest.next().is_none())?;
        Some(Pact { ally, excluded })
    }
}

/// The part of an exclusion that is stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promises {
    /// The pacts that this replica has pledged to keep. There is more than one only after an old disk, or an
    /// ally that was left behind, has brought back an earlier one. The replica cannot tell which is true, so it keeps them all.
    pub pacts: BTreeSet<Pact>,
    /// Whether it vouches for the ally of its only pact.
    pub vouches: bool,
    /// It is stored after the rest, unless it is empty, as it is before format 16.
    #[serde(skip)]
    pub warrants: StoredWarrants,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredWarrants {
    /// For each pact that can end without its ally: every warrant under which that may vouch for this replica.
    pub pledged: BTreeMap<Pact, Warrants>,
    /// Those under which this replica vouches.
    pub vouched: Warrants,
}

/// The warrants that go with a [`Stance`].
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Terms {
    pub pledged: Warrants,
    pub vouched: Warrants,
}

/// Whether a recovering replica doubts its ally, by what its node knows.
#[derive(Clone, Copy, Debug)]
pub enum Doubt {
    Never,
    IfDataIsLost,
    Always,
}

/// What a replica tells a recovering peer.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Stance {
    /// The node that it has pledged to that peer to exclude.
    pub excluded: Option<NodeId>,
    pub vouches: bool,
}

/// A replica's word that it excludes a node, with the bound on what it has promised so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Pledge {
    pub excluded: NodeId,
    pub term: u64,
    pub position: Position,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Exclusion {
    pub promises: Promises,
    /// The ally's pledge, until this replica has reached its bound.
    pledge: Option<(Pledge, Warrants)>,
    /// The peers that have said that they do not vouch for this replica.
    refusals: BTreeSet<NodeId>,
    /// The warrant that each arbiter has last said to stand.
    standing: BTreeMap<(Pact, NodeId), Warrant>,
    revoked: BTreeSet<(Pact, Warrant)>,
    /// The arbiters that can make an ally's word count in a recovery.
    pub awaited_arbiters: BTreeSet<(Pact, NodeId)>,
}

impl Exclusion {
    /// Call it at each start, and in each new epoch.
    pub fn new(promises: Promises) -> Exclusion {
        Exclusion { promises, ..Exclusion::default() }
    }

    /// Whether Raft must not see the messages of this peer.
    pub fn ignores(&self, peer: NodeId, configuration: &Configuration) -> bool {
        self.promises.pacts.iter().any(|pact| pact.ally != peer)
            && configuration.learner() != Some(peer)
    }

    pub fn is_in_force(&self) -> bool {
        !self.promises.pacts.is_empty()
    }

    /// The replica's pact, if it has exactly one.
    pub fn pact(&self) -> Option<Pact> {
        self.promises.pacts.first().copied().filter(|_| self.promises.pacts.len() == 1)
    }

    fn excluded_with(&self, peer: NodeId) -> Option<NodeId> {
        self.pact().filter(|pact| pact.ally == peer).map(|pact| pact.excluded)
    }

    pub fn may_enter(&self, pact: Pact) -> bool {
        self.promises.pacts.iter().all(|it| *it == pact)
    }

    pub fn has_pledge(&self) -> bool {
        self.promises.vouches || self.pledge.is_some()
    }

    /// Whether the exclusion cannot end until this one of the peers has refused it. That is the ally. If
    /// the ally has left, it may still vouch in an earlier epoch, so the others must show that they have
    /// left that epoch.
    pub fn awaits_refusal_from(&self, peer: NodeId, peers: &[NodeId]) -> bool {
        let is_needed = |pact: &Pact| match peers.contains(&pact.ally) {
            true => peer == pact.ally,
            false => peer != pact.excluded,
        };
        self.promises.pacts.iter().any(is_needed) && !self.refusals.contains(&peer)
    }

    /// Agrees to a proposal, and returns the warrants that go with the pledge. The replica must have recovered, and
    /// [`Exclusion::may_enter`] the pact.
    pub fn enter(&mut self, pact: Pact) -> Warrants {
        let warrants = match self.promises.pacts.contains(&pact) {
            true => self.warrants_of(pact).collect(),
            false => self.offer_for(pact),
        };
        self.keep(pact, warrants.clone());
        warrants
    }

    fn offer_for(&self, pact: Pact) -> Warrants {
        self.standing.iter().filter(|((it, _), _)| *it == pact).map(|(_, it)| *it).collect()
    }

    /// The ally of a pledge that has no warrants, and those that it could have by now.
    pub fn amendment(&self) -> Option<(NodeId, Warrants)> {
        let pact = self.pact().filter(|it| self.warrants_of(*it).next().is_none())?;
        Some((pact.ally, self.offer_for(pact))).filter(|(_, warrants)| !warrants.is_empty())
    }

    /// Takes the warrants, unless it has some. If it vouches for the peer, it returns those under which it now does.
    /// That answer counts as a refusal of any pledge that is still to come.
    pub fn amend(&mut self, peer: NodeId, warrants: Warrants) -> Option<Warrants> {
        self.excluded_with(peer).filter(|_| self.promises.vouches)?;
        let vouched = &mut self.promises.warrants.vouched;
        if vouched.is_empty() {
            *vouched = warrants;
        }
        self.pledge = None;
        Some(vouched.clone())
    }

    pub fn handle_amended(&mut self, peer: NodeId, warrants: Warrants) {
        if let Some(pact) = self.pact().filter(|it| it.ally == peer && !warrants.is_empty()) {
            self.promises.warrants.pledged.entry(pact).or_default().extend(warrants);
        }
    }

    /// Keeps a pact whose ally may vouch under these warrants. If it may vouch under none, no arbiter can end that.
    fn keep(&mut self, pact: Pact, mut warrants: Warrants) {
        let pledged = &mut self.promises.warrants.pledged;
        if warrants.is_empty() {
            pledged.remove(&pact);
        } else if self.promises.pacts.contains(&pact) {
            pledged.entry(pact).and_modify(|it| it.append(&mut warrants));
        } else {
            pledged.insert(pact, warrants);
        }
        self.promises.pacts.insert(pact);
        self.refusals.clear();
        if self.pact().is_none() {
            self.stop_vouching();
        }
    }

    fn stop_vouching(&mut self) {
        (self.promises.vouches, self.pledge) = (false, None);
        self.promises.warrants.vouched.clear();
    }

    /// Declines the peer's proposal, or grants its request to be released.
    pub fn refuse(&mut self, peer: NodeId) {
        if self.excluded_with(peer).is_some() {
            self.stop_vouching();
        }
    }

    pub fn handle_pledge(&mut self, ally: NodeId, pledge: Pledge, warrants: Warrants) {
        let pact = Pact { ally, excluded: pledge.excluded };
        if self.may_enter(pact) {
            self.enter(pact);
            self.pledge = Some((pledge, warrants));
        }
    }

    pub fn warrants_of(&self, pact: Pact) -> impl Iterator<Item = Warrant> {
        self.promises.warrants.pledged.get(&pact).into_iter().flatten().copied()
    }

    /// What has yet to be granted before the pact ends without its ally.
    pub fn revocations_for(&self, pact: Pact) -> impl Iterator<Item = (NodeId, Plea)> {
        let left = self.warrants_of(pact).filter(move |it| !self.revoked.contains(&(pact, *it)));
        left.map(move |it| (it.arbiter, Plea { pact, revoke: Some(it) }))
    }

    pub fn standing(&self, pact: Pact, arbiter: NodeId) -> Option<Warrant> {
        self.standing.get(&(pact, arbiter)).copied()
    }

    /// The plea must have been made since the disk could last have gone back.
    pub fn handle_ruling(&mut self, Ruling { plea: Plea { pact, revoke }, standing }: Ruling) {
        self.standing.insert((pact, standing.arbiter), standing);
        let is_pledged = |warrant: &Warrant| self.warrants_of(pact).any(|it| it == *warrant);
        let revoked = revoke.filter(is_pledged);
        self.revoked.extend(revoked.map(|it| (pact, it)));
    }

    /// Forgets what other arbiters have said to stand. A new pact gets the warrants that are left.
    pub fn retain_standing(&mut self, keeps: impl Fn(Pact, NodeId) -> bool) {
        self.standing.retain(|(pact, arbiter), _| keeps(*pact, *arbiter));
    }

    pub fn handle_refusal(&mut self, peer: NodeId) {
        if self.is_in_force() {
            self.refusals.insert(peer);
        }
    }

    /// Answers a recovery question. A learner reports no log, so it must not vouch.
    pub fn stance_towards(&mut self, peer: NodeId, is_learner: bool) -> (Stance, Terms) {
        let excluded = self.excluded_with(peer);
        self.pledge.take_if(|_| excluded.is_some());
        self.refusals.remove(&peer);
        let vouches = excluded.is_some() && self.promises.vouches && !is_learner;
        let terms = excluded.map(|excluded| Terms {
            pledged: self.warrants_of(Pact { ally: peer, excluded }).collect(),
            vouched: self.promises.warrants.vouched.clone(),
        });
        (Stance { excluded, vouches }, terms.unwrap_or_default())
    }

    /// Whether an ally that has pledged under these warrants is bound for as long as this replica's word counts.
    pub fn vouches_within(&self, pledged: &Warrants) -> bool {
        let vouched = &self.promises.warrants.vouched;
        pledged.is_empty() || (!vouched.is_empty() && vouched.is_subset(pledged))
    }

    /// Takes in an answer to a recovery question, and returns what [`Recovery::handle_answer`] does.
    #[must_use]
    pub fn handle_answer(
        &mut self,
        peer: NodeId,
        (answer, stance, terms): (Answer, Stance, Terms),
        mut is_doubted: bool,
        recovery: &mut Recovery,
    ) -> Option<u64> {
        if !recovery.wants_answer_from(peer) {
            return None;
        }
        if stance.excluded != self.excluded_with(peer) || !self.vouches_within(&terms.pledged) {
            self.refuse(peer);
        }
        if let Some(excluded) = stance.excluded.filter(|node| stance.vouches && *node != peer) {
            let pact = Pact { ally: peer, excluded };
            let stands = |it: &Warrant| self.standing(pact, it.arbiter) == Some(*it);
            is_doubted |= !terms.vouched.is_empty() && !terms.vouched.iter().any(stands);
            self.awaited_arbiters.extend(terms.vouched.iter().map(|it| (pact, it.arbiter)));
            self.keep(pact, terms.vouched);
            if self.pact().is_some() && !is_doubted {
                recovery.skip(excluded);
            }
        }
        let term = recovery.handle_answer(peer, answer);
        if term.is_none() && stance.vouches && is_doubted {
            // The doubt may end before the excluded replica answers.
            recovery.ask_again(peer);
        }
        term
    }

    /// Vouches for the ally if the replica has reached its bound, or ends what has been refused or revoked.
    /// Call it whenever anything may have changed, once recovery has its answers.
    pub fn advance(&mut self, term: u64, position: Position, peers: &[NodeId]) {
        self.awaited_arbiters.clear();
        let reached = self.pledge.take_if(|(it, _)| it.term <= term && it.position <= position);
        if let Some((_, warrants)) = reached {
            (self.promises.vouches, self.promises.warrants.vouched) = (true, warrants);
        }
        let warranted = self.promises.warrants.pledged.keys().copied();
        for pact in Vec::from_iter(warranted.filter(|it| self.revocations_for(*it).count() == 0)) {
            self.promises.pacts.remove(&pact);
            self.promises.warrants.pledged.remove(&pact);
        }
        if !peers.iter().any(|peer| self.awaits_refusal_from(*peer, peers)) {
            let standing = std::mem::take(&mut self.standing);
            *self = Exclusion { standing, ..Exclusion::default() };
        }
    }
}
