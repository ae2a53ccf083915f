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
//! The cost is that A cannot serve with X while B is down, if B went down during the exclusion.
//!
//! Only the stored promises outlast an epoch. The caller must sync them before it sends an answer, and must
//! drop any answer that it may have contradicted since it asked: a pledge if it has refused since, and a
//! refusal if it has pledged since. Answering a recovery question counts as both. Like `recovery`, this
//! module depends on nothing else in the node, so that `crates/model` can check it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use waypoint_map::{Configuration, NodeId, Position};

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
    /// The pacts that this replica has pledged to keep. There is more than one only after an old disk has
    /// brought back an earlier one. The replica cannot tell which is true, so it keeps them all.
    pub pacts: BTreeSet<Pact>,
    /// Whether it vouches for the ally of its only pact.
    pub vouches: bool,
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
    pledge: Option<Pledge>,
    /// The peers that have said that they do not vouch for this replica.
    refusals: BTreeSet<NodeId>,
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

    /// Agrees to a proposal. The replica must have recovered, and [`Exclusion::may_enter`] the pact.
    pub fn enter(&mut self, pact: Pact) {
        self.promises.pacts.insert(pact);
        self.refusals.clear();
        if self.pact().is_none() {
            (self.promises.vouches, self.pledge) = (false, None);
        }
    }

    /// Declines the peer's proposal, or grants its request to be released.
    pub fn refuse(&mut self, peer: NodeId) {
        if self.excluded_with(peer).is_some() {
            (self.promises.vouches, self.pledge) = (false, None);
        }
    }

    pub fn handle_pledge(&mut self, ally: NodeId, pledge: Pledge) {
        let pact = Pact { ally, excluded: pledge.excluded };
        if self.may_enter(pact) {
            self.enter(pact);
            self.pledge = Some(pledge);
        }
    }

    pub fn handle_refusal(&mut self, peer: NodeId) {
        if self.is_in_force() {
            self.refusals.insert(peer);
        }
    }

    /// Answers a recovery question. A learner reports no log, so it must not vouch.
    pub fn stance_towards(&mut self, peer: NodeId, is_learner: bool) -> Stance {
        let excluded = self.excluded_with(peer);
        self.pledge.take_if(|_| excluded.is_some());
        self.refusals.remove(&peer);
        Stance { excluded, vouches: excluded.is_some() && self.promises.vouches && !is_learner }
    }

    /// Takes in an answer to a recovery question, and returns what [`Recovery::handle_answer`] does.
    #[must_use]
    pub fn handle_answer(
        &mut self,
        peer: NodeId,
        (answer, stance): (Answer, Stance),
        is_doubted: bool,
        recovery: &mut Recovery,
    ) -> Option<u64> {
        if !recovery.wants_answer_from(peer) {
            return None;
        }
        if stance.excluded != self.excluded_with(peer) {
            self.refuse(peer);
        }
        if let Some(excluded) = stance.excluded.filter(|node| stance.vouches && *node != peer) {
            self.enter(Pact { ally: peer, excluded });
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

    /// Vouches for the ally if the replica has reached its bound, or ends the exclusion if it has been
    /// refused. Call it whenever anything may have changed, once recovery has its answers.
    pub fn advance(&mut self, term: u64, position: Position, peers: &[NodeId]) {
        let reached = self.pledge.take_if(|it| it.term <= term && it.position <= position);
        self.promises.vouches |= reached.is_some();
        if !peers.iter().any(|peer| self.awaits_refusal_from(*peer, peers)) {
            *self = Exclusion::default();
        }
    }
}
