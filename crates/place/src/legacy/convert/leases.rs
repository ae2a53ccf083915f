//! Launchers' leases.

use super::Convert;
use crate::command::{Lease, LeaseState};
use crate::common::ledger::Ledger;
use crate::home::leases::{Leases, lease_bytes};
use crate::ids::owner_of;
use crate::legacy::v10;

impl Convert for v10::home::leases::Leases {
    type New = Leases;

    fn convert(self) -> Leases {
        let mut bytes = Ledger::default();
        self.all.keys().for_each(|key| bytes.add(owner_of(&key.0), lease_bytes(key)));
        Leases { all: self.all.convert(), writes: self.writes, bytes, unfinished: self.unfinished }
    }
}

impl Convert for v10::command::Lease {
    type New = Lease;

    fn convert(self) -> Lease {
        Lease {
            id: self.id,
            renewal: self.renewal,
            state: self.state.convert(),
            fingerprint: self.fingerprint,
        }
    }
}

impl Convert for v10::command::LeaseState {
    type New = LeaseState;

    fn convert(self) -> LeaseState {
        match self {
            Self::Sending => LeaseState::Sending,
            Self::Expired => LeaseState::Expired,
            Self::Overtaken => LeaseState::Overtaken,
            Self::Abandoned => LeaseState::Abandoned,
            Self::Finished => LeaseState::Finished,
        }
    }
}
