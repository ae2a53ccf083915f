//! A leader's *duties*: all that it does besides deciding offers, running steps and making offers.
//!
//! There are many, and hardly any is ever due. Asking each of them in every turn would cost more than a hop's own
//! work, because their state has left the CPU's caches. So after a *review* of them all, the leader is *calm*: it
//! remembers their earliest deadline, and skips them. Routine changes (`state/routine.rs`) leave it calm. Anything else
//! *stirs* it: another change, an input other than a hop's, a new directory, or that deadline.
//!
//! A new duty goes into one of the two reviews, and into `Leader::deadline_of_duties`. If a routine change can make it
//! due, it also goes into `Leader::may_be_calm`.

use std::sync::{Arc, Weak};
use std::time::Duration;

use super::Leader;
use super::credits::CreditReviews;
use crate::common::directory::Directory;
use crate::host::Context;
use crate::ids::Moment;
use crate::record::{Change, Lifecycle};
use crate::state::State;

/// A place that takes turns is reviewed at least this often, so that it notices the rest of its [`Context`] changing.
const CALM_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Calm {
    /// It is `None` once the leader has been stirred.
    until: Option<Moment>,
    deadline: Option<Moment>,
    directory: Weak<Directory>,
}

impl Leader {
    pub fn stir(&mut self) {
        self.calm.until = None;
    }

    pub(super) fn is_calm(&self) -> bool {
        self.calm.until.is_some() && self.draft.state().has_tally()
    }

    /// See [`Place::wants_turn`](crate::Place::wants_turn).
    pub fn wants_turn(&self) -> bool {
        let residents = &self.draft.state().residents;
        !self.is_calm() || residents.active.len() as u64 != residents.in_doubt()
    }

    pub(super) fn stir_if_due(&mut self, context: Context<'_>) {
        self.calm.until.take_if(|until| *until <= context.now);
        if self.calm.directory.as_ptr() != Arc::as_ptr(context.directory) {
            self.calm = Calm { directory: Arc::downgrade(context.directory), ..Calm::default() };
        }
    }

    pub(super) fn follow_directory(&mut self, context: Context<'_>) {
        while let Some(change) = self.draft.state().decided_handover(context.directory) {
            self.draft.change(change);
            self.credit_reviews = CreditReviews::new(self.draft.state());
        }
        if self.draft.state().loss_recovery.era() < context.directory.era() {
            // A lost source will never answer, and the others offer again.
            self.doubted_offers.clear();
            self.draft.change(Change::Fence(context.directory.losses().collect()));
        }
        self.note_retirements(context);
    }

    pub(super) fn review_before_work(&mut self, committed: &State, context: Context<'_>) {
        self.has_read_for_client |= self.inspect_queue.has_work();
        self.run_inspect(committed, context);
        self.snapshots.expire(context.now);
        self.count_stuck_answers(context);
        self.rouse(context);
    }

    pub(super) fn review_after_work(&mut self, committed: &State, context: Context<'_>) {
        self.dispatch_outside(context);
        self.review_credits(context);
        self.review_witness(context);
        self.review_outcome_copies(context);
        if self.draft.state().is_ready_to_hand_over() {
            // Update the clock first, so that the time left on each timeout is right even if the place
            // has been idle.
            self.draft.change(Change::Clock(self.clock.now()));
            self.draft.change(Change::HandOver);
        }
        self.review_hints(committed, context);
        self.announcer.advance(&mut self.draft, context);
        self.answer_watchers(committed, context.now, false);
    }

    /// Ends a turn in which the duties have been reviewed.
    pub(super) fn calm_down(&mut self, committed: &mut State, now: Moment) {
        if std::mem::take(&mut self.has_read_for_client) {
            committed.drop_reads();
            self.draft.drop_reads();
        }
        committed.take_tally();
        self.draft.take_tally();
        self.stir();
        if self.may_be_calm() {
            let (deadline, latest) = (self.deadline_of_duties(now), now + CALM_MAX);
            self.calm.until = Some(deadline.map_or(latest, |due| due.min(latest)));
            self.calm.deadline = deadline;
        }
    }

    /// Whether no duty waits for something that a routine change or a commit could bring about.
    fn may_be_calm(&self) -> bool {
        let state = self.draft.state();
        self.can_work()
            && state.lifecycle == Lifecycle::Open
            && !state.owes_copies()
            && !self.owes_answers()
            && self.loader.is_empty()
            && self.backlog_paused_until().is_none()
            && !self.has_overdue_timeout()
            && !self.dispatcher.has_calls()
    }

    pub(super) fn next_duty(&self, now: Moment) -> Option<Moment> {
        if !self.is_calm() {
            return self.deadline_of_duties(now);
        }
        let deadline = self.calm.deadline.map(|due| due.max(now));
        debug_assert!(
            self.deadline_of_duties(now).is_none_or(|due| deadline.is_some_and(|it| it <= due)),
            "a duty has become due, and nothing has stirred the leader"
        );
        deadline
    }

    fn deadline_of_duties(&self, now: Moment) -> Option<Moment> {
        let work = if self.has_answer_to_give() { Some(now) } else { self.deadline_of_rousing() };
        let deadlines = [
            work.filter(|_| self.can_work()),
            self.next_count_of_answers(),
            self.credit_reviews.next_deadline(),
            self.next_dispatch(now),
            self.hinter.next_deadline(),
            self.announcer.next_deadline(),
            self.copier.next_deadline(now),
            self.deadline_of_clients(),
            self.inspect_queue.has_work().then_some(now),
        ];
        deadlines.into_iter().flatten().min().map(|due| due.max(now))
    }

    pub(super) fn deadline_of_clients(&self) -> Option<Moment> {
        let watchers = self.watchers.iter().map(|watcher| watcher.due);
        watchers.chain(self.waiting_clients.next_deadline()).min()
    }
}
