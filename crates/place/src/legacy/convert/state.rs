//! The state as a whole.

use super::Convert;
use crate::command::Document;
use crate::common::ledger::{Ledger, name_bytes};
use crate::ids::{Stamp, owner_of};
use crate::record::Anchor;
use crate::record::Lifecycle;
use crate::state::State;
use waypoint_place_v10 as v10;

impl Convert for v10::state::State {
    type New = State;

    fn convert(self) -> State {
        let mut state = State {
            version: v10::VERSION,
            id: self.id,
            lifecycle: self.lifecycle.convert(),
            capacity: self.capacity,
            capacity_session: self.capacity_session,
            clock: self.clock,
            wall_offset_micros: self.wall_offset_micros,
            anchor: match self.uptime_offset {
                Some((boot, offset_micros)) => Some(Anchor::Uptime { boot, offset_micros }),
                None => (!self.alarms.is_empty()).then_some(Anchor::TimeOfDay),
            },
            appointments: Default::default(),
            tables: self.tables.convert(),
            residents: self.residents.convert(),
            alarms: Default::default(),
            sweeps: Default::default(),
            outbox: self.outbox.convert(),
            homes: super::homes::with_timeouts(self.homes.convert(), &self.alarms),
            handovers: self.handovers.convert(),
            partial_handovers: Default::default(),
            last_home_number: 0,
            tally: Default::default(),
            storage: Default::default(),
            queue: self.queue.convert(),
            witness: self.witness.convert(),
            cancellations: self.cancellations.convert(),
            loss_recovery: self.loss_recovery.convert(),
            is_halted: self.is_halted,
            forgotten: self.forgotten.into_iter().collect(),
            closed_bytes: Ledger::default(),
            launch_holds: self.launch_holds,
            is_newcomer: self.is_newcomer,
            places_told: self.places_told,
            sessions: self.sessions.convert(),
            launchers: self.leases.convert(),
            document: self.document.convert(),
            stamp: Stamp::NONE,
            swapped: Default::default(),
            backup: Default::default(),
            outside: Default::default(),
            options: Vec::new(),
        };
        for (due, alarm) in self.alarms {
            if let v10::agent::resident::Alarm::Sleep(id) = alarm {
                state.alarms.set((due, id));
            }
        }
        let handed_over = state.handovers.values_mut().flat_map(|it| it.homes.values_mut());
        for (home, number) in state.homes.values_mut().chain(handed_over).zip(0..) {
            (home.number, state.last_home_number) = (number, number);
        }
        let cancelled = state.cancellations.cancelled_batches.keys();
        for batch in cancelled.filter(|it| !state.forgotten.contains(it)) {
            state.closed_bytes.add(owner_of(&batch), name_bytes(&batch));
        }
        state
    }
}

impl Convert for v10::record::Lifecycle {
    type New = Lifecycle;

    fn convert(self) -> Lifecycle {
        match self {
            Self::Open => Lifecycle::Open,
            Self::Closed { declined } => Lifecycle::Closed { declined },
            Self::Frozen { successor, attempt } => Lifecycle::Frozen { successor, attempt },
            Self::HandedOver { successor, attempt } => Lifecycle::HandedOver { successor, attempt },
        }
    }
}

impl Convert for v10::command::Document {
    type New = Document;

    fn convert(self) -> Document {
        Document { version: self.version, bytes: self.bytes }
    }
}
