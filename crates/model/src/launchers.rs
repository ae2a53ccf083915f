//! Launchers and a reader of results, as `waypoint_place::launchers` describes them.
//!
//! There are two launchers, two keepers of which one may be lost, a registrar, a home and a reader. Any
//! of them may stop at any point, for a while or for ever, and a launch may arrive arbitrarily late. So
//! the reader may take any launcher for silent. The facts, and the way that they merge, are the real ones.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};
use waypoint_place::Name;
use waypoint_place::launchers::{Launcher, LauncherState, LauncherTag, Roll, Sighting};

pub const WHOLE_SHARES: &str =
    "a reader succeeds with all of a launcher's input, or with its repeat's";
pub const NOTHING_LATER: &str =
    "no launcher that a reader knew of adds a launch after it has succeeded";
pub const SAME_IDS: &str =
    "a reader closes a launcher only if its repeat has all the launches that it has seen";

/// An attempt is so many times its round, plus the number of launches that the launcher has read. Only launches carry that
/// number here, which is the worst case, and keeps the states few.
const ROUND: u32 = 16;
const KEEPERS: usize = 2;
const REGISTRAR: usize = 2;
const HOME: usize = 3;
const PLACES: usize = 4;
const IDS: [&str; 2] = ["A", "B"];

#[derive(Clone, clap::Args)]
pub struct Launchers {
    /// The first launcher's input, with one letter for each id. The first letter is its name.
    #[arg(default_value = "xy")]
    pub first: String,
    #[arg(default_value = "x")]
    pub second: String,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// The registrar takes the launches of a closed launcher.
    NoFence,
    /// The registrar answers the reader while a closed launcher's claim is in doubt.
    NoWait,
    /// Launches do not name their launchers.
    NoTags,
    /// The reader does not gather the facts again after it has read the outcomes.
    NoSecondLook,
    /// A repeat stands for as many of its namesake's launches as it has itself, however few it has compared.
    NoLimit,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    senders: [Sender; 2],
    facts: [Roll; PLACES],
    has_lost_a_keeper: bool,
    /// Each is an id, its launcher and that one's attempt.
    in_flight: BTreeSet<(u8, usize, u32)>,
    claimed: BTreeSet<(u8, usize, u32)>,
    /// By id: the launcher of each launch at the home.
    launched: BTreeMap<u8, usize>,
    reader: Reader,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Sender {
    stage: Stage,
    attempt: u32,
    /// The attempt of the other launcher that it has noted, and once it has finished, the one that it has replaced.
    replaces: Option<u32>,
    sent: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    New,
    Sending,
    Finished,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Reader {
    phase: Phase,
    /// The next place to be asked in this phase.
    place: usize,
    roll: Roll,
    printed: BTreeMap<u8, usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    #[default]
    Gathering,
    Closing,
    Reading,
    GatheringAgain,
    Succeeded,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Report { launcher: usize, keeper: usize },
    Finish { launcher: usize, keeper: usize, is_answered: bool },
    Send { launcher: usize },
    Claim((u8, usize, u32)),
    Accept((u8, usize, u32)),
    LoseKeeper,
    Read(Phase, usize),
}

impl Launchers {
    fn input(&self, launcher: usize) -> &[u8] {
        [&self.first, &self.second][launcher].as_bytes()
    }

    fn begun(&self, launcher: usize, attempt: u32) -> Launcher {
        let name = self.input(launcher).first().map(|id| Name::from_iter([char::from(*id)]));
        Launcher::begun(LauncherTag { id: IDS[launcher].into(), name, attempt })
    }

    fn are_namesakes(&self) -> bool {
        self.input(0).first() == self.input(1).first()
    }

    fn report(&self, state: &mut State, launcher: usize, keeper: usize) {
        let (sender, facts) = (&mut state.senders[launcher], &mut state.facts[keeper]);
        facts.add(Sighting::of(self.begun(launcher, sender.attempt)));
        if sender.stage == Stage::New && self.are_namesakes() {
            let other = facts.unfinished().find(|it| it.launcher.tag.id != IDS[launcher]);
            sender.replaces = other.map(|it| it.launcher.tag.attempt);
        }
        sender.stage = Stage::Sending;
        sender.attempt += ROUND * u32::from(facts.launchers[IDS[launcher]].launcher.is_replaced());
    }

    /// The count in an attempt stands for the fingerprint that goes with it. Without an answer, no launcher is replaced.
    fn compare(&self, state: &mut State, launcher: usize, is_answered: bool) {
        let (own, other) = (self.input(launcher), self.input(1 - launcher));
        let known = state.facts.iter().filter_map(|it| it.launchers.get(IDS[1 - launcher]));
        let count = known.map(|it| (it.launcher.tag.attempt % ROUND) as usize).max();
        let count = count.filter(|it| is_answered && own.starts_with(&other[..*it]));
        let count = count.map(|it| if self.flaw == Some(Flaw::NoLimit) { own.len() } else { it });
        let sender = &mut state.senders[launcher];
        sender.replaces =
            sender.replaces.zip(count).map(|(noted, count)| noted - noted % ROUND + count as u32);
    }

    fn finish(&self, state: &mut State, launcher: usize, keeper: usize) {
        let (sender, facts) = (&mut state.senders[launcher], &mut state.facts[keeper]);
        let own =
            Launcher { state: LauncherState::Finished, ..self.begun(launcher, sender.attempt) };
        let replaced = sender.replaces.map(|attempt| Launcher {
            replaced_attempt: Some(attempt),
            ..self.begun(1 - launcher, attempt)
        });
        replaced.into_iter().chain([own]).for_each(|it| facts.add(Sighting::of(it)));
        sender.stage = Stage::Finished;
    }

    fn note_tag(&self, facts: &mut Roll, launcher: usize, attempt: u32) {
        if self.flaw != Some(Flaw::NoTags) {
            facts.add(Sighting::of(self.begun(launcher, attempt)));
        }
    }

    /// Returns `None` where the reader must wait, or would fail or begin again.
    fn read(&self, State { reader, facts, claimed, launched, .. }: &mut State) -> Option<()> {
        let facts = &mut facts[reader.place];
        let (places, next) = match reader.phase {
            Phase::Gathering => {
                reader.roll.extend([facts.clone()]);
                (PLACES, Phase::Closing)
            }
            Phase::Closing => {
                IDS.iter().for_each(|id| reader.roll.give_up(id, 0));
                reader.roll.close_replaced();
                let closed = (0..IDS.len()).filter(|it| is_closed(&reader.roll, *it));
                closed.for_each(|it| facts.add(reader.roll.launchers[IDS[it]].clone()));
                let must_wait = reader.place == REGISTRAR
                    && self.flaw != Some(Flaw::NoWait)
                    && claimed.iter().any(|(_, launcher, _)| is_closed(&reader.roll, *launcher));
                if must_wait || reader.roll.unfinished().next().is_some() {
                    return None;
                }
                (PLACES, Phase::Reading)
            }
            Phase::Reading => {
                reader.printed = launched.clone();
                let skips = self.flaw == Some(Flaw::NoSecondLook);
                (1, if skips { Phase::Succeeded } else { Phase::GatheringAgain })
            }
            Phase::GatheringAgain => {
                let is_same =
                    facts.launchers.keys().all(|id| reader.roll.launchers.contains_key(id));
                is_same.then_some((PLACES, Phase::Succeeded))?
            }
            Phase::Succeeded => return None,
        };
        reader.place = (reader.place + 1) % places;
        if reader.place == 0 {
            reader.phase = next;
        }
        Some(())
    }

    fn has_whole_shares(&self, State { reader, senders, .. }: &State) -> bool {
        let is_printed =
            |launcher| self.input(launcher).iter().all(|id| reader.printed.contains_key(id));
        (0..IDS.len()).all(|launcher| {
            let is_known = reader.roll.launchers.contains_key(IDS[launcher])
                || reader.printed.values().any(|it| *it == launcher);
            let other = &senders[1 - launcher];
            let is_repeated = other.stage == Stage::Finished && other.replaces.is_some();
            !is_known || is_printed(launcher) || (is_repeated && is_printed(1 - launcher))
        })
    }
}

fn is_closed(facts: &Roll, launcher: usize) -> bool {
    facts.launchers.get(IDS[launcher]).is_some_and(|it| it.launcher.state == LauncherState::Closed)
}

impl Model for Launchers {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (launcher, sender) in state.senders.iter().enumerate() {
            let input = self.input(launcher);
            let is_acknowledged = input.iter().all(|id| state.launched.contains_key(id));
            if sender.stage != Stage::Finished {
                actions.extend((0..KEEPERS).map(|keeper| Action::Report { launcher, keeper }));
            }
            if sender.stage == Stage::Sending && sender.sent < input.len() {
                actions.push(Action::Send { launcher });
            } else if sender.stage == Stage::Sending && is_acknowledged {
                for is_answered in [true, false] {
                    actions.extend((0..KEEPERS).map(|keeper| Action::Finish {
                        launcher,
                        keeper,
                        is_answered,
                    }));
                }
            }
        }
        actions.extend(state.in_flight.iter().copied().map(Action::Claim));
        actions.extend(state.claimed.iter().copied().map(Action::Accept));
        actions.extend((!state.has_lost_a_keeper).then_some(Action::LoseKeeper));
        actions.push(Action::Read(state.reader.phase, state.reader.place));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Report { launcher, keeper } => self.report(&mut state, launcher, keeper),
            Action::Finish { launcher, keeper, is_answered } => {
                self.compare(&mut state, launcher, is_answered);
                self.finish(&mut state, launcher, keeper)
            }
            Action::Send { launcher } => {
                let sender = &mut state.senders[launcher];
                state.in_flight.insert((
                    self.input(launcher)[sender.sent],
                    launcher,
                    sender.attempt + sender.sent as u32 + 1,
                ));
                sender.sent += 1;
            }
            Action::Claim(launch @ (id, launcher, attempt)) => {
                state.in_flight.remove(&launch);
                let is_fenced = is_closed(&state.facts[REGISTRAR], launcher)
                    && self.flaw != Some(Flaw::NoFence);
                let is_taken =
                    state.launched.contains_key(&id) || state.claimed.iter().any(|it| it.0 == id);
                if !is_fenced && !is_taken {
                    state.claimed.insert(launch);
                    self.note_tag(&mut state.facts[REGISTRAR], launcher, attempt);
                }
            }
            Action::Accept(launch @ (id, launcher, attempt)) => {
                state.claimed.remove(&launch);
                state.launched.insert(id, launcher);
                self.note_tag(&mut state.facts[HOME], launcher, attempt);
            }
            Action::LoseKeeper => {
                (state.facts[0], state.has_lost_a_keeper) = (Roll::default(), true)
            }
            Action::Read(..) => self.read(&mut state)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(WHOLE_SHARES, |model, state| {
                state.reader.phase != Phase::Succeeded || model.has_whole_shares(state)
            }),
            Property::<Self>::always(SAME_IDS, |model, State { reader, .. }| {
                (0..IDS.len()).filter(|it| is_closed(&reader.roll, *it)).all(|launcher| {
                    let count = reader.roll.launchers[IDS[launcher]].launcher.tag.attempt % ROUND;
                    model.input(1 - launcher).starts_with(&model.input(launcher)[..count as usize])
                })
            }),
            Property::<Self>::always(NOTHING_LATER, |_, State { reader, launched, .. }| {
                let mut later = launched.iter().filter(|(id, _)| !reader.printed.contains_key(id));
                reader.phase != Phase::Succeeded
                    || !later
                        .any(|(_, launcher)| reader.roll.launchers.contains_key(IDS[*launcher]))
            }),
        ]
    }
}
