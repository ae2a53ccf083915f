//! A model of the two copies of one launch's outcome, while places are declared lost or retire.
//!
//! A place that has been declared lost runs on, and readers may still reach it. A copy that has been sent may arrive at
//! any time, or never, and so may its verdict. Each action is one committed record, since [`handoff`](crate::handoff)
//! shows that nothing else leaves a place. A place is lost only once the last loss recovery is over. A loss
//! calls a retirement off.
//!
//! The model leaves out room, and the replicas of a lost place that are salvaged.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const NEVER_CHANGES: &str = "readers are shown only one outcome";
pub const CAN_BE_SHOWN: &str = "an outcome can always be shown";

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Outcomes {
    /// The first is the launch's home.
    #[arg(long, default_value_t = 4)]
    pub places: usize,
    /// How many of them may be lost or retire.
    #[arg(long, default_value_t = 2)]
    pub ends: usize,
    // A flaw shows that the model can fail (journal/decisions/141-two-copies-of-an-outcome.md). It is off because it
    // breaks the protocol. Use it after a change to the model.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    ShowBeforeVerdict,
    ReportBeforeFence,
    /// A home goes on counting a copy at a witness that is lost.
    TrustLostWitness,
    /// The same for a witness that has become one place with it.
    TrustItself,
    /// A loss recovery or a retirement ends although the outcome has one copy.
    EndBeforeCopy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Outcome {
    Done,
    PlaceLost,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    places: Vec<Place>,
    /// The place that answers for the launch's home, by the map.
    home: usize,
    change: Option<Change>,
    copies: BTreeSet<Letter>,
    verdicts: BTreeSet<Letter>,
    seen: BTreeSet<Outcome>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Place {
    is_lost: bool,
    is_retired: bool,
    fenced: BTreeSet<usize>,
    /// If it is the home, or was, or has been handed it.
    record: Option<Record>,
    copy: Option<Outcome>,
    /// In the current loss recovery.
    has_reported: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    /// A stand-in that has yet to judge the launch.
    is_rebuilt: bool,
    outcome: Option<Outcome>,
    witness: Option<usize>,
    is_shown: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    Loss { place: usize, successor: usize },
    Retirement { place: usize, successor: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Letter {
    from: usize,
    to: usize,
    outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    End(usize),
    Send(Letter),
    Accept(Letter),
    Settle(Letter),
    Begin(Change),
    Fence(usize),
    Report(usize),
    Judge,
    Finish(Change),
}

impl State {
    fn living(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.places.len())
            .filter(|at| !self.places[*at].is_lost && !self.places[*at].is_retired)
    }

    fn is_frozen(&self, at: usize) -> bool {
        self.places[at].is_retired
            || matches!(self.change, Some(Change::Retirement { place, .. }) if place == at)
    }

    /// Whether the place only stores the record, until the retirement is over.
    fn is_handed_the_home(&self, at: usize) -> bool {
        self.change == Some(Change::Retirement { place: self.home, successor: at })
    }

    fn is_lost(&self, at: usize) -> bool {
        self.places[at].is_lost
    }

    /// Whether every letter between living places has its verdict.
    fn is_flushed(&self) -> bool {
        let lives = |place| self.living().any(|it| it == place);
        self.copies.difference(&self.verdicts).all(|it| !lives(it.from) || !lives(it.to))
    }

    fn has_fenced(&self, at: usize) -> bool {
        (0..self.places.len()).all(|it| !self.is_lost(it) || self.places[at].fenced.contains(&it))
    }
}

impl Outcomes {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether the place `at` takes a copy at `witness` for a second one.
    fn counts(&self, state: &State, at: usize, witness: usize) -> bool {
        let is_here = witness == at
            || state.change == Some(Change::Retirement { place: witness, successor: at });
        (!is_here || self.has(Flaw::TrustItself))
            && (!state.places[at].fenced.contains(&witness) || self.has(Flaw::TrustLostWitness))
    }

    /// Everything but an operator's commands.
    fn progress(&self, state: &State, actions: &mut Vec<Action>) {
        for (at, place) in state.places.iter().enumerate().filter(|(at, _)| !state.is_frozen(*at)) {
            match place.record.filter(|it| !it.is_rebuilt && it.witness.is_none()) {
                Some(Record { outcome: Some(outcome), .. }) => {
                    let letter = |to| Letter { from: at, to, outcome };
                    let others = (0..self.places).filter(|to| *to != at).map(letter);
                    let answered = others.clone().filter(|it| state.verdicts.contains(it));
                    let is_open = |it: &Letter| {
                        !place.fenced.contains(&it.to) && !state.places[it.to].is_retired
                    };
                    actions.extend(others.filter(is_open).map(Action::Send));
                    actions.extend(
                        answered.filter(|it| self.counts(state, at, it.to)).map(Action::Settle),
                    );
                }
                Some(_) if !state.is_handed_the_home(at) => actions.push(Action::End(at)),
                _ => {}
            }
            actions
                .extend(state.copies.iter().filter(|it| it.to == at).copied().map(Action::Accept));
        }
        let has_copied = |at: usize| {
            let is_safe = |it: Record| it.outcome.is_none() || it.witness.is_some();
            state.places[at].record.is_none_or(is_safe) || self.has(Flaw::EndBeforeCopy)
        };
        match state.change {
            Some(change @ Change::Loss { .. }) => {
                actions.extend(state.living().map(Action::Fence));
                let is_fenced = state.living().all(|at| state.has_fenced(at));
                if (is_fenced || self.has(Flaw::ReportBeforeFence)) && state.is_flushed() {
                    let due = state.living().filter(|at| !state.places[*at].has_reported);
                    actions.extend(due.map(Action::Report));
                }
                if state.living().all(|at| state.places[at].has_reported) {
                    match state.places[state.home].record.is_some_and(|it| it.is_rebuilt) {
                        true => actions.push(Action::Judge),
                        false => {
                            actions.extend(has_copied(state.home).then_some(Action::Finish(change)))
                        }
                    }
                }
            }
            Some(change @ Change::Retirement { successor, .. }) if has_copied(successor) => {
                actions.push(Action::Finish(change))
            }
            _ => {}
        }
    }

    fn apply(&self, state: &mut State, action: Action) {
        match action {
            Action::End(at) => record(state, at).outcome = Some(Outcome::Done),
            Action::Send(letter) => {
                state.copies.insert(letter);
                record(state, letter.from).is_shown |= self.has(Flaw::ShowBeforeVerdict);
            }
            Action::Accept(letter) => {
                state.places[letter.to].copy.get_or_insert(letter.outcome);
                state.verdicts.insert(letter);
            }
            Action::Settle(letter @ Letter { from, to, .. }) => {
                state.copies.remove(&letter);
                state.verdicts.remove(&letter);
                let record = record(state, from);
                (record.witness, record.is_shown) = (Some(to), true);
            }
            Action::Begin(change) => begin(state, change),
            Action::Fence(at) => {
                state.places[at].fenced = (0..self.places).filter(|it| state.is_lost(*it)).collect()
            }
            Action::Report(at) => {
                state.places[at].has_reported = true;
                let (copy, stand_in) = (state.places[at].copy, record(state, state.home));
                if copy.is_some() && stand_in.is_rebuilt {
                    (stand_in.outcome, stand_in.witness) = (copy, Some(at));
                }
            }
            Action::Judge => {
                let stand_in = record(state, state.home);
                (stand_in.is_rebuilt, stand_in.is_shown) = (false, stand_in.outcome.is_some());
                stand_in.outcome.get_or_insert(Outcome::PlaceLost);
            }
            Action::Finish(change) => finish(state, change),
        }
        // A fenced place's letters can never arrive.
        state.copies.retain(|it| !state.places[it.to].fenced.contains(&it.from));
        for at in 0..self.places {
            let Some(Record { witness, outcome, is_shown, .. }) = state.places[at].record else {
                continue;
            };
            record(state, at).witness = witness.filter(|it| self.counts(state, at, *it));
            let is_read = is_shown && !state.is_handed_the_home(at);
            state.seen.extend(outcome.filter(|_| is_read));
        }
    }

    /// Checks liveness: runs on without faults, and with no help from the places that are lost.
    fn can_be_shown(&self, state: &State) -> bool {
        let mut state = state.clone();
        loop {
            let mut actions = Vec::new();
            self.progress(&state, &mut actions);
            actions.retain(|it| !matches!(it, Action::Accept(letter) if state.is_lost(letter.to)));
            match actions.into_iter().find_map(|action| self.next_state(&state, action)) {
                Some(next) => state = next,
                None => {
                    return state.change.is_none()
                        && state.places[state.home].record.is_some_and(|it| it.is_shown);
                }
            }
        }
    }
}

fn record(state: &mut State, at: usize) -> &mut Record {
    state.places[at].record.as_mut().expect("the place has the launch's record")
}

fn begin(state: &mut State, change: Change) {
    if let Some(Change::Retirement { place, successor }) = state.change.replace(change)
        && place == state.home
    {
        state.places[successor].record = None;
    }
    match change {
        Change::Loss { place, successor } => {
            state.places[place].is_lost = true;
            if place == state.home {
                state.places[successor].record =
                    Some(Record { is_rebuilt: true, ..Record::default() });
                state.home = successor;
            }
        }
        Change::Retirement { place, successor } if place == state.home => {
            state.places[successor].record = state.places[place].record
        }
        Change::Retirement { .. } => {}
    }
}

fn finish(state: &mut State, change: Change) {
    state.change = None;
    state.places.iter_mut().for_each(|place| place.has_reported = false);
    let Change::Retirement { place, successor } = change else { return };
    let retired = Place { is_retired: true, ..Place::default() };
    let copy = std::mem::replace(&mut state.places[place], retired).copy;
    state.places[successor].copy = state.places[successor].copy.or(copy);
    let resolve = |at: usize| if at == place { successor } else { at };
    state.home = resolve(state.home);
    state.verdicts = state.verdicts.iter().map(|it| Letter { to: resolve(it.to), ..*it }).collect();
    // A place hands over only once all its letters have their verdicts.
    state.copies.retain(|it| it.from != place);
    for record in state.places.iter_mut().flat_map(|it| &mut it.record) {
        record.witness = record.witness.map(resolve);
    }
}

impl Model for Outcomes {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut places = vec![Place::default(); self.places];
        places[0].record = Some(Record::default());
        vec![State { places, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.progress(state, actions);
        let may_end = self.places - state.living().count() < self.ends;
        if !may_end || matches!(state.change, Some(Change::Loss { .. })) {
            return;
        }
        for place in state.living() {
            // As in the map, it is the next place.
            if let Some(successor) = state.living().find(|it| *it > place).or(state.living().next())
            {
                actions.push(Action::Begin(Change::Loss { place, successor }));
                let retirement = Action::Begin(Change::Retirement { place, successor });
                actions.extend(state.change.is_none().then_some(retirement));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply(&mut next, action);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_CHANGES, |_, state: &State| state.seen.len() < 2),
            Property::always(CAN_BE_SHOWN, Outcomes::can_be_shown),
        ]
    }
}
