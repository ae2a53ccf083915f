//! The work that only a place's leader does: deciding offers, running agents, and sending messages.
//!
//! All the state in this module is discarded when the leader is deposed, and the next leader rebuilds
//! what it needs from the committed state. Every decision goes through [`Draft::change`], so that the
//! speculative state is always exactly what the committed state will become.

mod admission;
mod announce;
mod answers;
mod arrive;
mod audit;
mod backup;
mod cancel;
mod catalogue;
mod clock;
mod command;
mod credits;
mod data_loss;
mod draft;
mod draft_tables;
mod duties;
mod fair;
mod hinting;
mod hold;
mod inspect;
mod invitations;
mod launch;
mod launchers;
mod load;
mod locks;
mod outcome_copies;
mod outside;
mod pace;
mod publish;
mod recent_writes;
mod registry;
mod reruns;
mod rest;
mod restore;
mod retire;
mod room;
mod rouse;
mod row_index;
mod salvage;
mod saving;
mod scan;
mod schedule;
mod schedules;
mod send;
mod shares;
mod spans;
mod stuck;
mod stuck_answers;
mod swap;
mod time_order;
mod transit;
mod transmit;
mod window;
mod witness;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use waypoint_machine::ProgramHash;

use self::admission::Admission;
use self::announce::Announcer;
use self::answers::PutOff;
use self::clock::Clock;
pub use self::clock::SteadyClock;
use self::command::Watcher;
use self::credits::CreditReviews;
use self::draft::{Draft, Held};
use self::fair::{FairQueue, Tenant};
use self::inspect::{Asker, InspectQueue};
use self::launch::WaitingClients;
use self::locks::Locks;
pub use self::publish::PublishedTables;
use self::room::Shortage;
pub use self::schedule::Costs;
pub use self::schedule::HostNeed;
use self::schedule::{BlockedSteps, Scheduler};
use self::shares::Shares;
use self::transmit::Transmitter;
use crate::agent::cancellation::Target;
use crate::command::{Command, Rejection, Reply, Ticket};
use crate::common::tenant::OwnerCounts;
use crate::handoff::message::{Body, Cargo, Message};
use crate::home::Known;
use crate::host::{Context, Counters, Output, Proposal};
use crate::ids::{Moment, Name, PlaceId, Sequence};
use crate::record::Change;
use crate::state::{Event, State};
use crate::store::base::Base;

/// One call of `advance` does at most this many things, so that a busy place cannot starve the
/// others of its node.
const WORK_PER_TURN_MAX: usize = 64;
/// It also stops once its steps have spent this much, which takes about a millisecond.
const FUEL_PER_TURN_MAX: u64 = 300_000;
/// Inputs beyond this are dropped or rejected, and their senders try again.
const QUEUED_BYTES_MAX: usize = 64 << 20;

pub struct Leader {
    draft: Draft,
    calm: duties::Calm,
    clock: Clock,
    rousing: rouse::Rousing,
    loader: load::Loader,
    doubted_offers: transit::DoubtedOffers,
    /// Owners take turns. The clients' commands together have one, and so have the operator's agents.
    inputs: FairQueue<Input>,
    input_bytes: usize,
    /// The offers among the inputs, each by its destination, source and number.
    queued_offers: BTreeSet<(PlaceId, PlaceId, Sequence)>,
    /// How many of those are launches.
    queued_launches: usize,
    invitations: invitations::Invitations,
    /// How many scans worker threads are running.
    long_scans: usize,
    /// The offers that wait for such a scan, or for their agent's step.
    scanned_offers: BTreeSet<(PlaceId, Sequence)>,
    snapshots: scan::Snapshots,
    saving: saving::TableSaving,
    put_off: PutOff,
    shortage: Shortage,
    /// With the [`Occupancy::handover_bytes`](crate::Occupancy::handover_bytes) at which it was measured.
    handover_fit: Option<(u64, crate::command::HandoverFit)>,
    /// The attempts that this leader has found stalled.
    handovers_given_up: std::collections::BTreeSet<u64>,
    intake: salvage::Intake,
    shares: Shares,
    credit_reviews: CreditReviews,
    copier: outcome_copies::Copier,
    admission: Admission,
    /// The owner of the launch that started last.
    last_starter: Option<Name>,
    scheduler: Scheduler,
    locks: Locks,
    /// The scheduler's count of fuel when this turn began.
    fuel_before_turn: u64,
    blocked: BlockedSteps,
    waiting_clients: WaitingClients,
    pulses: launchers::Pulses,
    hinter: hinting::Hinter,
    announcer: Announcer,
    transmitter: Transmitter,
    dispatcher: outside::Dispatcher,
    watchers: Vec<Watcher>,
    editions: catalogue::Editions,
    inspect_queue: InspectQueue,
    outputs: VecDeque<Output>,
    cutter: backup::Cutter,
    /// See `restore.rs`.
    restoration: Option<crate::common::directory::Restoration>,
    is_audited: bool,
    /// Whether it has taken in an audit's facts since it last advanced.
    is_just_reconciled: bool,
    /// Whether this turn has carried out a command that may have read much, and changed nothing.
    has_read_for_client: bool,
}

enum Input {
    Offer(Message),
    Command { ticket: Ticket, at: PlaceId, command: Command },
}

impl Input {
    /// Whether it leaves the leader calm, unless it makes a change that is not routine.
    fn is_routine(&self) -> bool {
        match self {
            Input::Offer(message) => {
                matches!(message.body, Body::Offer { cargo: Cargo::Agent(_), .. })
            }
            Input::Command { command, .. } => command.reads_table(),
        }
    }

    fn tenant(&self) -> Tenant {
        let owner = match self {
            Input::Offer(Message { body: Body::Offer { cargo, .. }, .. }) => match cargo {
                Cargo::Agent(traveller) => traveller.terms.launch.owner(),
                Cargo::Launch(claimed) => claimed.launch.terms.launch.owner(),
                Cargo::Letter(letter) => letter.owner(),
            },
            _ => return Tenant::CLIENTS,
        };
        Tenant::of_owner(owner).unwrap_or_default()
    }

    fn size_bytes(&self) -> usize {
        match self {
            Input::Offer(message) => message.cargo_bytes(),
            Input::Command { command, .. } => command.size_bytes(),
        }
    }
}

impl Leader {
    pub fn new(
        committed: &State,
        context: Context<'_>,
        seed: [u8; 32],
        heard: Option<SteadyClock>,
    ) -> Leader {
        let mut draft = Draft::new(committed.clone(), !context.transit.is_zero());
        draft.raise_version(context.directory.cluster_version);
        // A leader lacks a resident's image only if it also lacks the committed record in which that
        // resident left. So the place has lost committed data.
        if committed.lacks_payload_for(committed) {
            draft.change(Change::Halt);
        }
        Leader {
            draft,
            calm: Default::default(),
            doubted_offers: Default::default(),
            clock: Clock::new(committed, heard, context),
            rousing: Default::default(),
            loader: load::Loader::new(committed),
            inputs: FairQueue::default(),
            input_bytes: 0,
            queued_offers: BTreeSet::new(),
            queued_launches: 0,
            invitations: Default::default(),
            long_scans: 0,
            snapshots: scan::Snapshots::new(seed),
            saving: saving::TableSaving::new(seed),
            scanned_offers: BTreeSet::new(),
            put_off: PutOff::default(),
            shortage: Shortage::default(),
            handover_fit: None,
            handovers_given_up: Default::default(),
            intake: salvage::Intake::default(),
            shares: Shares::default(),
            credit_reviews: CreditReviews::new(committed),
            copier: outcome_copies::Copier::default(),
            admission: Admission::default(),
            last_starter: None,
            scheduler: Scheduler::new(committed, seed),
            locks: Locks::default(),
            fuel_before_turn: 0,
            blocked: BlockedSteps::default(),
            waiting_clients: WaitingClients::default(),
            pulses: launchers::Pulses::default(),
            hinter: hinting::Hinter::new(committed, context.now),
            announcer: Announcer::new(committed),
            transmitter: Transmitter::new(committed, context.now),
            dispatcher: outside::Dispatcher::new(committed, seed, context.now),
            watchers: Vec::new(),
            editions: Default::default(),
            inspect_queue: InspectQueue::default(),
            outputs: VecDeque::new(),
            cutter: backup::Cutter::default(),
            is_audited: context.directory.audited.contains(&committed.id),
            is_just_reconciled: false,
            has_read_for_client: false,
            restoration: restore::restoration_of(committed.id, context),
        }
    }

    pub fn begin_flush(&mut self, committed: &State) {
        self.draft.begin_flush(committed);
    }

    pub fn rebase(&mut self, copy: &State, base: &Arc<dyn Base>) {
        self.draft.rebase(copy, base);
    }

    pub fn small_tables_bytes(&self) -> u64 {
        self.draft.tables().small_bytes()
    }

    pub fn steady_clock(&self) -> SteadyClock {
        self.clock.steady()
    }

    pub fn uncommitted_bytes(&self) -> usize {
        self.draft.uncommitted_bytes() + self.loading_bytes() as usize
    }

    pub fn speculative(&self) -> &State {
        self.draft.state()
    }

    /// See [`Place::repack`](crate::Place::repack). An emptied tree keeps its root node, and a queue
    /// keeps its largest capacity. Cloning them frees both.
    pub fn repack(&mut self, committed: &State) {
        self.draft.repack(committed);
        self.queued_offers = self.queued_offers.clone();
        self.scheduler.repack();
        self.blocked = self.blocked.clone();
        self.waiting_clients = self.waiting_clients.clone();
        self.transmitter = self.transmitter.clone();
        self.watchers.shrink_to_fit();
        self.outputs.shrink_to_fit();
    }

    /// See `admission.rs`. Offered launches are not counted. Otherwise enough of them would saturate
    /// the node and cause each other to be refused for ever.
    pub fn agents_under_way(&self) -> OwnerCounts {
        let arrivals = self.queued_offers.len() - self.queued_launches;
        let to_run = self.scheduler.len() + self.locks.len() + arrivals;
        let starting = self.draft.starting_agents();
        let total = to_run + starting.total() + self.transmitter.queueing_agents();
        // Not every queue knows whose agents it has, so those that do say how to divide the total.
        let offers = self.inputs.lengths().filter(|(tenant, _)| *tenant != Tenant::CLIENTS);
        let known = offers.chain(self.scheduler.lengths()).chain(self.transmitter.offered_agents());
        let known: OwnerCounts = known.chain(starting.iter()).collect();
        match known.total() {
            0 => [(Tenant::default(), total)].into_iter().collect(),
            sum => known.iter().map(|(it, count)| (it, (total * count).div_ceil(sum))).collect(),
        }
    }

    pub fn programs_not_proposed(&self) -> impl Iterator<Item = ProgramHash> + '_ {
        let of_inputs =
            self.inputs.iter().chain(self.cutter.inputs()).flat_map(|input| match input {
                Input::Offer(message) => message.programs().collect::<Vec<_>>(),
                Input::Command { command, .. } => command.program().into_iter().collect(),
            });
        of_inputs.chain(self.draft.open_programs()).chain(self.scheduler.arrivals.programs())
    }

    pub fn handle_message(&mut self, committed: &State, context: Context<'_>, message: Message) {
        self.follow_backup_and_restore(context);
        let is_audited = self.is_audited || audit::is_from_an_audited_place(context, &message);
        if self.is_halted() || is_audited || self.ignores_until_resumed(&message) {
            return;
        }
        if data_loss::shows_data_loss(self.draft.state(), &message) {
            return self.draft.change(Change::Halt);
        }
        let Message { from, sequence, .. } = message;
        match message.body {
            Body::Offer { .. } | Body::Probe { .. } => {
                self.outputs.extend(data_loss::reminder(committed, &message));
                self.handle_offer(committed, context, message)
            }
            Body::Clocks { asked_at, clocks } => {
                if let Some(offer) = self.handle_clocks(context, &message, asked_at, clocks) {
                    self.handle_message(committed, context, offer);
                }
            }
            // This answers an offer of a retired place, whose sequence numbers mean nothing in this
            // outbox.
            _ if message.to != committed.id => {}
            Body::WantClocks { asked_at } => self.tell_clocks(context, &message, asked_at),
            Body::Want { attempt } => {
                self.outputs.extend(self.transmitter.handle_want(
                    committed,
                    context,
                    self.clock.steady(),
                    (from, sequence),
                    attempt,
                ));
            }
            Body::Verdict { verdict, advice } => {
                self.settle(context, from, sequence, verdict, advice)
            }
        }
    }

    pub fn handle_command(&mut self, ticket: Ticket, at: PlaceId, command: Command) {
        if !command.reads_table() {
            self.stir();
        }
        if let Command::Audit(command) = command {
            let reply = self.perform_audit(command);
            self.is_just_reconciled |= matches!(reply, Reply::Done | Reply::DoneInPart);
            return self.reply(ticket, Ok(reply), usize::MAX);
        }
        if (self.is_loading() && !matches!(command, Command::Backup(_)))
            || self.refuses_during_audit(&command)
        {
            return self.reply(ticket, Err(Rejection::Busy), usize::MAX);
        }
        let is_glance = matches!(command, Command::Glance(_));
        if let Command::Inspect(query) | Command::Glance(query) = command {
            return self.handle_inspect(Asker { ticket, is_glance }, at, *query);
        }
        if let Some(input) = self.unless_cut_may_be_due(Input::Command { ticket, at, command }) {
            self.queue_command(input);
        }
    }

    fn queue_command(&mut self, input: Input) {
        if let Input::Command { ticket, .. } = input
            && !self.enqueue(input)
        {
            self.outputs
                .push_back(Output::Reply { ticket, reply: Reply::Rejected(Rejection::Busy) });
        }
    }

    pub fn handle_rerouted(&mut self, context: Context<'_>, places: &[PlaceId]) {
        self.transmitter.retry_now(context, places);
    }

    pub fn has_open_offers(&self) -> bool {
        self.transmitter.has_open_offers()
    }

    /// Queues an input, and returns whether there was room for it.
    fn enqueue(&mut self, input: Input) -> bool {
        let has_room = self.input_bytes < QUEUED_BYTES_MAX;
        if has_room {
            self.input_bytes += input.size_bytes();
            self.inputs.push(input.tenant(), input);
        }
        has_room
    }

    /// Takes one *turn*: a bounded amount of the work that is waiting. It alternates between deciding an
    /// offer or a command, running a step, and starting a launch, so that none starves the others.
    pub fn advance(&mut self, committed: &mut State, context: Context<'_>) {
        self.stir_if_due(context);
        self.loader.turn_bytes = 0;
        if self.is_loading() {
            while self.can_work() && self.take_input(committed, context) {}
            return;
        }
        self.advance_backup(context);
        self.draft.raise_version(context.directory.cluster_version);
        if !self.is_calm() {
            self.waiting_clients.advance(context.now, &mut self.outputs);
        }
        if self.is_halted() {
            self.answer_watchers(committed, context.now, false);
            return self.turn_all_away();
        }
        if self.is_audited {
            self.clock.observe(context);
            self.pass_closed_for_audited_registry(context);
            while self.can_work() && self.take_input(committed, context) {}
            return;
        }
        if !self.is_calm() {
            self.follow_directory(context);
        }
        self.clock.observe(context);
        if let Some(change) = self.clock.poll_offset(self.draft.state()) {
            self.draft.change(change);
            self.draft.change(Change::Clock(self.clock.now()));
        }
        if !self.is_calm() {
            self.review_before_work(committed, context);
        }
        self.load_due(context);
        self.give_turns_to_reruns(context.now);
        self.review_blocked(context);
        self.review_workers(context);
        self.draft.rests.expire(context.now);
        self.draft.step_bytes_max = room::bulk_bytes_max(context);
        self.draft.roomy_bytes_max = room::roomy_bytes_max(context);
        self.fuel_before_turn = self.scheduler.inline_fuel();
        for _ in 0..WORK_PER_TURN_MAX / 2 {
            // This is asked once for all four, or one kind of work could fill every record.
            if !self.can_work() || self.turn_fuel() >= FUEL_PER_TURN_MAX {
                break;
            }
            let did_input = self.take_input(committed, context);
            let did_step = self.may_run_agents() && self.run_next(context);
            let did_start = self.may_run_agents() && self.start_launch(context);
            let did_answer = !self.is_calm() && self.give_answer(context);
            self.load_due(context);
            if !did_input && !did_step && !did_start && !did_answer {
                break;
            }
        }
        if self.can_work() && self.may_run_agents() {
            self.start_workers(context);
        }
        self.hasten_awaited_series();
        self.survey_stalls(context);
        let is_reviewed = !self.is_calm();
        if is_reviewed {
            self.review_after_work(committed, context);
        }
        if let Some(change) = self.clock.poll_anchor(self.draft.state(), context) {
            self.draft.change(change);
        }
        self.invitations.advance((context.now, context.slowdown), &mut self.outputs);
        self.transmitter.retry(committed, context, self.clock.steady(), &mut self.outputs);
        if is_reviewed {
            self.calm_down(committed, context.now);
        }
    }

    fn turn_fuel(&self) -> u64 {
        self.scheduler.inline_fuel() - self.fuel_before_turn
    }

    pub fn inline_fuel(&self) -> u64 {
        self.scheduler.inline_fuel()
    }

    pub fn paused_bytes(&self) -> usize {
        self.scheduler.paused_bytes()
    }

    fn can_work(&self) -> bool {
        self.draft.has_room()
    }

    fn take_input(&mut self, committed: &State, context: Context<'_>) -> bool {
        let Some(input) = self.locks.pop_released_input().or_else(|| self.pop_input()) else {
            return false;
        };
        if !input.is_routine() {
            self.stir();
        }
        match self.locks.admit(input) {
            Some(Input::Offer(message)) => self.decide(context, message),
            Some(Input::Command { ticket, at, command }) => {
                self.has_read_for_client |=
                    !command.reads_table() && !matches!(command, Command::Launch(_));
                self.execute_command(committed, context, ticket, at, command)
            }
            None => {}
        }
        true
    }

    fn pop_input(&mut self) -> Option<Input> {
        let takes_no_steps = self.is_halted() || self.is_audited || self.is_loading();
        let input = self
            .inputs
            .pop(|owner, _| takes_no_steps || self.scheduler.has_room_for_inputs(owner))?;
        self.input_bytes -= input.size_bytes();
        assert!(self.inputs.len() > 0 || self.input_bytes == 0, "an input has changed its size");
        Some(input)
    }

    /// Acts on what the speculative state has reported. None of it is seen outside the place.
    fn take_events(&mut self) {
        for event in self.draft.drain_events() {
            match event {
                Event::Runnable(id) => self.scheduler.wake(id),
                Event::Due(due) => self.loader.push(*due),
                Event::CreditMayBeDue(home, launch) => self.credit_reviews.hasten((home, *launch)),
                Event::Outbound { .. } | Event::News | Event::Concluded(..) => {}
                Event::Ended { .. } | Event::CopiesOwed => self.copier.note_owed(),
                Event::Cancelled(..) => {}
            }
        }
    }

    pub fn poll_proposal(&mut self, now: Moment) -> Option<Proposal> {
        self.draft.poll_proposal(now)
    }

    /// Applies a record to the committed state. Then sends the verdicts and replies that waited for it,
    /// and offers whatever it added to the outbox.
    pub fn handle_committed(
        &mut self,
        committed: &mut State,
        context: Context<'_>,
        record: &Bytes,
    ) -> Counters {
        let mut events = Vec::new();
        let (held, mut counters) = self.draft.commit(record, committed, &mut events);
        if !committed.has_tally() {
            self.stir();
        }
        for held in held {
            self.outputs.push_back(match held {
                Held::Verdict(mut message) => {
                    // `known` takes a message from the source, and ignores its body.
                    let from_source = arrive::answer(&message, Body::Want { attempt: 0 });
                    let known = arrive::known(committed, &from_source);
                    assert_ne!(known, Some(Known::New), "a verdict leaves before it is committed");
                    // It may be this very commit that has shown the node to be slow.
                    if let Body::Verdict { advice, .. } = &mut message.body {
                        advice.is_impaired = context.is_impaired;
                    }
                    Output::Send { message, is_retry: false }
                }
                Held::Exchange(exchange) => Output::Exchange(exchange),
                Held::Consent(consent) => {
                    consent.note_mark();
                    continue;
                }
                Held::Reply(ticket, reply) => Output::Reply { ticket, reply },
                Held::Read(ticket, reply) => Output::ReplyIfLeading { ticket, reply },
                Held::Rest(tenant, since) => {
                    self.draft.rests.end(context.now, tenant, context.now.since(since));
                    continue;
                }
            });
        }
        for event in &events {
            match event {
                Event::Outbound { to, sequence } => {
                    let (clock, key) = (self.clock.steady(), (*to, *sequence));
                    self.outputs.extend(self.transmitter.offer(committed, context, clock, key))
                }
                Event::Cancelled(target, cancellation) => {
                    self.announcer.note(target, *cancellation);
                    self.hinter.hint(Target::clone(target), *cancellation)
                }
                Event::Concluded(home, launch) => {
                    let concluded = crate::host::concluded::Concluded::of(committed, *home, launch);
                    self.outputs.extend(concluded.map(|it| Output::Concluded(Box::new(it))))
                }
                _ => {}
            }
        }
        if events.contains(&Event::News) {
            count_endings(&events, &mut counters);
            self.answer_watchers(committed, context.now, true);
        }
        counters
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn next_deadline(&self, now: Moment) -> Option<Moment> {
        if self.is_loading() || (self.is_audited && !self.is_halted()) {
            return self.deadline_of_inputs(now);
        }
        let has_work = self.inputs.has_any(|owner, _| self.scheduler.has_room_for_inputs(owner))
            || self.locks.has_released()
            || (self.may_run_agents() && self.has_step_to_run());
        let start = (self.draft.state().queue.len() > 0).then(|| self.admission.next_try(now));
        if self.is_halted() {
            return self
                .draft
                .next_deadline(now)
                .into_iter()
                .chain(self.deadline_of_clients())
                .min();
        }
        let early = self.scheduler.arrivals.next_early().map(|due| due.max(now));
        let deadlines = [
            (has_work && self.can_work()).then_some(now),
            self.draft.next_deadline(now),
            self.blocked.next_deadline(),
            self.scheduler.arrivals.next_deadline().filter(|_| self.can_work()),
            self.shortage.next_deadline(&self.blocked),
            self.shortage.pace.next_deadline().map(|due| due.max(now)),
            self.next_survey().map(|due| due.max(now)),
            self.deadline_of_loads(now),
            self.locks.next_deadline(),
            self.draft.rests.next_deadline(),
            start.filter(|_| self.can_work() && self.may_run_agents()),
            early.filter(|_| self.can_work() && self.may_run_agents()),
            self.cutter.next_deadline(),
            self.transmitter.next_deadline(now),
            self.invitations.next_deadline(now),
            self.deadline_of_line(),
            self.next_duty(now),
        ];
        deadlines.into_iter().flatten().min()
    }
}

fn count_endings(events: &[Event], counters: &mut Counters) {
    for event in events {
        if let Event::Ended { has_failed } = event {
            counters.launches_ended += 1;
            counters.launches_failed += u64::from(*has_failed);
        }
    }
}
