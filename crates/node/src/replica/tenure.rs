//! Connects a place to Raft and to the rest of the cluster while this replica leads it.
//!
//! A *tenure* is the period in which the place acts as leader. It begins when the empty entry that
//! starts the Raft term is applied, because all the records of earlier leaders have then been applied
//! too. It ends when Raft's term or role changes in any way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::{Command, Counters, Moment, Place, PlaceId, Reply, Ticket};

use super::interface::{Event, Output, OutputQueue};
use super::leaves::Leaves;
use super::raft::Raft;
use super::reads::Reads;
use super::slots::Slots;
use super::view::View;
use crate::balance::{self, Load, Meter};
use crate::disk::Entry;
use crate::job::Work;
use crate::metrics::Rate;
use crate::packet::{Call, Item};

/// What all the places of a node may write together while its flushes must catch up.
const CRAMPED_BYTES_PER_SECOND: f64 = 30e6;
const CRAMPED_PAUSE_MAX: Duration = Duration::from_secs(1);
/// How often a place that pauses looks whether they have.
const CRAMPED_RECHECK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Tenure {
    pub term: u64,
    /// Whether the place has had an input since its last turn.
    wants_turn: bool,
    /// The place takes no turn before this, because it has written much while flushes were behind.
    paused_until: Moment,
    /// Commands that the place has yet to reply to.
    callers: BTreeMap<Ticket, (NodeId, Call)>,
    /// The same commands by caller, so that a command that is sent again is not queued twice.
    calls: BTreeSet<(NodeId, Call)>,
x_at: BTreeMap<Ticket, std::time::Instant>, // X
    tickets_issued: u64,
    pub reads: Reads,
    /// The one entry whose commit is being timed, and when it was proposed.
    timed: Option<(u64, Moment)>,
    pub hops: Rate,
    /// Measures the work that would move to another node with the leadership.
    pub meter: Meter,
    /// As of the last balancing round.
    pub led_for: Duration,
}

impl Tenure {
    pub fn new(now: Moment, term: u64) -> Tenure {
        Tenure { term, wants_turn: true, hops: Rate::new(now), ..Tenure::default() }
    }

    /// Call this after giving the place any input.
    pub fn request_turn(&mut self) {
        self.wants_turn = true;
    }

    /// The nodes that wait for replies.
    pub fn callers(&self) -> BTreeSet<NodeId> {
        self.calls.iter().map(|(node, _)| *node).collect()
    }

    pub fn has_call(&self, caller: (NodeId, Call)) -> bool {
        self.calls.contains(&caller)
    }

    pub fn handle_command(
        &mut self,
        place: &mut Place,
        caller: (NodeId, Call),
        at: PlaceId,
        command: Command,
    ) {
        if self.calls.insert(caller) {
            self.tickets_issued += 1;
            let ticket = Ticket(self.tickets_issued);
            self.callers.insert(ticket, caller);
            self.x_at.insert(ticket, std::time::Instant::now()); // X
            place.handle_command(ticket, at, command);
            self.request_turn();
        }
    }

    /// Lets the place run its steps, if it has reason to, and proposes their records. A *turn* is one
    /// call of `Place::advance`, and a place with a backlog may get several.
    pub fn take_turn(
        &mut self,
        view: &View,
        raft: &mut Raft,
        outputs: &mut OutputQueue,
        (place, leaves): (&mut Place, &mut Leaves),
    ) {
        if view.is_swamped(outputs.group.place()) {
            self.paused_until = self.paused_until.max(view.now + CRAMPED_RECHECK_INTERVAL);
            return;
        }
let mut x_turns = 0; // X
        for _ in 0..view.turns_max {
            x_turns += 1; if x_turns > waypoint_place::xv!("X_TURNS", 99) { return; } // X
            if self.is_paused(view.now) && view.outruns_flushes(outputs.group.place()) {
                return;
            }
            self.paused_until = Moment::default();
            let [may_wake, may_grow] = leaves.begin(outputs, place);
            let is_due = || place.next_deadline(view.now).is_some_and(|due| due <= view.now);
            if !std::mem::take(&mut self.wants_turn) && !may_wake && !may_grow && !is_due() {
                return;
            }
            let mut context = view.context_at(outputs);
            (context.room.holds_backlog, context.room.holds_growth) = (!may_wake, !may_grow);
            place.advance(context);
            while let Some(proposal) = place.poll_proposal(view.now) {
                if view.outruns_flushes(outputs.group.place()) {
                    let bytes = view.burden_bytes(outputs.group.place(), &proposal)
                        * view.pressure.replicas;
                    let pause = Duration::from_secs_f64(bytes as f64 / CRAMPED_BYTES_PER_SECOND);
                    self.paused_until = view.now + pause.min(CRAMPED_PAUSE_MAX);
                }
waypoint_place::x::add(outputs.group.place().0, "record_kb", proposal.record.len() as u64 >> 10); // X
                let programs = proposal.programs;
                raft.propose(&Entry { data: proposal.record, programs, index: 0, term: 0 });
                self.timed.get_or_insert((raft.last_index(), view.now));
                outputs.note(Event::Proposed);
            }
            // The node may want to throttle its owner before the next one.
            if place.has_taken_bulky_step() {
                return;
            }
        }
    }

    pub fn is_paused(&self, now: Moment) -> bool {
        now < self.paused_until
    }

    /// When the place needs its next turn.
    pub fn deadline(&self, now: Moment, place: &Place) -> Option<Moment> {
        let due = if self.wants_turn { Some(now) } else { place.next_deadline(now) };
        due.map(|due| due.max(self.paused_until.min(now + CRAMPED_RECHECK_INTERVAL)))
    }

    /// Notes that a record has been applied, and returns what leading added to its cost.
    pub fn note_applied(
        &mut self,
        now: Moment,
        outputs: &mut OutputQueue,
        (index, bytes): (u64, usize),
        counters: Counters,
    ) -> u64 {
        if let Some((_, since)) = self.timed.take_if(|(timed, _)| *timed <= index) {
waypoint_place::x::add(outputs.group.place().0, "commit_us", now.since(since).as_micros() as u64); // X
            outputs.note(Event::Committed(now.since(since)));
        }
        self.hops.count(now, counters.hops);
        let cost = balance::leader_cost(bytes, counters);
        self.meter.add(cost);
        cost
    }

    /// Ends a balancing round. Returns the place's load, unless it is too soon to know it.
    pub fn end_round(&mut self, length: Duration) -> Option<Load> {
        let load = self.meter.end_round(length);
        self.led_for += length;
        (load == 0 || self.led_for >= balance::LED_FOR_MIN).then_some(load)
    }

    /// How long the commit that is being timed has taken so far.
    pub fn pending_commit(&self, now: Moment) -> Option<Duration> {
        self.timed.map(|(_, since)| now.since(since))
    }

    /// Sends the replies that heartbeats have confirmed, and returns when the next heartbeats are due.
    pub fn confirm_reads(
        &mut self,
        view: &View,
        raft: &Raft,
        outputs: &mut OutputQueue,
        slots: &Slots,
    ) -> Option<Moment> {
        while let Some((ticket, reply)) = self.reads.poll_confirmed(view, slots) {
            self.send_reply(outputs, ticket, reply);
        }
        self.reads.advance(view, raft, outputs, slots)
    }

    fn send_reply(&mut self, outputs: &mut OutputQueue, ticket: Ticket, reply: Reply) {
        let Some((to, call)) = self.callers.remove(&ticket) else { return };
if let Some(t) = self.x_at.remove(&ticket) { waypoint_place::x::add(outputs.group.place().0, "command_us", t.elapsed().as_micros() as u64); } // X
        self.calls.remove(&(to, call));
        // See `Replica::apply`: the commit index must be on the disk first.
        outputs.push(match reply.has_outcomes() {
            true => Output::SendOnceSynced(to, Item::Reply { call, reply }),
            false => Output::Send(to, Item::Reply { call, reply }),
        });
    }

    /// Translates the place's outputs, such as offers and verdicts, into outputs for the node.
    pub fn send_outputs(&mut self, outputs: &mut OutputQueue, place: &mut Place) {
        use waypoint_place::Output as FromPlace;
        while let Some(output) = place.poll_output() {
            let output = match output {
                FromPlace::Send { message, is_retry } => {
                    Output::SendToPlace { term: self.term, message, is_retry }
                }
                FromPlace::Reply { ticket, reply } => {
                    self.send_reply(outputs, ticket, reply);
                    continue;
                }
                FromPlace::ReplyIfLeading { ticket, reply } => {
                    self.reads.hold(ticket, reply);
                    continue;
                }
                FromPlace::Run(step) => Output::Job(Work::Step(outputs.group, step)),
                FromPlace::Exchange(exchange) => Output::Exchange(exchange),
                FromPlace::Concluded(launch) => Output::Concluded(launch),
                FromPlace::ConfirmMap => Output::ConfirmMap,
                FromPlace::Broadcast { hint, is_repeat } => Output::Broadcast { hint, is_repeat },
                FromPlace::SlowLaunches(batch, at, until) => {
                    Output::Event(Event::SlowLaunches(batch, at, until))
                }
                FromPlace::LongQueue(queue) => Output::Event(Event::LongQueue(queue)),
                FromPlace::Hopped(time) => Output::Event(Event::Hopped(time)),
            };
            outputs.push(output);
        }
    }
}
