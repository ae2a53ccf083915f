//! A model of closing a batch with only its registry and its homes (`place/src/state/registry.rs`).
//!
//! Two ids are launched, again and again and at any of three places, before and after the switch to format 15.
//! Meanwhile a client cancels or forgets the batch, and may begin again at any point. Letters may wait for ever, as
//! they do for a place that is offline. The registry may be lost, and the last place then stands in for it. Or it may go on
//! from an old copy, without its letters. Each launch's agent hops about, and takes steps until it meets a place that has heard.
//!
//! A place is one atomic state here, and so is a loss recovery. The simulator covers both.

use stateright::{Model, Property};

pub const ONCE: &str = "no id starts a second agent";
pub const HOMES_LISTED: &str = "a list of homes has every home";
pub const HOMES_TOLD: &str = "once the command has returned, every home has carried it out";
pub const ALL_TOLD: &str = "once the command has returned, every place is bound to hear";
pub const STOPPED: &str = "once the command has returned, no agent takes a step";

const IDS: usize = 2;
const PLACES: usize = 3;
const STAND_IN: usize = PLACES - 1;

/// For each place, whether it is a member.
type Places = [bool; PLACES];

#[derive(Clone, Copy, clap::Args)]
pub struct Registry {
    /// The client forgets the batch, instead of cancelling it.
    #[arg(long)]
    pub forgets: bool,
    #[arg(long, value_enum)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    /// A list is begun for a batch that has claims already.
    ListForOldBatch,
    /// The client asks for the homes without having told the registry.
    ListFirst,
    NoLetters,
    /// The stand-in of the registry is not told what the other places know of closed batches.
    StandInNotTold,
    /// It is told, but does not pass that on.
    StandInSilent,
    /// A registry that has gone back is told what the other places know, but does not pass that on.
    OldCopySilent,
    /// The command returns once the homes have heard, although agents may run elsewhere.
    SilentMeansStopped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Place {
    records: [bool; IDS],
    /// The batch is cancelled or forgotten here.
    is_closed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Claim {
    home: usize,
    is_offered: bool,
    /// The registry had been told when it made the claim.
    is_batch_cancelled: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Client {
    #[default]
    Idle,
    HasToldRegistry,
    /// It has yet to tell these.
    Telling(Places),
    Done,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    places: [Place; PLACES],
    claims: [Option<Claim>; IDS],
    list: Option<Places>,
    /// The registry has been told to cancel the batch, or to hold its launches for good.
    is_told: bool,
    is_forgotten: bool,
    letters: Places,
    has_switched: bool,
    is_lost: bool,
    client: Client,
    /// How many agents each id has started.
    starts: [u8; IDS],
    /// Where each agent is, while its launch is running.
    agents: [Option<usize>; IDS],
    has_late_step: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Switch,
    Claim {
        id: usize,
        home: usize,
    },
    Decide {
        id: usize,
    },
    BeginCommand,
    ListHomes,
    Tell(usize),
    Finish,
    DeliverLetter(usize),
    LoseRegistry,
    PutRegistryBack,
    /// The agent takes a step, which ends in a hop to this place, or in its end.
    Step {
        id: usize,
        to: Option<usize>,
    },
}

impl State {
    fn homes(&self) -> Places {
        self.places.map(|place| place.records.contains(&true))
    }

    fn has_claims(&self) -> bool {
        self.claims.iter().any(Option::is_some)
    }

    /// What the registry answers.
    fn recorded_homes(&self) -> Option<Places> {
        let none = (!self.has_claims()).then_some([false; PLACES]);
        self.list.or(none).filter(|_| self.has_switched && !self.is_lost)
    }
}

impl Registry {
    fn close(&self, place: &mut Place) {
        place.is_closed = true;
        if self.forgets {
            place.records = [false; IDS];
        }
    }

    fn claim(&self, state: &mut State, id: usize, home: usize) -> Option<()> {
        if state.claims[id].is_some() || (self.forgets && state.is_told) {
            return None;
        }
        let is_first = !state.has_claims() || self.flaw == Some(Flaw::ListForOldBatch);
        if state.has_switched && !state.is_lost && (state.list.is_some() || is_first) {
            state.list.get_or_insert_default()[home] = true;
        }
        let is_batch_cancelled = state.is_told;
        state.claims[id] = Some(Claim { home, is_offered: true, is_batch_cancelled });
        Some(())
    }

    fn decide(&self, state: &mut State, id: usize) -> Option<()> {
        let claim = state.claims[id].as_mut().filter(|claim| claim.is_offered)?;
        let home = &mut state.places[claim.home];
        if self.forgets && home.is_closed {
            state.claims[id] = None;
            state.list = state.list.filter(|_| state.has_claims());
            return Some(());
        }
        claim.is_offered = false;
        home.is_closed |= claim.is_batch_cancelled;
        home.records[id] = true;
        if !home.is_closed {
            state.starts[id] += 1;
            state.agents[id] = Some(claim.home);
        }
        Some(())
    }

    fn step(&self, state: &mut State, id: usize, to: Option<usize>) -> Option<()> {
        let is_stopped = state.places[state.agents[id]?].is_closed;
        state.has_late_step |= !is_stopped && state.client == Client::Done;
        state.agents[id] = to.filter(|_| !is_stopped);
        Some(())
    }

    /// `http/stopping.rs`. A batch is forgotten only if nothing runs.
    fn may_finish(&self, state: &State) -> bool {
        state.agents == [None; IDS]
            || state.places.iter().all(|place| place.is_closed)
            || self.flaw == Some(Flaw::SilentMeansStopped)
    }

    /// The copy has every claim, or else the registry halts and is lost. The audit brings it the names.
    fn put_registry_back(&self, state: &mut State) {
        let is_known = state.places.iter().any(|place| place.is_closed);
        state.is_told |= is_known;
        state.letters = [is_known && self.flaw != Some(Flaw::OldCopySilent); PLACES];
    }

    fn lose_registry(&self, state: &mut State) {
        let is_known = match self.flaw {
            Some(Flaw::StandInNotTold) => state.places[STAND_IN].is_closed,
            _ => state.places.iter().any(|place| place.is_closed),
        };
        (state.is_lost, state.list, state.is_told) = (true, None, is_known);
        state.letters = [is_known && self.flaw != Some(Flaw::StandInSilent); PLACES];
        state.claims = std::array::from_fn(|id| {
            let home = state.places.iter().position(|place| place.records[id])?;
            Some(Claim { home, is_offered: false, is_batch_cancelled: false })
        });
        // A request to the lost registry fails, and the client begins again.
        if state.client != Client::Done {
            state.client = Client::Idle;
        }
    }
}

impl Model for Registry {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Switch, Action::ListHomes, Action::Finish]);
        actions.extend((state.client != Client::Done).then_some(Action::BeginCommand));
        // A batch that has never had a home has no trace but at its registries.
        let has_run = state.starts != [0; IDS];
        actions.extend((has_run && !state.is_lost).then_some(Action::LoseRegistry));
        actions.extend((has_run && !state.is_lost).then_some(Action::PutRegistryBack));
        for id in 0..IDS {
            actions.push(Action::Decide { id });
            actions.extend((0..PLACES).map(Some).chain([None]).map(|to| Action::Step { id, to }));
        }
        for place in 0..PLACES {
            actions.extend((0..IDS).map(|id| Action::Claim { id, home: place }));
            actions.push(Action::Tell(place));
            actions.extend(state.letters[place].then_some(Action::DeliverLetter(place)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match (action, state.client) {
            (Action::Switch, _) => state.has_switched = true,
            (Action::Claim { id, home }, _) => self.claim(&mut state, id, home)?,
            (Action::Decide { id }, _) => self.decide(&mut state, id)?,
            (Action::BeginCommand, _) => {
                state.is_told |= self.flaw != Some(Flaw::ListFirst);
                state.client = Client::HasToldRegistry;
            }
            (Action::ListHomes, Client::HasToldRegistry) => {
                state.client = Client::Telling(state.recorded_homes().unwrap_or([true; PLACES]))
            }
            (Action::Tell(place), Client::Telling(mut untold)) => {
                self.close(&mut state.places[place]);
                untold[place] = false;
                state.client = Client::Telling(untold);
            }
            (Action::Finish, Client::Telling([false, false, false])) if self.may_finish(&state) => {
                if self.flaw != Some(Flaw::NoLetters) {
                    state.letters = state.places.map(|place| !place.is_closed);
                }
                if self.forgets {
                    (state.claims, state.list, state.is_forgotten) = ([None; IDS], None, true);
                }
                (state.is_told, state.client) = (true, Client::Done);
            }
            (Action::DeliverLetter(place), _) => {
                self.close(&mut state.places[place]);
                state.letters[place] = false;
            }
            (Action::LoseRegistry, _) => self.lose_registry(&mut state),
            (Action::PutRegistryBack, _) => self.put_registry_back(&mut state),
            (Action::Step { id, to }, _) => self.step(&mut state, id, to)?,
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn includes(all: Places, some: Places) -> bool {
            (0..PLACES).all(|place| all[place] || !some[place])
        }
        vec![
            Property::always(ONCE, |_, state: &State| state.starts.iter().all(|it| *it <= 1)),
            Property::always(HOMES_LISTED, |_, state: &State| {
                state.is_forgotten
                    || state.recorded_homes().is_none_or(|list| includes(list, state.homes()))
            }),
            Property::always(HOMES_TOLD, |_, state: &State| {
                let told = state.places.map(|place| place.is_closed);
                state.client != Client::Done || includes(told, state.homes())
            }),
            Property::always(STOPPED, |_, state: &State| !state.has_late_step),
            Property::always(ALL_TOLD, |_, state: &State| {
                let untold = state.places.map(|place| !place.is_closed);
                state.client != Client::Done || includes(state.letters, untold)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_closed_for_good_unless_a_rule_is_broken() {
        for (flaw, broken) in [
            (None, None),
            (Some(Flaw::ListForOldBatch), Some(HOMES_LISTED)),
            (Some(Flaw::ListFirst), Some(HOMES_TOLD)),
            (Some(Flaw::NoLetters), Some(ALL_TOLD)),
            (Some(Flaw::StandInSilent), Some(ALL_TOLD)),
            (Some(Flaw::OldCopySilent), Some(ALL_TOLD)),
            (Some(Flaw::SilentMeansStopped), Some(STOPPED)),
        ] {
            for forgets in [false, true] {
                let violation = crate::check(Registry { forgets, flaw }, 1).violation;
                let found = violation.as_ref().map(|it| it.property);
                assert_eq!(found, broken, "{flaw:?}, {forgets}: {violation:?}");
            }
        }
    }

    #[test]
    fn a_stand_in_that_has_missed_the_name_runs_a_forgotten_launch_again() {
        let flawed = Registry { forgets: true, flaw: Some(Flaw::StandInNotTold) };
        assert_eq!(crate::check(flawed, 1).violation.map(|it| it.property), Some(ONCE));
    }
}
