//! Launches on their way to their homes, and the claims on their ids.

use super::Convert;
use crate::agent::cancellation::Cancellation;
use crate::agent::fingerprint::Fingerprint;
use crate::agent::launch::{ClaimedLaunch, KnownLaunch, Limits, NewLaunch, Terms};
use crate::common::ledger::Ledger;
use crate::home::claims::{Claim, Claims};
use crate::ids::LaunchKey;
use crate::state::witness::{Debt, Witness};
use crate::state::{Queue, Queued};
use waypoint_place_v10 as v10;

impl Convert for v10::agent::launch::Terms {
    type New = Terms;

    fn convert(self) -> Terms {
        Terms {
            launch: self.launch,
            home: self.home,
            program: self.program,
            limits: self.limits.convert(),
            tables: self.tables,
            tracing: self.tracing.convert(),
            on_failure: Default::default(),
            options: Vec::new(),
        }
    }
}

impl Convert for v10::agent::launch::Limits {
    type New = Limits;

    fn convert(self) -> Limits {
        Limits {
            fuel: self.fuel,
            memory_bytes: self.memory_bytes,
            children: self.children,
            mailbox: self.mailbox,
        }
    }
}

impl Convert for v10::agent::launch::NewLaunch {
    type New = NewLaunch;

    fn convert(self) -> NewLaunch {
        NewLaunch::new(self.terms.convert(), self.arguments)
    }
}

impl Convert for v10::agent::launch::ClaimedLaunch {
    type New = ClaimedLaunch;

    fn convert(self) -> ClaimedLaunch {
        ClaimedLaunch {
            registrar: self.registrar,
            launch: self.launch.convert(),
            is_batch_cancelled: self.is_batch_cancelled,
        }
    }
}

impl Convert for v10::agent::launch::KnownLaunch {
    type New = KnownLaunch;

    fn convert(self) -> KnownLaunch {
        KnownLaunch {
            fingerprint: fingerprint_of(&self.arguments),
            launcher: None,
            key: self.key,
            home: self.home,
            arguments: self.arguments,
            cancellation: self.is_cancelled.then_some(Cancellation::Killed),
            is_batch_in_doubt: self.is_batch_in_doubt,
        }
    }
}

impl Convert for v10::home::claims::Claims {
    type New = Claims;

    fn convert(self) -> Claims {
        let mut claims = Claims::default();
        for (batch, of_batch) in self.0 {
            for (id, claim) in of_batch.0 {
                claims.add(&LaunchKey { batch: batch.clone(), id }, claim.convert());
            }
        }
        claims
    }
}

impl Convert for v10::home::claims::Claim {
    type New = Claim;

    fn convert(self) -> Claim {
        Claim {
            fingerprint: fingerprint_of(&self.arguments),
            home: self.home,
            is_confirmed: self.is_confirmed,
            arguments: self.arguments,
            cancellation: self.is_cancelled.then_some(Cancellation::Killed),
        }
    }
}

impl Convert for v10::state::witness::Witness {
    type New = Witness;

    fn convert(self) -> Witness {
        Witness { place: self.place, waiting: self.waiting.convert(), debt: self.debt.convert() }
    }
}

impl Convert for v10::state::witness::Debt {
    type New = Debt;

    fn convert(self) -> Debt {
        match self {
            Self::None => Debt::None,
            Self::Unsent => Debt::Unsent,
            Self::Sent(it) => Debt::Sent(it),
        }
    }
}

impl Convert for v10::state::queue::Queue {
    type New = Queue;

    fn convert(self) -> Queue {
        let (waiting, mut bytes) = (self.waiting.convert(), Ledger::default());
        for Queued { launch, .. } in waiting.values() {
            bytes.add(launch.terms.launch.owner(), launch.arguments.len());
        }
        Queue { waiting: waiting.into(), accepted: self.accepted, bytes }
    }
}

impl Convert for v10::state::queue::Queued {
    type New = Queued;

    fn convert(self) -> Queued {
        Queued { since: self.since, launch: self.launch.convert() }
    }
}

/// Version 10 kept no source with a claim, and not always the arguments.
pub fn fingerprint_of(arguments: &[u8]) -> Fingerprint {
    if arguments.is_empty() { Fingerprint::default() } else { Fingerprint::of_arguments(arguments) }
}
