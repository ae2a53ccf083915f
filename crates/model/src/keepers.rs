//! A model of the three candidates that take turns to keep a schedule (`place/src/schedules/epochs.rs`).
//!
//! Two nodes do what `server/src/http/schedules/` does, a command at a time, with the real [`Epochs`]. Each tries to add a
//! change of its own to the schedule, and may begin again at any point. Either may also replace the keeper, whether or not
//! that is down. The schedule dates from before format 16, so at first only the first candidate has it. One candidate may be
//! declared lost, and its old replicas may go on answering a node that has not heard of that.
//!
//! A place is one atomic state here. What a driver does once a revision is confirmed is in [`schedule`](crate::schedule).

use stateright::{Model, Property};
use waypoint_place::Timestamp;
use waypoint_place::schedules::{Epoch, Epochs};

pub const KEPT: &str = "whichever candidate serves the latest epoch has every confirmed change";

const NODES: usize = 2;
/// The change that was confirmed before format 16.
const OLD_CHANGE: u8 = 1 << NODES;

#[derive(Clone, Copy, clap::Args)]
pub struct Keepers {
    /// How many times a node may replace the keeper.
    #[arg(long, default_value_t = 2)]
    pub takeovers: u8,
    #[arg(long)]
    pub loses_one: bool,
    #[arg(long, value_enum)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    /// A candidate confirms a revision whatever it has promised.
    BrokenPromise,
    /// A keeper serves without another candidate's copy.
    NoGathering,
    /// The first epoch's keeper gives nobody what it had before.
    OldChangesStay,
    /// A change that the keeper has from an earlier epoch counts as confirmed once a second candidate has it.
    NoRewrite,
    /// The last epoch begins without the survivors' promises.
    NoFence,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Document {
    revision: u64,
    /// A bit for each.
    changes: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Candidate {
    epochs: Epochs,
    document: Document,
}

/// What a node does next, with what it has seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Node {
    #[default]
    Idle,
    /// The keeper has promised the epoch. A set bit stands for another candidate that has joined it.
    Joining(Epoch, u8),
    Pushed(Epoch, usize),
    Gathering(Epoch, u8, Document),
    Replacing(Epoch, Document),
    Confirming(Epoch, Document),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The last is the stand-in of the first, if that is lost.
    places: [Candidate; 4],
    nodes: [Node; NODES],
    lost: Option<usize>,
    confirmed: u8,
    takeovers: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// The node goes by what the two candidates besides this one have promised.
    Find(usize, usize),
    /// The same, and it has the second take over.
    TakeOver(usize, usize, usize),
    FindAfterLoss(usize),
    /// The node's next command, with this candidate if it has a choice.
    GoOn(usize, usize),
    GiveUp(usize),
    /// A driver copies its keeper's revision to another candidate, confirmed or not.
    Copy(usize, usize),
    Lose(usize),
}

impl Candidate {
    fn keep(&mut self, copy: Document) {
        self.document = if copy.revision > self.document.revision { copy } else { self.document };
    }
}

impl State {
    fn keeper(&self, epoch: Epoch) -> usize {
        if epoch == Epoch::LAST && self.lost == Some(0) { 3 } else { epoch.candidate() }
    }

    fn latest_without(&self, silent: usize) -> Epoch {
        let others = (0..3).filter(|it| *it != silent);
        let promises = others.map(|it| (it, self.places[it].epochs.promised));
        promises.filter(|it| *it != (0, Epoch::FIRST)).map(|it| it.1).max().unwrap_or_default()
    }

    fn begin(&mut self, epoch: Epoch) -> Option<Node> {
        let keeper = &mut self.places[self.keeper(epoch)];
        keeper.epochs = keeper.epochs.promise(epoch);
        match keeper.epochs.serves(epoch) {
            true => Some(Node::Replacing(epoch, keeper.document)),
            false => (keeper.epochs.promised == epoch).then_some(Node::Joining(epoch, 0)),
        }
    }
}

impl Keepers {
    fn go_on(&self, state: &mut State, node: usize, other: usize) -> Option<Node> {
        let has = |flaw| self.flaw == Some(flaw);
        let is_other = |state: &State, epoch: Epoch| {
            other != epoch.candidate() && (epoch != Epoch::LAST || state.lost != Some(other))
        };
        let join = |state: &mut State, epoch, joined: u8| {
            let place = &mut state.places[other];
            if epoch != Epoch::LAST || !has(Flaw::NoFence) {
                place.epochs = place.epochs.promise(epoch);
            }
            let copy = if has(Flaw::NoGathering) { Document::default() } else { place.document };
            (place.epochs.promised <= epoch).then_some(Node::Gathering(
                epoch,
                joined | 1 << other,
                copy,
            ))
        };
        match state.nodes[node] {
            Node::Joining(epoch, joined) if is_other(state, epoch) && joined & 1 << other == 0 => {
                if epoch != Epoch::FIRST || has(Flaw::OldChangesStay) {
                    return join(state, epoch, joined);
                }
                let old = state.places[0].document;
                state.places[other].keep(old);
                Some(Node::Pushed(epoch, other))
            }
            Node::Pushed(epoch, it) if it == other => join(state, epoch, 0),
            Node::Gathering(epoch, joined, copy) if other == 0 => {
                let needed = if epoch == Epoch::LAST && state.lost == Some(0) { 2 } else { 1 };
                let keeper = &mut state.places[state.keeper(epoch)];
                keeper.keep(copy);
                if joined.count_ones() < needed {
                    return Some(Node::Joining(epoch, joined));
                }
                keeper.epochs = keeper.epochs.serve(epoch);
                Some(Node::Idle)
            }
            Node::Replacing(epoch, read) if other == 0 => {
                let changes = read.changes | 1 << node;
                if changes == read.changes
                    && (Epoch::of(read.revision) == epoch || has(Flaw::NoRewrite))
                {
                    return Some(Node::Confirming(epoch, read));
                }
                let revision = epoch.revision_after(read.revision, Timestamp(0));
                let keeper = &mut state.places[state.keeper(epoch)];
                (keeper.document == read && keeper.epochs.serves(Epoch::of(revision)))
                    .then_some(())?;
                keeper.document = Document { revision, changes };
                Some(Node::Confirming(epoch, keeper.document))
            }
            Node::Confirming(epoch, document) if is_other(state, epoch) => {
                let place = &mut state.places[other];
                let revision = if has(Flaw::NoRewrite) {
                    epoch.revision_after(0, Timestamp(0))
                } else {
                    document.revision
                };
                (place.epochs.may_confirm(revision) || has(Flaw::BrokenPromise)).then_some(())?;
                place.keep(document);
                state.confirmed |= document.changes;
                Some(Node::Idle)
            }
            _ => None,
        }
    }
}

impl Model for Keepers {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { confirmed: OLD_CHANGE, ..State::default() };
        // Some place has a copy, which a stand-in gathers.
        [0, 3].iter().for_each(|it| {
            state.places[*it].document = Document { revision: 1, changes: OLD_CHANGE }
        });
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        for node in 0..NODES {
            actions.extend([Action::FindAfterLoss(node), Action::GiveUp(node)]);
            for place in 0..3 {
                actions.extend([Action::Find(node, place), Action::GoOn(node, place)]);
                actions.extend([1, 2].map(|it| Action::TakeOver(node, place, (place + it) % 3)));
            }
        }
        for place in 0..3 {
            actions.extend([1, 2].map(|it| Action::Copy(place, (place + it) % 3)));
            actions.push(Action::Lose(place));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Find(node, silent) if state.nodes[node] == Node::Idle => {
                state.nodes[node] = state.begin(state.latest_without(silent).max(Epoch::FIRST))?
            }
            Action::TakeOver(node, silent, own)
                if state.nodes[node] == Node::Idle && state.takeovers < self.takeovers =>
            {
                let latest = Some(state.latest_without(silent))
                    .filter(|it| it.needs_a_second_candidate())?;
                state.takeovers += 1;
                state.nodes[node] = state.begin(latest.next_of(own).1)?
            }
            Action::FindAfterLoss(node)
                if state.nodes[node] == Node::Idle && state.lost.is_some() =>
            {
                state.nodes[node] = state.begin(Epoch::LAST)?
            }
            Action::GoOn(node, other) => state.nodes[node] = self.go_on(&mut state, node, other)?,
            Action::GiveUp(node) => state.nodes[node] = Node::Idle,
            Action::Copy(from, to) if state.places[from].epochs.served != Epoch::NONE => {
                let copy = state.places[from].document;
                state.places[to].keep(copy)
            }
            Action::Lose(place) if self.loses_one && state.lost.is_none() => {
                state.lost = Some(place)
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(KEPT, |_, state: &State| {
            let latest = state.places.iter().max_by_key(|it| it.epochs.served);
            let keeper = latest.filter(|it| it.epochs.served != Epoch::NONE);
            keeper.is_none_or(|it| state.confirmed & !it.document.changes == 0)
        })]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `NoRewrite` takes three takeovers, and half a minute.
    #[test]
    fn no_confirmed_change_is_lost_unless_a_rule_is_broken() {
        for (takeovers, loses_one, flaw) in [
            (1, false, None),
            (0, true, None),
            (1, false, Some(Flaw::BrokenPromise)),
            (1, false, Some(Flaw::NoGathering)),
            (1, false, Some(Flaw::OldChangesStay)),
            (0, true, Some(Flaw::NoFence)),
        ] {
            let violation = crate::check(Keepers { takeovers, loses_one, flaw }, 2).violation;
            assert_eq!(violation.is_some(), flaw.is_some(), "{flaw:?}: {violation:#?}");
        }
    }
}
