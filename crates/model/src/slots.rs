//! A model of how a place commits each transaction in a database exactly once (`place/src/leader/outside/slots.rs`).
//!
//! Agents have one transaction each. The leader may be replaced, and lose what it has not committed. It may give up on
//! any request, which can still reach the database at any later time. No transaction may commit twice, an agent must get
//! the receipt of the attempt that committed, and the place must never take the database for a restored one.
//!
//! The first agent may be killed, and must not commit afterwards. The database may fail over to a replica that lacks a commit.
//! If an agent has that commit's receipt, or gets it later, nothing may commit there.

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const EXACTLY_ONCE: &str =
    "a transaction commits once, and its agent gets that attempt's receipt";
pub const NO_FALSE_ALARM: &str = "the counts differ only by transactions in doubt";
pub const NO_LATE_COMMIT: &str = "no transaction commits after a kill has ended its agent";
pub const LOSS_IS_NOTICED: &str = "nothing commits in a database that has lost an answered commit";
pub const CAN_FINISH: &str = "without further faults every agent gets its receipt";

const SLOTS: usize = 2;
const CALLS: usize = 2;

/// Committing each transaction in an outside database exactly once.
#[derive(Clone, Copy, clap::Args)]
pub struct Slots {
    /// How many leaders may be replaced, requests given up, agents killed and commits lost, in all.
    #[arg(long, default_value_t = 2)]
    pub faults: u8,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    /// A fence only reads the slots.
    NoEpoch,
    /// Only a new leader raises the epoch.
    TermAsEpoch,
    /// A fence also settles a doubt that arose while it was under way.
    OutdatedFence,
    /// A transaction leaves before the open record has committed.
    EarlyDeparture,
    /// A kill ends an agent whose commit may be on its way.
    EarlyKill,
    /// A fence of the idle slots is enough to go on at another server.
    PartialFence,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replicated {
    epoch: u8,
    counts: [u8; SLOTS],
    /// For each call, the attempt whose receipt has woken its agent.
    answers: [Option<u8>; CALLS],
    /// Whether a kill has ended the first agent.
    is_killed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Row {
    epoch: u8,
    count: u8,
    call: usize,
    attempt: u8,
    /// Whether the row is on the replica, or the commit is meant for that.
    is_on_replica: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    /// Commits if the slot has the row's epoch and count.
    Commit(usize, Row),
    Committed(u8, bool),
    Fence {
        attempt: u8,
        epoch: u8,
        slots: [bool; SLOTS],
    },
    Fenced(u8, [Option<Row>; SLOTS]),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    state: Replicated,
    /// The epoch of each slot that has been fenced.
    epochs: [Option<u8>; SLOTS],
    busy: [Option<Row>; SLOTS],
    fence: Option<u8>,
    is_up: bool,
    has_new_doubt: bool,
    has_fenced: bool,
    /// The baseline: which server the last whole fence found, and whether another has answered since.
    is_on_replica: bool,
    is_void: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    committed: Replicated,
    leader: Leader,
    wire: BTreeSet<Message>,
    rows: [Row; SLOTS],
    /// The attempts that have committed, each after its call.
    ledger: BTreeSet<(usize, u8)>,
    attempts: u8,
    faults: u8,
    is_alarmed: bool,
    has_late_commit: bool,
    /// The entry of the ledger that the replica lacks.
    lost: Option<(usize, u8)>,
    has_commit_on_replica: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Deliver(Message),
    Fence,
    Begin { call: usize, slot: usize },
    CommitRecord,
    ReplaceLeader,
    GiveUpTransaction(usize),
    GiveUpFence,
    Kill,
    LoseCommit(usize),
}

impl State {
    fn steps_without_faults(&self) -> Vec<Action> {
        let leader = &self.leader;
        let mut actions = Vec::from_iter(self.wire.iter().copied().map(Action::Deliver));
        let may_fence = !leader.is_void || leader.busy.iter().all(Option::is_none);
        actions.extend(
            (!leader.is_up && leader.fence.is_none() && may_fence).then_some(Action::Fence),
        );
        let is_under_way = |call| leader.busy.iter().flatten().any(|it| it.call == call);
        for call in (0..CALLS).filter(|it| leader.state.waits(*it) && !is_under_way(*it)) {
            let is_free =
                |slot: &usize| leader.epochs[*slot].is_some() && leader.busy[*slot].is_none();
            let free = (0..SLOTS).filter(|slot| leader.is_up && !self.is_alarmed && is_free(slot));
            actions.extend(free.map(|slot| Action::Begin { call, slot }));
        }
        actions.extend((self.committed != leader.state).then_some(Action::CommitRecord));
        actions
    }

    fn deliver(&mut self, message: Message, flaw: Option<Flaw>) {
        self.wire.remove(&message);
        let leader = &mut self.leader;
        match message {
            Message::Commit(slot, row) => {
                let commits = (self.rows[slot].epoch, self.rows[slot].count)
                    == (row.epoch, row.count)
                    && self.rows[slot].is_on_replica == row.is_on_replica;
                if commits {
                    self.has_late_commit |= row.call == 0 && self.committed.is_killed;
                    self.has_commit_on_replica |= row.is_on_replica;
                    self.rows[slot] = Row { count: row.count + 1, ..row };
                    self.ledger.insert((row.call, row.attempt));
                }
                self.wire.insert(Message::Committed(row.attempt, commits));
            }
            Message::Fence { attempt, epoch, slots } => {
                let rows = std::array::from_fn(|slot| {
                    let row = slots[slot].then_some(&mut self.rows[slot])?;
                    row.epoch = row.epoch.max(epoch);
                    Some(*row)
                });
                self.wire.insert(Message::Fenced(attempt, rows));
            }
            Message::Committed(attempt, has_committed) => {
                for slot in 0..SLOTS {
                    match leader.busy[slot].take_if(|it| it.attempt == attempt) {
                        Some(row) if has_committed => leader.settle(slot, row),
                        Some(_) => (leader.is_up, leader.has_new_doubt) = (false, true),
                        None => {}
                    }
                }
            }
            Message::Fenced(attempt, rows) if leader.fence == Some(attempt) => {
                let is_on_replica = rows.iter().flatten().any(|it| it.is_on_replica);
                if rows.iter().all(Option::is_some) || flaw == Some(Flaw::PartialFence) {
                    leader.is_on_replica = is_on_replica;
                }
                leader.is_void = leader.is_on_replica != is_on_replica;
                (leader.fence, leader.is_up) = (None, !leader.has_new_doubt && !leader.is_void);
                if leader.is_void {
                    return;
                }
                for (slot, row) in (0..).zip(rows).filter_map(|(slot, row)| Some((slot, row?))) {
                    leader.epochs[slot] = Some(row.epoch);
                    if row.count == leader.state.counts[slot] + 1
                        && leader.state.answers[row.call].is_none()
                    {
                        leader.settle(slot, row);
                    }
                    self.is_alarmed |= row.count != leader.state.counts[slot];
                }
            }
            Message::Fenced(..) => {}
        }
    }
}

impl Replicated {
    fn waits(&self, call: usize) -> bool {
        self.answers[call].is_none() && !(call == 0 && self.is_killed)
    }
}

impl Leader {
    fn settle(&mut self, slot: usize, row: Row) {
        self.state.counts[slot] += 1;
        self.state.answers[row.call] = Some(row.attempt);
    }
}

impl Model for Slots {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(state.steps_without_faults());
        if state.faults < self.faults {
            let busy = (0..SLOTS).filter(|slot| state.leader.busy[*slot].is_some());
            actions.extend(busy.map(Action::GiveUpTransaction));
            actions.extend(state.leader.fence.map(|_| Action::GiveUpFence));
            actions.push(Action::ReplaceLeader);
            let leader = &state.leader;
            let is_spent = leader.is_up && leader.busy.iter().flatten().all(|it| it.call != 0);
            // Another flaw must show as it does without a kill.
            let may_end = self.flaw.map_or(is_spent, |it| it == Flaw::EarlyKill);
            actions.extend((may_end && leader.state.waits(0)).then_some(Action::Kill));
            let used =
                (0..SLOTS).filter(|slot| state.lost.is_none() && state.rows[*slot].count == 1);
            actions.extend(used.map(Action::LoseCommit));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut state, has) = (state.clone(), |flaw| self.flaw == Some(flaw));
        let (leader, attempt) = (&mut state.leader, state.attempts);
        match action {
            Action::Deliver(message) => state.deliver(message, self.flaw),
            Action::Fence => {
                let keeps_epoch =
                    has(Flaw::NoEpoch) || (has(Flaw::TermAsEpoch) && leader.has_fenced);
                leader.state.epoch += u8::from(!keeps_epoch);
                (leader.fence, leader.has_new_doubt, leader.has_fenced) =
                    (Some(attempt), false, true);
                let slots = leader.busy.map(|it| it.is_none());
                state.wire.insert(Message::Fence { attempt, epoch: leader.state.epoch, slots });
                (state.committed, state.attempts) = (leader.state, attempt + 1);
            }
            Action::Begin { call, slot } => {
                let row = Row {
                    is_on_replica: leader.is_on_replica,
                    epoch: leader.epochs[slot]?,
                    count: leader.state.counts[slot],
                    call,
                    attempt,
                };
                (leader.busy[slot], state.attempts) = (Some(row), attempt + 1);
                state.wire.insert(Message::Commit(slot, row));
                if !has(Flaw::EarlyDeparture) {
                    state.committed = leader.state;
                }
            }
            Action::CommitRecord => state.committed = leader.state,
            Action::ReplaceLeader => {
                *leader = Leader { state: state.committed, ..Leader::default() }
            }
            Action::GiveUpTransaction(slot) => {
                (leader.busy[slot], leader.epochs[slot], leader.is_up) = (None, None, false);
                leader.has_new_doubt = !has(Flaw::OutdatedFence);
            }
            Action::GiveUpFence => leader.fence = None,
            Action::Kill => leader.state.is_killed = true,
            Action::LoseCommit(slot) => {
                let Row { epoch, call, attempt, .. } = state.rows[slot];
                state.lost = state.ledger.take(&(call, attempt));
                state.rows[slot] = Row { epoch, ..Row::default() };
                state.rows.iter_mut().for_each(|it| it.is_on_replica = true);
            }
        }
        let is_fault = matches!(
            action,
            Action::ReplaceLeader
                | Action::GiveUpTransaction(_)
                | Action::GiveUpFence
                | Action::Kill
                | Action::LoseCommit(_)
        );
        state.faults += u8::from(is_fault);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EXACTLY_ONCE, |_, state: &State| {
                (0..CALLS).all(|call| {
                    let commits = Vec::from_iter(state.ledger.iter().filter(|it| it.0 == call));
                    let answer =
                        state.committed.answers[call].filter(|it| state.lost != Some((call, *it)));
                    commits.len() <= 1 && answer.is_none_or(|it| commits == [&(call, it)])
                })
            }),
            Property::always(NO_FALSE_ALARM, |_, state: &State| {
                !state.is_alarmed || state.lost.is_some()
            }),
            Property::always(NO_LATE_COMMIT, |_, state: &State| !state.has_late_commit),
            Property::always(LOSS_IS_NOTICED, |_, state: &State| {
                let is_answered =
                    |(call, it): (usize, u8)| state.committed.answers[call] == Some(it);
                !(state.has_commit_on_replica && state.lost.is_some_and(is_answered))
            }),
            Property::always(CAN_FINISH, |model: &Slots, state: &State| {
                let step = |it: &State| model.next_state(it, *it.steps_without_faults().first()?);
                let mut run = std::iter::successors(Some(state.clone()), step).take(100);
                // A flaw must show as a wrong answer, and not only as the stall that follows it.
                model.flaw.is_some()
                    || run
                        .any(|it| it.is_alarmed || !(0..CALLS).any(|call| it.committed.waits(call)))
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_transaction_commits_once_unless_a_rule_is_broken() {
        check_with(2);
    }

    #[test]
    #[ignore = "it takes minutes: run `.ci/run slots`"]
    fn each_transaction_commits_once_through_three_faults() {
        check_with(3);
    }

    fn check_with(faults: u8) {
        let report = crate::check(Slots { faults, flaw: None }, 2);
        assert!(report.violation.is_none(), "{:#?}", report.violation);
        println!("{} states", report.states);
        for (flaw, broken) in [
            (Flaw::NoEpoch, EXACTLY_ONCE),
            (Flaw::TermAsEpoch, EXACTLY_ONCE),
            (Flaw::OutdatedFence, EXACTLY_ONCE),
            (Flaw::EarlyDeparture, NO_FALSE_ALARM),
            (Flaw::EarlyKill, NO_LATE_COMMIT),
            (Flaw::PartialFence, LOSS_IS_NOTICED),
        ] {
            let violation = crate::check(Slots { faults, flaw: Some(flaw) }, 1).violation;
            assert_eq!(violation.map(|it| it.property), Some(broken), "{flaw:?}");
        }
    }
}
