//! A model of a backup's cut (`place/src/leader/backup.rs`).
//!
//! Two places pass an agent back and forth, and a client writes first at one and then at the other. Meanwhile a
//! backup prepares the places, and orders the cut. Each place may hear of that order at any later time. Every
//! message that was ever sent may arrive again. The two copies must hold the agent once, and must not hold the
//! client's second write without its first.
//!
//! A place is one atomic state here, and the simulator covers its replicas.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const AGENT_ONCE: &str = "the backup holds the agent once";
pub const WRITES_IN_ORDER: &str = "the backup holds no write without the one before it";

#[derive(Clone, Copy, clap::Args)]
pub struct Cut {
    #[arg(long, default_value_t = 3)]
    pub hops: u8,
    #[arg(long, value_enum)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    /// An offer may overtake the order that its sender knew of.
    EarlyOffers,
    EarlyVerdicts,
    /// A prepared place takes a command without having its map confirmed.
    UnconfirmedCommands,
    /// A place that has given the backup up is prepared again by a late copy of the command.
    PreparedAgain,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Contents {
    /// The agent, as the number of its hops so far.
    running: Option<u8>,
    outbox: BTreeSet<u8>,
    accepted: BTreeSet<u8>,
    has_write: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Unprepared,
    Prepared,
    Cut(Contents),
    GivenUp,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Place {
    contents: Contents,
    stage: Stage,
    knows_order: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Message {
    to: usize,
    hop: u8,
    is_verdict: bool,
    sender_knew_order: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    places: [Place; 2],
    is_ordered: bool,
    sent: BTreeSet<Message>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Prepare(usize),
    GiveUp(usize),
    Order,
    Hear(usize),
    Leave(usize),
    Offer(usize, u8),
    Deliver(Message),
    Write(usize),
}

impl Place {
    fn hear_order(&mut self) {
        self.knows_order = true;
        if self.stage == Stage::Prepared {
            self.stage = Stage::Cut(self.contents.clone());
        }
    }
}

impl State {
    fn send(&mut self, from: usize, hop: u8, is_verdict: bool) {
        let sender_knew_order = self.places[from].knows_order;
        self.sent.insert(Message { to: 1 - from, hop, is_verdict, sender_knew_order });
    }

    fn backup(&self) -> Option<[&Contents; 2]> {
        match [&self.places[0].stage, &self.places[1].stage] {
            [Stage::Cut(first), Stage::Cut(second)] => Some([first, second]),
            _ => None,
        }
    }
}

impl Cut {
    fn deliver(&self, state: &mut State, message: Message) {
        let place = &mut state.places[message.to];
        let flaw = if message.is_verdict { Flaw::EarlyVerdicts } else { Flaw::EarlyOffers };
        if message.sender_knew_order && self.flaw != Some(flaw) {
            place.hear_order();
        }
        if message.is_verdict {
            place.contents.outbox.remove(&message.hop);
            return;
        }
        if place.contents.accepted.insert(message.hop) {
            place.contents.running = Some(message.hop);
        }
        state.send(message.to, message.hop, true);
    }
}

impl Model for Cut {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.places[0].contents.running = Some(0);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (at, Place { contents, stage, knows_order }) in state.places.iter().enumerate() {
            let may_prepare = *stage == Stage::Unprepared
                || (*stage == Stage::GivenUp && self.flaw == Some(Flaw::PreparedAgain));
            let possible = [
                (may_prepare && !knows_order, Action::Prepare(at)),
                (*stage == Stage::Prepared, Action::GiveUp(at)),
                (state.is_ordered, Action::Hear(at)),
                (contents.running.is_some_and(|hops| hops < self.hops), Action::Leave(at)),
                (at == 0 || state.places[0].contents.has_write, Action::Write(at)),
            ];
            actions.extend(possible.iter().filter(|(may, _)| *may).map(|(_, action)| action));
            actions.extend(contents.outbox.iter().map(|hop| Action::Offer(at, *hop)));
        }
        let have_all_answered = state.places.iter().all(|it| it.stage != Stage::Unprepared);
        actions.extend(have_all_answered.then_some(Action::Order));
        actions.extend(state.sent.iter().copied().map(Action::Deliver));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Prepare(at) => state.places[at].stage = Stage::Prepared,
            Action::GiveUp(at) => state.places[at].stage = Stage::GivenUp,
            Action::Order => state.is_ordered = true,
            Action::Hear(at) => state.places[at].hear_order(),
            Action::Leave(at) => {
                let contents = &mut state.places[at].contents;
                contents.outbox.insert(contents.running.take()? + 1);
            }
            Action::Offer(at, hop) => state.send(at, hop, false),
            Action::Deliver(message) => self.deliver(&mut state, message),
            Action::Write(at) => {
                let place = &mut state.places[at];
                let confirms =
                    place.stage == Stage::Prepared && self.flaw != Some(Flaw::UnconfirmedCommands);
                if confirms && state.is_ordered {
                    place.hear_order();
                }
                place.contents.has_write = true;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn agents(at: &Contents, other: &Contents) -> usize {
            usize::from(at.running.is_some()) + at.outbox.difference(&other.accepted).count()
        }
        vec![
            Property::always(AGENT_ONCE, |_, state: &State| {
                state.backup().is_none_or(|[a, b]| agents(a, b) + agents(b, a) == 1)
            }),
            Property::always(WRITES_IN_ORDER, |_, state: &State| {
                state.backup().is_none_or(|[first, second]| first.has_write || !second.has_write)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_copies_fit_together_unless_a_rule_is_broken() {
        for (flaw, broken) in [
            (None, None),
            (Some(Flaw::EarlyOffers), Some(AGENT_ONCE)),
            (Some(Flaw::EarlyVerdicts), Some(AGENT_ONCE)),
            (Some(Flaw::UnconfirmedCommands), Some(WRITES_IN_ORDER)),
            (Some(Flaw::PreparedAgain), Some(WRITES_IN_ORDER)),
        ] {
            let violation = crate::check(Cut { hops: 3, flaw }, 1).violation;
            assert_eq!(violation.as_ref().map(|it| it.property), broken, "{flaw:?}: {violation:?}");
        }
    }
}
