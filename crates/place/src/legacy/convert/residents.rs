//! The agents that are at a place, and what they wait for.

use super::Convert;
use crate::agent::resident::{Backoff, Boundary, Form, Refusals, Resident, Wait, Wakeup};
use crate::state::residents::Residents;
use waypoint_place_v10 as v10;

impl Convert for v10::state::residents::Residents {
    type New = Residents;

    fn convert(self) -> Residents {
        let (next_id, first_elidable) = (self.next_id, self.first_elidable);
        let mut residents = Residents { next_id, first_elidable, ..Residents::default() };
        self.all
            .into_iter()
            .for_each(|(id, resident)| residents.insert(id, (*resident).convert().into()));
        residents
    }
}

impl Convert for v10::agent::resident::Resident {
    type New = Resident;

    fn convert(self) -> Resident {
        Resident {
            terms: self.terms.convert(),
            boundaries: self.boundaries.convert(),
            letters_sent: self.letters_sent,
            spent: None,
            last_reading: self.last_reading,
            steady_lead_micros: self.steady_lead_micros,
            form: self.form.convert(),
            wait: self.wait.convert(),
            since: self.since,
            refusals: self.refusals.convert(),
            held: None,
            options: Vec::new(),
        }
    }
}

impl Convert for v10::agent::resident::Boundary {
    type New = Boundary;

    fn convert(self) -> Boundary {
        Boundary {
            outside_calls: 0,
            agent: self.agent,
            is_server: self.is_server,
            hops: self.hops,
            trail: self.trail,
            children: self.children,
            inbox: self.inbox,
            cancellation: None,
        }
    }
}

impl Convert for v10::agent::resident::Form {
    type New = Form;

    fn convert(self) -> Form {
        match self {
            Self::Arguments(it) => Form::Arguments(it),
            Self::Task(it) => Form::Task(it),
            Self::Image(it) => Form::Image(it),
        }
    }
}

impl Convert for v10::agent::resident::Wait {
    type New = Wait;

    fn convert(self) -> Wait {
        match self {
            Self::Over(it) => Wait::Over(it.convert()),
            Self::Hop { to, traveller } => Wait::Hop { to, traveller },
            Self::Sleep { until } => Wait::Sleep { until, is_time_of_day: false },
            Self::Home { home } => Wait::Home { home },
            Self::Table { place } => Wait::Table { place },
        }
    }
}

impl Convert for v10::agent::resident::Wakeup {
    type New = Wakeup;

    fn convert(self) -> Wakeup {
        match self {
            Self::Start => Wakeup::Start,
            Self::Answer(it) => Wakeup::Answer(it),
            Self::Messages(it) => Wakeup::Messages(it),
            Self::Parted(it) => Wakeup::Parted(it),
            Self::Cancelled(it) => Wakeup::Cancelled(it.convert()),
            Self::Stranded => Wakeup::Stranded,
            Self::Stayed => Wakeup::Stayed,
        }
    }
}

impl Convert for v10::agent::resident::Refusals {
    type New = Refusals;

    fn convert(self) -> Refusals {
        Refusals {
            by: self.by,
            count: self.count,
            since: self.since,
            has_slept: self.has_slept,
            backoff: self.backoff.convert(),
            is_patient: false,
        }
    }
}

impl Convert for v10::agent::resident::Backoff {
    type New = Backoff;

    fn convert(self) -> Backoff {
        match self {
            Self::None => Backoff::None,
            Self::Once { calls } => Backoff::Once { calls },
            Self::Again { calls } => Backoff::Again { calls },
        }
    }
}
