//! The outbox, the letters in it, and the verdicts on what came in.

use std::collections::BTreeMap;

use super::Convert;
use crate::agent::cancellation::Cancellation;
use crate::agent::post::{Address, Awaited, End, Post, Posts};
use crate::command::ClosedBatches;
use crate::common::by_place::ByPlace;
use crate::common::ledger::Ledger;
use crate::handoff::handover::HandoverPart;
use crate::handoff::letter::{HandoverState, Letter};
use crate::home::inbound::{Inbound, Verdict, Window};
use crate::ids::Stamp;
use crate::state::{Item, Outbox};
use waypoint_place_v10 as v10;

impl Convert for v10::state::outbox::Outbox {
    type New = Outbox;

    fn convert(self) -> Outbox {
        let mut outbox = Outbox {
            next: self.next,
            items: Default::default(),
            backlog_bytes: BTreeMap::new(),
            bytes: Ledger::default(),
        };
        for ((to, sequence), item) in self.items.convert() {
            outbox.count(to, &item, Ledger::add);
            outbox.items.insert((to, sequence), item);
        }
        outbox
    }
}

impl Convert for v10::state::outbox::Item {
    type New = Item;

    fn convert(self) -> Item {
        match self {
            Self::Hop(it) => Item::Hop(it),
            Self::Launch(it) => Item::Launch(it.convert()),
            Self::Letter(it) => Item::Letter(it.convert()),
        }
    }
}

impl Convert for v10::letter::Letter {
    type New = Letter;

    fn convert(self) -> Letter {
        match self {
            Self::Posts(it) => Letter::Posts(it.convert()),
            Self::Wakeup { resident, owner, wakeup } => {
                Letter::Wakeup { resident, owner, wakeup: wakeup.convert() }
            }
            Self::TableCall { reply_to, launch, table, operation } => Letter::TableCall {
                reply_to: reply_to.convert(),
                launch,
                table,
                operation: operation.convert(),
            },
            Self::Cancellations { version, predecessors, cancellations } => Letter::Cancellations {
                version,
                predecessors,
                cancellations: std::sync::Arc::new(cancellations.convert()),
            },
            Self::Stranded { launch, agent, report } => {
                Letter::Stranded { launch, agent, report: report.convert() }
            }
            Self::LiveAgents(it) => Letter::LiveAgents(it.convert()),
            Self::Claims(it) => Letter::Claims(it.convert()),
            Self::LostRecords(it) => Letter::LostRecords(it.convert()),
            Self::Copies(it) => Letter::Copies(it.convert()),
            Self::ClosedBatches(it) => Letter::ClosedBatches(it.convert()),
            Self::HandoverState(it) => Letter::HandoverState(it.convert()),
            Self::Leases { batch, leases } => Letter::Launchers(
                leases.into_iter().map(|it| (batch.clone(), it.convert())).collect(),
            ),
        }
    }
}

impl Convert for v10::letter::HandoverState {
    type New = HandoverState;

    fn convert(self) -> HandoverState {
        HandoverState {
            attempt: self.attempt,
            homes: super::homes::with_timeouts(self.homes.convert(), &self.alarms),
            first_part: HandoverPart { attempt: self.attempt, ..HandoverPart::default() },
            clock: self.clock,
            cancellations: self.cancellations.convert(),
            batches: self.batches,
            closed: self.closed.convert(),
            launch_holds: self.launch_holds,
            launchers: self.leases.convert(),
        }
    }
}

impl Convert for v10::command::ClosedBatches {
    type New = ClosedBatches;

    fn convert(self) -> ClosedBatches {
        ClosedBatches {
            is_complete: self.is_complete,
            cancelled: self.cancelled.into_iter().map(|it| (it, Cancellation::Killed)).collect(),
            forgotten: self.forgotten.into_iter().collect(),
            doubtful: self.doubtful,
        }
    }
}

impl Convert for v10::agent::post::Posts {
    type New = Posts;

    fn convert(self) -> Posts {
        Posts {
            launch: self.launch,
            machine: self.machine,
            number: self.number,
            stamp: Stamp::NONE,
            address: self.address.convert(),
            posts: self.posts.convert(),
        }
    }
}

impl Convert for v10::agent::post::Address {
    type New = Address;

    fn convert(self) -> Address {
        Address { place: self.place, resident: self.resident }
    }
}

impl Convert for v10::agent::post::Post {
    type New = Post;

    fn convert(self) -> Post {
        match self {
            Self::Output(it) => Post::Output(it),
            Self::Born { agent, is_server } => Post::Born { agent, is_server },
            Self::Parted { agent } => Post::Parted { agent },
            Self::Send { to, message } => Post::Send { to, message },
            Self::Reply { server, reply } => Post::Reply { server, reply },
            Self::Await { agent, awaited } => Post::Await { agent, awaited: awaited.convert() },
            Self::Ended { agent, end, unreceived, inbox, answer } => {
                Post::Ended { agent, end: end.convert(), unreceived, inbox, answer }
            }
            Self::Cancelled => Post::Cancelled { reason: Cancellation::Killed, unwinding: None },
            Self::OutOfRoom => Post::OutOfRoom,
            Self::Note(it) => Post::Note(it.convert()),
            Self::Interrupted => Post::Interrupted,
        }
    }
}

impl Convert for v10::agent::post::Awaited {
    type New = Awaited;

    fn convert(self) -> Awaited {
        match self {
            Self::Message { timeout_seconds } => Awaited::Message { timeout_seconds },
            Self::End { agent } => Awaited::End { agent },
            Self::Reply { server, call } => Awaited::Reply { server, call },
            Self::Call => Awaited::Call,
        }
    }
}

impl Convert for v10::agent::post::End {
    type New = End;

    fn convert(self) -> End {
        match self {
            Self::Json(it) => End::Json(it),
            Self::Parcel(bytes, program) => End::Parcel(bytes, program),
            Self::Failed(it) => End::Failed(it.convert()),
            Self::Closed => End::Closed,
        }
    }
}

impl Convert for v10::home::inbound::Inbound {
    type New = Inbound;

    fn convert(self) -> Inbound {
        let mut windows = ByPlace::default();
        for (place, window) in self.windows.given() {
            *windows.get_mut(place) = window.convert();
        }
        Inbound { windows, others: self.others.convert() }
    }
}

impl Convert for v10::home::inbound::Window {
    type New = Window;

    fn convert(self) -> Window {
        Window { floor: self.floor, accepted: self.accepted }
    }
}

impl Convert for v10::home::inbound::Verdict {
    type New = Verdict;

    fn convert(self) -> Verdict {
        match self {
            Self::Accepted => Verdict::Accepted,
            Self::Refused(it) => Verdict::Refused(it),
        }
    }
}
