//! A model of the handoff protocol: agents hop between places whose leaders may be deposed at any
//! moment.
//!
//! A place is a committed [`Ledger`] and its leader's uncommitted records, called *drafts*. An
//! agent takes a step whenever it arrives at a place or its hop is refused, and then goes to any
//! other place.
//!
//! The network is the set of all messages that could have been sent so far. Any of them may arrive
//! at any time, or never. That covers loss, duplication, reordering, and a deposed leader that
//! keeps sending. A destination may refuse any offer. Probes are not modelled as messages, because
//! a probe either causes a refusal that its offer could have caused, or changes nothing.
//!
//! The model leaves out retirement, places that are declared lost, and letters.

mod ledger;

use std::collections::BTreeSet;

use stateright::{Model, Property};

use self::ledger::{Agent, Hop, Ledger, Offer, Verdict};

pub const ONE_LIVE_COPY: &str = "each agent has exactly one live copy";
pub const EFFECTS_ONCE: &str = "effects happen once, in order";
pub const CAN_FINISH: &str = "every agent can always finish";

/// A hop takes three records, so this is ample. A flawed protocol may go on for ever.
const FINISHING_RECORDS_MAX: usize = 200;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Handoff {
    #[arg(long, default_value_t = 2)]
    pub places: u8,
    /// They all start at the first place, so that they share a channel.
    #[arg(long, default_value_t = 2)]
    pub agents: u8,
    /// How often each agent calls `go`.
    #[arg(long, default_value_t = 2)]
    pub hops: u8,
    /// How many uncommitted records a leader may have.
    #[arg(long, default_value_t = 2)]
    pub drafts: usize,
    // A flaw shows that the model can fail. The entry journal/decisions/29-models.md records that all fifteen
    // of that time, in both models, were found. It is off because it breaks the protocol. Use it
    // after a change to the model.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    /// Whatever is not above the highest offer decided is taken to have been accepted.
    BareHighWaterMark,
    TimeoutIsRefusal,
    OfferBeforeCommit,
    VerdictBeforeCommit,
    /// The floor counts settlements that are only drafted.
    FloorBeforeCommit,
    /// An acceptance deletes the agent, even if it has come back since.
    SettleByAgent,
    /// Verdicts are forgotten below the floor, but offers there are not ignored.
    DecideBelowFloor,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    places: Vec<Place>,
    offers: BTreeSet<Offer>,
    verdicts: BTreeSet<(Hop, Verdict)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Place {
    committed: Ledger,
    /// What the ledger will be after each uncommitted record, oldest first.
    drafts: Vec<Ledger>,
}

impl Place {
    fn draft(&self) -> &Ledger {
        self.drafts.last().unwrap_or(&self.committed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Step { at: u8, agent: Agent, then_to: Option<u8> },
    Decide(Offer, Verdict),
    Settle(Hop, Verdict),
    Commit(u8),
    Depose(u8),
}

impl Handoff {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The records that a place's leader could draft next.
    fn records(&self, state: &State, at: u8, actions: &mut Vec<Action>) {
        let draft = state.places[usize::from(at)].draft();
        for &agent in &draft.running {
            if agent.steps == self.hops {
                actions.push(Action::Step { at, agent, then_to: None });
                continue;
            }
            let others = (0..self.places).filter(|to| *to != at);
            actions.extend(others.map(|to| Action::Step { at, agent, then_to: Some(to) }));
        }
        for offer in state.offers.iter().filter(|offer| offer.hop.to == at) {
            if draft.is_undecided(offer.hop, self.flaw) {
                actions.push(Action::Decide(*offer, Verdict::Accepted));
                actions.push(Action::Decide(*offer, Verdict::Refused));
            }
        }
        let awaited = state.verdicts.iter().filter(|(hop, _)| draft.in_doubt.contains_key(hop));
        actions.extend(awaited.map(|(hop, verdict)| Action::Settle(*hop, *verdict)));
        if self.has(Flaw::TimeoutIsRefusal) {
            actions.extend(draft.in_doubt.keys().map(|hop| Action::Settle(*hop, Verdict::Refused)));
        }
    }

    fn apply(&self, state: &mut State, action: Action) {
        let at = match action {
            Action::Step { at, .. } | Action::Commit(at) | Action::Depose(at) => at,
            Action::Decide(offer, _) => offer.hop.to,
            Action::Settle(hop, _) => hop.from,
        };
        let place = &mut state.places[usize::from(at)];
        if !matches!(action, Action::Commit(_) | Action::Depose(_)) {
            place.drafts.push(place.draft().clone());
        }
        let draft = place.drafts.last_mut().expect("there is a record to change, commit or drop");
        match action {
            Action::Step { agent, then_to, .. } => draft.step(at, agent, then_to),
            Action::Decide(offer, verdict) => draft.decide(offer, verdict),
            Action::Settle(hop, verdict) => draft.settle(hop, verdict, self.flaw),
            Action::Commit(_) => place.committed = place.drafts.remove(0),
            Action::Depose(_) => place.drafts.clear(),
        }
        self.speak(state, at);
    }

    /// Adds to the network every message that the place's leader would now send, or resend if
    /// asked.
    fn speak(&self, state: &mut State, at: u8) {
        let place = &state.places[usize::from(at)];
        let seen = |flaw| if self.has(flaw) { place.draft() } else { &place.committed };
        for (&hop, &agent) in &seen(Flaw::OfferBeforeCommit).in_doubt {
            let floor = seen(Flaw::FloorBeforeCommit).floor(hop.to);
            state.offers.insert(Offer { hop, floor, agent });
        }
        state.verdicts.extend(seen(Flaw::VerdictBeforeCommit).verdicts_told(self.flaw));
    }

    /// Checks liveness: drops everything that is uncommitted or in flight, and runs on without
    /// faults.
    fn can_finish(&self, state: &State) -> bool {
        let restart = |place: &Place| Place { committed: place.committed.clone(), drafts: vec![] };
        let places = state.places.iter().map(restart).collect();
        let mut state = State { places, offers: BTreeSet::new(), verdicts: BTreeSet::new() };
        (0..self.places).for_each(|at| self.speak(&mut state, at));
        let mut actions = Vec::new();
        for _ in 0..FINISHING_RECORDS_MAX {
            let has_work = |at: &u8| {
                self.records(&state, *at, &mut actions);
                !actions.is_empty()
            };
            let Some(at) = (0..self.places).find(has_work) else { break };
            self.apply(&mut state, actions[0]);
            self.apply(&mut state, Action::Commit(at));
            actions.clear();
        }
        let steps: usize = state.ledgers().map(|ledger| ledger.effects.len()).sum();
        steps == usize::from(self.agents) * usize::from(self.hops + 1)
            && state.ledgers().all(|ledger| ledger.in_doubt.is_empty())
    }

    /// A copy in doubt is live until its destination has committed its acceptance.
    fn has_one_live_copy(&self, state: &State) -> bool {
        let mut live = Vec::new();
        for ledger in state.ledgers() {
            let is_accepted =
                |hop: &Hop| state.places[usize::from(hop.to)].committed.ever_accepted.contains(hop);
            let waiting = ledger.in_doubt.iter().filter(|(hop, _)| !is_accepted(hop));
            let ended = ledger.effects.iter().filter(|agent| agent.steps == self.hops);
            let copies = ledger.running.iter().chain(waiting.map(|(_, agent)| agent)).chain(ended);
            live.extend(copies.map(|agent| agent.id));
        }
        live.sort_unstable();
        live.into_iter().eq(0..self.agents)
    }

    fn has_effects_once(&self, state: &State) -> bool {
        (0..self.agents).all(|id| {
            let effects = state.ledgers().flat_map(|ledger| &ledger.effects);
            let own = effects.filter(|agent| agent.id == id);
            let mut steps: Vec<u8> = own.map(|agent| agent.steps).collect();
            steps.sort_unstable();
            steps.iter().zip(0..).all(|(step, expected)| *step == expected)
        })
    }
}

impl State {
    fn ledgers(&self) -> impl Iterator<Item = &Ledger> {
        self.places.iter().map(|place| &place.committed)
    }
}

impl Model for Handoff {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut places = vec![Place::default(); usize::from(self.places)];
        places[0].committed.running = (0..self.agents).map(|id| Agent { id, steps: 0 }).collect();
        vec![State { places, offers: BTreeSet::new(), verdicts: BTreeSet::new() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (at, place) in (0..).zip(&state.places) {
            if place.drafts.len() < self.drafts {
                self.records(state, at, actions);
            }
            if !place.drafts.is_empty() {
                actions.extend([Action::Commit(at), Action::Depose(at)]);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply(&mut state, action);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LIVE_COPY, Handoff::has_one_live_copy),
            Property::always(EFFECTS_ONCE, Handoff::has_effects_once),
            Property::always(CAN_FINISH, Handoff::can_finish),
        ]
    }
}
