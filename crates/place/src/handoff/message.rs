//! The messages of the handoff protocol, which delivers cargo from one place to another exactly once.
//! The *cargo* is an agent, a launch or a letter.
//!
//! Each pair of places has one channel in each direction. The source commits the cargo to its outbox
//! under the channel's next sequence number, and then *offers* it until it receives a *verdict*:
//! accepted or refused. The destination commits one verdict for each number, and answers a repeated
//! offer with the same verdict. Each offer also carries the source's *floor*, the number below which
//! the source has committed every verdict. The destination can forget the verdicts below the floor.
//!
//! Messages may be lost, repeated or reordered, and an offer never waits for an earlier one.

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use crate::agent::launch::ClaimedLaunch;
use crate::agent::resident::{Clocks, Traveller};
use crate::common::version::Options;
use crate::handoff::letter::Letter;
use crate::home::Verdict;
use crate::ids::{PlaceId, Sequence, Stamp, Timestamp};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    pub from: PlaceId,
    /// This may be a retired place, for which a successor answers.
    pub to: PlaceId,
    pub sequence: Sequence,
    pub body: Body,
    pub options: Options,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// The source has committed the verdicts on everything below `floor`.
    Offer { floor: Sequence, stamp: Stamp, cargo: Cargo },
    /// An offer without its cargo. Every retry is a probe, and so is the first attempt for a large
    /// cargo.
    Probe {
        floor: Sequence,
        kind: CargoKind,
        cargo_bytes: u64,
        attempt: u32,
        source_excess: Option<u32>,
    },
    /// The answer to a probe that has no verdict yet. It asks the source to send the cargo.
    Want { attempt: u32 },
    /// The destination's committed decision on the offer.
    Verdict { verdict: Verdict, advice: Advice },
    /// The destination cannot tell how long an offer took, and asks for the source's clocks again.
    WantClocks { asked_at: Timestamp },
    /// The source's answer, which repeats `asked_at`.
    Clocks { asked_at: Timestamp, clocks: Clocks },
}

/// What the destination reports about itself along with a verdict. The source uses it to pace launches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Advice {
    /// The destination is at least half full.
    pub is_crowded: bool,
    /// The destination is slow, and fewer launches would not make it faster.
    pub is_impaired: bool,
    /// Set while steps queue at the destination. It is for how many tenths of a second the agent's batch should launch no more.
    pub backlog_tenths: Option<u8>,
    /// How much room the destination had when it last judged copies of outcomes.
    pub free_mib: i32,
    /// Set if the cargo was accepted, and all that its source must do is to delete it. It is how many agents the cargo
    /// counts as there (`leader/admission.rs`).
    pub unawaited_weight: Option<u8>,
}

/// What a handoff delivers. The variants are boxed, or they would set the size of every item in a
/// node's queues, most of which are Raft messages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cargo {
    Agent(Box<Traveller>),
    Launch(Box<ClaimedLaunch>),
    Letter(Box<Letter>),
}

/// What a cargo asks of its destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CargoKind {
    Hop,
    Launch,
    Letter,
}

impl Cargo {
    pub fn kind(&self) -> CargoKind {
        match self {
            Cargo::Agent(_) => CargoKind::Hop,
            Cargo::Launch(_) => CargoKind::Launch,
            Cargo::Letter(_) => CargoKind::Letter,
        }
    }

    pub fn size_bytes(&self) -> usize {
        match self {
            Cargo::Agent(traveller) => size_of::<Traveller>() + traveller.form.bytes().len(),
            Cargo::Launch(claimed) => claimed.launch.size_bytes(),
            Cargo::Letter(letter) => letter.size_bytes(),
        }
    }
}

impl Message {
    /// See [`Advice::unawaited_weight`].
    pub fn unawaited_weight(&self) -> Option<usize> {
        let Body::Verdict { advice, .. } = self.body else { return None };
        advice.unawaited_weight.map(usize::from)
    }

    /// The programs that the destination's node must have before it passes this message to the place.
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        let (of_agent, letter) = match &self.body {
            Body::Offer { cargo: Cargo::Agent(traveller), .. } => {
                (Some(traveller.terms.program), None)
            }
            Body::Offer { cargo: Cargo::Launch(claimed), .. } => {
                (Some(claimed.launch.terms.program), None)
            }
            Body::Offer { cargo: Cargo::Letter(letter), .. } => (None, Some(&**letter)),
            _ => (None, None),
        };
        of_agent.into_iter().chain(letter.into_iter().flat_map(Letter::programs))
    }

    /// The size of the cargo that the message carries or asks about. A transport that has a separate
    /// lane for large messages should choose the lane by this size, so that a probe cannot overtake its
    /// own offer.
    pub fn cargo_bytes(&self) -> usize {
        match &self.body {
            Body::Offer { cargo, .. } => cargo.size_bytes(),
            Body::Probe { cargo_bytes, .. } => *cargo_bytes as usize,
            _ => 0,
        }
    }
}
