//! What a leader does when its followers make no progress, although their nodes answer pings.
//!
//! A link may be cut between two replicas only, or may lose only large packets. So the leader times how
//! long each follower has been behind with no sign of progress. An acknowledgement is such a sign, and so
//! is the follower's word that bytes are still arriving in the lane that it waits for (`net/flows.rs`), or that
//! it is busy with them.
//!
//! - A leader that can commit nothing *resigns*, if the others are a quorum without it.
//! - A leader that cannot reach or fill one member hands the leadership to a replica that may do better.
//! - So does a leader whose node loses large packets to or from all others (`node/reach.rs`).
//! - If a newcomer stays out of reach, the coordinator is told, and cancels the move or moves the slot on.
//!
//! The other replicas do not give the leadership back for a while. One that has resigned must then also get
//! a *sample* packet through each lane that a leader needs. It can shorten the wait (`probation.rs`). All this
//! affects only availability.

use std::time::Duration;

use waypoint_map::NodeId;
use waypoint_place::Moment;

use super::Replica;
use super::interface::{Event, Output};
use super::view::View;
use crate::packet::{Item, Lane, Notice, PADDING};
use crate::timers::backoff;

/// These are multiples of `Settings::stall_after`, which is how long a leader waits before it resigns.
const HAND_OVER_AFTER: u32 = 2;
const NEWCOMER_UNHEARD_AFTER: u32 = 2;
const NEWCOMER_STALLED_AFTER: u32 = 3;
pub const UNFIT_FOR: u32 = 12;
/// How many times in each such period the leader looks at a follower that is behind.
const CHECKS: u32 = 10;

#[derive(Default)]
pub struct Progress {
    checked_at: Moment,
    /// When to next tell the other replicas of a member that seems dead.
    tell_at: Moment,
    has_told: bool,
    /// How often this replica has given up the leadership. It waits longer each time, so that work which
    /// is only very slow is finished in the end.
    times_given_up: u32,
    /// The term in which it has resigned, until that term ends, and when to say so again.
    resigned: Option<(u64, Moment)>,
}

/// What this replica has seen of one other member, in this epoch.
#[derive(Default)]
pub struct Watch {
    dead_since: Option<Moment>,
    /// When another replica last said that it hears this member, which seems dead here.
    heard_elsewhere_at: Option<Moment>,
    /// For how long it has been alive and behind, with no sign of progress.
    stalled_for: Duration,
    was_awaited: bool,
    /// Its match index, its pages of a snapshot, when it last said that bytes were arriving, and its last round if only reads wait for it.
    signs: (u64, u64, Option<Moment>, Option<u64>),
}

/// What is wrong with a move, as its leader or its newcomer sees it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trouble {
    Unheard,
    Stalled,
}

impl Replica {
    /// Looks for signs of progress, and returns when to call it again.
    pub(super) fn watch_followers(&mut self, view: &View) -> Option<Moment> {
        let period = view.settings.stall_after;
        let checked_at = std::mem::replace(&mut self.progress.checked_at, view.now);
        // A pause of this node is not the followers' fault.
        let elapsed = view.now.since(checked_at).min(period / CHECKS * 2);
        for index in 0..self.followers.len() {
            let node = self.followers[index].node;
            let (is_alive, is_heard) = (view.is_alive(node), self.listens_to(node));
            let (follower, matched) =
                (&mut self.followers[index], self.raft.progress(node).matched);
            let state = view.node(node);
            // A distant lazy follower may be sent nothing for many seconds.
            let due = match state.is_far && self.lazy_follower.is_lazy(node) {
                true => self.raft.progress(node).sent,
                false => self.raft.last_index(),
            };
            let is_behind = self.raft.is_leader() && matched < due;
            let is_held_up_here = is_behind && follower.awaits_pages(&mut self.raft);
            // Small packets may pass where entries do not, so they are no sign of progress with those.
            let tenure = self.tenure.as_ref().filter(|_| !is_behind);
            let round = tenure.and_then(|tenure| tenure.reads.awaited_after(node));
            let is_behind = is_behind || round.is_some();
            // Large appends take the bulk lane to a distant follower.
            let in_bulk = state.receiving_at[Lane::Bulk as usize].filter(|_| state.is_far);
            let receiving_at = state.receiving_at[follower.awaited_lane() as usize].max(in_bulk);
            let signs = (matched, follower.pages_received(), receiving_at, round);
            let watch = &mut follower.watch;
            watch.dead_since = watch.dead_since.or(Some(view.now)).filter(|_| !is_alive);
            if std::mem::replace(&mut watch.signs, signs) != signs || !is_behind {
                watch.stalled_for = Duration::ZERO;
            } else if watch.was_awaited {
                watch.stalled_for += elapsed;
            }
            watch.was_awaited = is_behind && is_alive && is_heard && !is_held_up_here;
        }
        let is_waiting = self.followers.iter().any(|it| it.watch.was_awaited);
        let check_at = is_waiting.then(|| view.now + period / CHECKS);
        [
            check_at,
            self.tell_of_the_missing(view),
            self.ask_for_samples(view),
            self.repeat_resignation(view),
            self.advance_probation(view),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// The notice may be lost, or an append that was held up may arrive after it. The others would then go on
    /// waiting for this replica, and elect it again. Returns when to call it again.
    fn repeat_resignation(&mut self, view: &View) -> Option<Moment> {
        self.progress.resigned.take_if(|(term, _)| *term != self.raft.term());
        let (term, mut due) = self.progress.resigned?;
        if due <= view.now {
            due = view.now + view.settings.election_retry;
            self.progress.resigned = Some((term, due));
            self.tell_the_others(view, Notice::Resigned { term });
        }
        Some(due)
    }

    /// Returns when to call it again.
    fn ask_for_samples(&mut self, view: &View) -> Option<Moment> {
        self.leading_term()?;
        let living = self.followers.iter().map(|it| it.node).filter(|node| view.is_alive(*node));
        let due = living.filter_map(|node| {
            let ask_at = self.transfer.samples_due_at(node)?;
            if *ask_at <= view.now {
                *ask_at = view.now + view.settings.stall_after * UNFIT_FOR;
                let item = Item::Notice { group: self.outputs.group, notice: Notice::WantSamples };
                self.outputs.push(Output::Send(node, item));
            }
            Some(*ask_at)
        });
        due.min()
    }

    /// Only the bulk lane's sample is large. If that is lost it holds up its connection, and the other
    /// lane carries this follower's answers.
    pub(super) fn send_samples(&mut self, to: NodeId) {
        for (lane, padding) in [(Lane::Normal, &[][..]), (Lane::Bulk, &*PADDING)] {
            let item = Item::Sample { group: self.outputs.group, lane, padding: padding.into() };
            self.outputs.push(Output::Send(to, item));
        }
    }

    fn stalled_for(&self, node: NodeId) -> Duration {
        let follower = self.followers.iter().find(|it| it.node == node);
        follower.map_or(Duration::ZERO, |it| it.watch.stalled_for)
    }

    pub(super) fn give_up_if_stalled(&mut self, view: &View) {
        let period = view.settings.stall_after;
        // A move needs a leader that can fill the newcomer, even if it misses another member. That leader
        // must be found before the move is cancelled.
        let newcomer = self.slots.configuration.newcomer();
        let limit = match newcomer.map(|node| self.stalled_for(node))
            >= Some(period * HAND_OVER_AFTER)
        {
            true => {
                let others = self.followers.iter();
                others.for_each(|it| self.transfer.stop_avoiding(it.node, view.now + period * 2));
                period
            }
            false => backoff(period, self.progress.times_given_up),
        };
        let awaited = self.followers.iter().map(|it| &it.watch).filter(|it| it.was_awaited);
        let longest = awaited.map(|it| it.stalled_for).max().unwrap_or_default();
        if longest < limit || !self.raft.is_leader() || self.transfer.is_under_way() {
            return;
        }
        let is_well =
            |node| self.listens_to(node) && view.is_alive(node) && !view.node(node).is_disk_hung;
        let is_keeping_up = |node| is_well(node) && self.stalled_for(node) < limit;
        let can_commit = self.slots.has_quorum(|node| node == view.me || is_keeping_up(node));
        let mut fit = self.transfer.fit_to_lead(view, &self.raft, &self.slots);
        let transferee = fit.find(|node| is_keeping_up(*node));
        drop(fit);
        let is_heard_elsewhere = |node| {
            let watches = self.followers.iter().filter(|it| it.node == node).map(|it| &it.watch);
            watches.filter_map(|it| it.heard_elsewhere_at).any(|at| view.now.since(at) < period)
        };
        let can_be_replaced = self.slots.has_quorum(|it| is_well(it) || is_heard_elsewhere(it));
        // A leader that has committed nothing in its term cannot hand over, but it can vote for another.
        let is_in_the_way = transferee.is_some() && self.tenure.is_none();
        let notice = if !can_commit && (can_be_replaced || is_in_the_way) {
            self.progress.resigned =
                Some((self.raft.term(), view.now + view.settings.election_retry));
            self.raft.step_down();
            self.election.rest(view.now + view.settings.stall_after * UNFIT_FOR);
            self.outputs.note(Event::Resigned);
            Notice::Resigned { term: self.raft.term() }
        } else if let Some(node) = transferee.filter(|_| longest >= limit * HAND_OVER_AFTER) {
            self.transfer.choose(node);
            Notice::HandingOver
        } else {
            return;
        };
        self.progress.times_given_up = self.progress.times_given_up.saturating_add(1);
        self.probation.begin(view);
        self.tell_the_others(view, notice);
    }

    /// Gives the leadership to any replica that can take it, for a while.
    pub(super) fn hand_over(&mut self, view: &View) {
        let transfer = &mut self.transfer;
        if self.tenure.is_none() || transfer.is_under_way() || transfer.is_resting(view.now) {
            return;
        }
        transfer.is_urgent = true;
        let transferee = transfer.fit_to_lead(view, &self.raft, &self.slots).next();
        if let Some(node) = transferee {
            self.transfer.choose(node);
            self.probation.begin(view);
            self.tell_the_others(view, Notice::HandingOver);
        }
    }

    /// A replica that hears the member answers, which shows that only a link is broken. After an exclusion
    /// there is no need to ask.
    fn tell_of_the_missing(&mut self, view: &View) -> Option<Moment> {
        let interval = view.settings.stall_after / 2;
        if self.progress.has_told && self.followers.iter().all(|it| view.is_alive(it.node)) {
            self.progress.has_told = false;
            self.tell_the_others(view, Notice::HearsAll);
        }
        let dead = self.followers.iter().filter(|it| self.listens_to(it.node));
        let dead: Vec<_> = dead.filter_map(|it| Some((it.watch.dead_since?, it.node))).collect();
        let (since, _) = *dead.iter().min()?;
        if !self.slots.has_quorum(|node| view.is_alive(node)) {
            return None;
        }
        if self.progress.tell_at.max(since + interval) <= view.now {
            (self.progress.tell_at, self.progress.has_told) = (view.now + interval, true);
            dead.iter().for_each(|(_, node)| self.tell_the_others(view, Notice::Misses(*node)));
        }
        Some(self.progress.tell_at.max(since + interval))
    }

    fn tell_the_others(&mut self, view: &View, notice: Notice) {
        // A newcomer has no part in transfers, but the next leader may need its vote.
        let configuration = &self.slots.configuration;
        let is_concerned = |node: NodeId| {
            configuration.replicas.contains(&node) || matches!(notice, Notice::Resigned { .. })
        };
        for node in configuration.members().filter(|it| *it != view.me) {
            if view.is_alive(node) && is_concerned(node) {
                let item = Item::Notice { group: self.outputs.group, notice };
                self.outputs.push(Output::Send(node, item));
            }
        }
    }

    /// Tells the leader that this follower is not stalled, if it has yet to store what it was sent.
    pub(super) fn tell_if_working(&mut self, view: &View, leader: NodeId) {
        let is_storing = view.pressure.is_swamped
            || self.receiver.as_ref().is_some_and(|it| it.is_held_up_here());
        if is_storing || self.awaited_program(view).is_some() || !self.raft.is_synced() {
            let item = Item::Notice { group: self.outputs.group, notice: Notice::Working };
            self.outputs.push(Output::Send(leader, item));
        }
    }

    pub(super) fn handle_notice(&mut self, view: &View, from: NodeId, notice: Notice) {
        let period = view.settings.stall_after;
        for heard in self.followers.iter_mut().filter(|it| notice == Notice::Hears(it.node)) {
            heard.watch.heard_elsewhere_at = Some(view.now);
        }
        let Some(follower) = self.followers.iter_mut().find(|it| it.node == from) else { return };
        match notice {
            Notice::Working => follower.watch.stalled_for = Duration::ZERO,
            Notice::HandingOver => self.transfer.avoid(from, view.now + period * UNFIT_FOR),
            Notice::Resigned { term } => {
                self.transfer.await_samples(from, view.now + period * UNFIT_FOR);
                if term == self.raft.term() {
                    self.raft.forget_leader_if(from);
                }
            }
            Notice::Misses(node) if view.is_alive(node) => {
                // The sender may just have been chosen because it hears the newcomer.
                if !self.transfer.is_under_way() {
                    self.transfer.avoid(from, view.now + period * 2);
                }
                let item = Item::Notice { group: self.outputs.group, notice: Notice::Hears(node) };
                self.outputs.push(Output::Send(from, item));
            }
            Notice::Hears(node) if !view.is_alive(node) && !self.transfer.is_resting(view.now) => {
                if self.leading_term().is_some() && !self.transfer.is_under_way() {
                    // A move needs a leader that reaches the newcomer, even if it misses another member.
                    if self.slots.configuration.newcomer() == Some(node) {
                        self.transfer.stop_avoiding(from, view.now + period * UNFIT_FOR);
                        self.transfer.forgive(from);
                    }
                    self.transfer.choose(from);
                }
            }
            Notice::HearsAll => self.transfer.stop_avoiding(from, view.now + period * 2),
            Notice::WantSamples => {
                // The leader still avoids this replica, and will for another minute if these are lost.
                if self.raft.leader() == Some(from) {
                    self.probation.begin(view);
                }
                self.send_samples(from);
            }
            Notice::Misses(_) | Notice::Hears(_) => {}
        }
    }

    /// A newcomer must be heard by the leader, and must hear at least one of the replicas that stay. Once it has
    /// its slot the leader tells only of a lack of progress, because one that is down is waited for like any replica.
    pub fn trouble_with_move(&self, view: &View) -> Option<Trouble> {
        let (arrival, period) = (self.slots.configuration.arrival?, view.settings.stall_after);
        let is_newcomer = arrival.node == view.me;
        let is_pending = self.slots.configuration.pending().is_some();
        let is_needed = |node: NodeId| match is_newcomer {
            true => Some(node) != arrival.from,
            false => node == arrival.node && is_pending && self.raft.is_leader(),
        };
        let needed = self.followers.iter().filter(|it| is_needed(it.node));
        if self.stalled_for(arrival.node) >= period * NEWCOMER_STALLED_AFTER
            && self.raft.is_leader()
        {
            return Some(Trouble::Stalled);
        }
        let dead_since = needed.map(|it| it.watch.dead_since.unwrap_or(view.now)).max()?;
        let is_heard = self.followers.iter().any(|it| is_needed(it.node) && view.is_alive(it.node));
        let is_stalled = view.now.since(dead_since) >= period * NEWCOMER_UNHEARD_AFTER;
        is_stalled.then_some(Trouble::Stalled).or((!is_heard).then_some(Trouble::Unheard))
    }
}
