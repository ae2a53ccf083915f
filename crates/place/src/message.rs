//! What places say to each other.
//!
//! Between each two places runs a channel in each direction. The source numbers each agent or
//! letter that it has committed to send, and repeats it until it hears a verdict. The destination
//! commits one verdict for each number, and repeats that until the source's committed floor has
//! passed it. Messages may be lost, repeated or reordered, and nothing waits for what came before.

use serde::{Deserialize, Serialize};
use waypoint_machine::{ProgramHash, RefusalReason};

use crate::ids::{PlaceId, Sequence};
use crate::letter::Letter;
use crate::resident::Traveller;
use crate::state::ClaimedLaunch;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    pub from: PlaceId,
    /// It may be a retired place, for which a successor answers.
    pub to: PlaceId,
    pub sequence: Sequence,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// The source has committed the verdicts on everything below `floor`.
    Offer { floor: Sequence, cargo: Cargo },
    /// An offer without its cargo: every retry is one, and so is the first try of a large cargo.
    Probe { floor: Sequence, kind: CargoKind, cargo_bytes: u64, attempt: u32 },
    /// The answer to a probe that is no verdict: send the cargo.
    Want { attempt: u32 },
    /// The answer that ends the doubt.
    Verdict { verdict: Verdict, advice: Advice },
}

/// What the destination says of itself, for the pacing of launches and the timing of hops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Advice {
    /// It is over half full.
    pub is_crowded: bool,
    /// It is slow, and fewer launches would not mend that.
    pub is_impaired: bool,
    /// How long the verdict has waited on its way for a packet to ride in, which held up no agent.
    pub held_micros: u32,
}

/// Boxed, or it would set the size of every item in a node's queues, most of which are Raft's.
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Accepted,
    Refused(RefusalReason),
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
    /// The code that the destination's node must have before it hands this to the place.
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

    /// The size of the cargo that it carries or asks about. A transport that keeps large messages
    /// apart should go by this, so that a probe does not overtake its own offer.
    pub fn cargo_bytes(&self) -> usize {
        match &self.body {
            Body::Offer { cargo, .. } => cargo.size_bytes(),
            Body::Probe { cargo_bytes, .. } => *cargo_bytes as usize,
            Body::Want { .. } | Body::Verdict { .. } => 0,
        }
    }
}
