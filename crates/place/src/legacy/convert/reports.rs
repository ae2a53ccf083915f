//! Reports on failed agents, their leftovers, and traces.

use waypoint_machine::Failure;

use super::Convert;
use crate::agent::leftovers::{Leftover, LeftoverKind, Leftovers, Origin};
use crate::agent::report::Report;
use crate::agent::trace::{Entry, Happening, Note, Trace, Tracing};
use waypoint_place_v10 as v10;

impl Convert for v10::agent::report::Report {
    type New = Report;

    fn convert(self) -> Report {
        Report {
            agent: self.agent,
            failure: self.failure.convert(),
            place: self.place,
            hops: self.hops,
            trail: self.trail,
            is_state_left: self.is_state_left,
        }
    }
}

impl Convert for v10::agent::report::Failure {
    type New = Failure;

    fn convert(self) -> Failure {
        Failure {
            kind: self.kind,
            message: self.message,
            traceback: self.traceback,
            frames: self.frames,
            is_exception: self.is_exception,
            help: self.help,
            memory: self.memory,
            saved: self.saved,
            parting: self.parting,
        }
    }
}

impl Convert for v10::agent::leftovers::Leftovers {
    type New = Leftovers;

    fn convert(self) -> Leftovers {
        Leftovers { is_partial: self.is_partial, ..self.items.convert().into_iter().collect() }
    }
}

impl Convert for v10::agent::leftovers::Leftover {
    type New = Leftover;

    fn convert(self) -> Leftover {
        Leftover {
            kind: self.kind.convert(),
            agent: self.agent,
            encoding: self.encoding,
            bytes: self.bytes,
        }
    }
}

impl Convert for v10::agent::leftovers::LeftoverKind {
    type New = LeftoverKind;

    fn convert(self) -> LeftoverKind {
        match self {
            Self::Message => LeftoverKind::Message,
            Self::Result => LeftoverKind::Result,
            Self::State => LeftoverKind::State,
            Self::Output => LeftoverKind::Output,
        }
    }
}

impl Convert for v10::agent::leftovers::Origin {
    type New = Origin;

    fn convert(self) -> Origin {
        match self {
            Self::Mail(it) => Origin::Mail(it),
            Self::Agent(it) => Origin::Agent(it),
            Self::Output => Origin::Output,
            Self::Outcome => Origin::Outcome,
        }
    }
}

impl Convert for v10::agent::trace::Trace {
    type New = Trace;

    fn convert(self) -> Trace {
        Trace {
            from: self.from,
            entries: self.entries.convert(),
            peak: self.peak.convert(),
            tracing: self.tracing.convert(),
        }
    }
}

impl Convert for v10::agent::trace::Entry {
    type New = Entry;

    fn convert(self) -> Entry {
        Entry {
            note: self.note.convert(),
            place: self.place,
            output_bytes: self.output_bytes,
            hops: self.hops,
        }
    }
}

impl Convert for v10::agent::trace::Note {
    type New = Note;

    fn convert(self) -> Note {
        Note {
            agent: self.agent,
            happening: self.happening.convert(),
            whereabouts: self.whereabouts,
        }
    }
}

impl Convert for v10::agent::trace::Happening {
    type New = Happening;

    fn convert(self) -> Happening {
        match self {
            Self::Going { to } => Happening::Going { to },
            Self::Sleeping { seconds } => Happening::Sleeping { seconds },
            Self::Receiving => Happening::Receiving,
            Self::Joining => Happening::Joining,
            Self::Calling => Happening::Calling,
            Self::Arrived { from } => Happening::Arrived { from },
            Self::Refused(it) => Happening::Refused(it),
            Self::Resumed => Happening::Resumed,
            Self::Ended => Happening::Ended,
            Self::TooLarge { image_bytes, limit_bytes, memory } => {
                Happening::TooLarge { image_bytes, limit_bytes, memory }
            }
            Self::Measured(it) => Happening::Measured(it),
        }
    }
}

impl Convert for v10::agent::trace::Tracing {
    type New = Tracing;

    fn convert(self) -> Tracing {
        match self {
            Self::Off => Tracing::Off,
            Self::Path => Tracing::Path,
            Self::Memory => Tracing::Memory,
        }
    }
}
