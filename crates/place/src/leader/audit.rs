//! The *audit* of a place that the operator has let go on from a copy that may be old.
//!
//! Such a place may have forgotten agents and launches that it took in, which would then vanish, and others that it sent
//! on, which would run twice. So the map puts it under audit before it can have a leader. It then only serves its tables,
//! until the coordinator has told it every [`Fact`] that the other places and the map have about it.
//!
//! What clients told it, such as a cancellation, it is simply told again. But if it has forgotten any handoff, in either
//! direction, it halts. Nobody keeps what a settled offer held, so only a loss recovery can find out what is missing.

use std::collections::BTreeSet;

use super::Leader;
use crate::command::{AuditCommand, Command, Fact, Rejection, Reply};
use crate::handoff::letter::Letter;
use crate::handoff::message::Message;
use crate::host::Context;
use crate::ids::PlaceId;
use crate::record::{Change, OutsideChange};

/// Such a message may be from the forgotten time, and must not add to what its destination has said in the audit.
pub(super) fn is_from_an_audited_place(context: Context<'_>, message: &Message) -> bool {
    let directory = context.directory;
    !directory.audited.is_empty() && directory.audited.contains(&directory.resolve(message.from))
}

impl Leader {
    pub(super) fn refuses_during_audit(&self, command: &Command) -> bool {
        self.is_audited
            && !self.is_loading()
            && !matches!(
                command,
                Command::OpenSession | Command::Table { .. } | Command::Read { .. }
            )
    }

    pub(super) fn note_retirements(&mut self, context: Context<'_>) {
        let (state, directory) = (self.draft.state(), context.directory);
        if state.retirements() != directory.retirements() && directory.resolve(state.id) == state.id
        {
            self.draft.change(Change::NoteRetirements(directory.retirements()));
        }
    }

    /// A place answers even if it has halted or is frozen, because others wait for that.
    pub(super) fn perform_audit(&mut self, command: AuditCommand) -> Reply {
        if let AuditCommand::RecallAll(sources) = &command
            && self.may_yet_decide_offers_of(sources)
        {
            return Reply::Rejected(Rejection::Busy);
        }
        let state = self.draft.state();
        match command {
            AuditCommand::Recall(_) | AuditCommand::Reconcile(_) => {
                Reply::Rejected(Rejection::Busy)
            }
            AuditCommand::RecallAll(places) => {
                Reply::Recollection(Box::new(state.recollection_of(&places)))
            }
            // A late copy might bring back a table that has been dropped since.
            AuditCommand::ReconcileAll(_) if !self.is_audited => Reply::Rejected(Rejection::Busy),
            AuditCommand::ReconcileAll(facts) => {
                let has_gaps = facts.iter().any(|fact| state.may_have_passed_on(fact));
                self.reconcile(facts);
                if has_gaps { Reply::DoneInPart } else { Reply::Done }
            }
        }
    }

    /// Drops the offers that might wait for the audit to end. Their sources make them again.
    fn may_yet_decide_offers_of(&mut self, sources: &BTreeSet<PlaceId>) -> bool {
        (self.put_off, self.doubted_offers) = Default::default();
        let queued = self.queued_offers.iter().map(|(_, from, _)| from);
        let mut waiting = queued.chain(self.scanned_offers.iter().map(|(from, _)| from));
        !self.is_halted() && !self.is_audited && waiting.any(|from| sources.contains(from))
    }

    fn reconcile(&mut self, facts: Vec<Fact>) {
        if !self.is_halted() && facts.iter().any(|fact| self.draft.state().is_refuted_by(fact)) {
            self.draft.change(Change::Halt);
        }
        if !self.is_halted() {
            facts.into_iter().for_each(|fact| self.learn_again(fact));
            self.doubt_waiting_requests();
            self.begin_lapse();
        }
    }

    fn learn_again(&mut self, fact: Fact) {
        let state = self.draft.state();
        match fact {
            // A mark does not say how many messages there were, so the launch may lack the last, and stops.
            Fact::Marked { home, launch, mark } if state.is_running(home, &launch) => {
                self.draft.change(Change::Cancel { home, launch, reason: mark })
            }
            Fact::Closed(closed) if closed != state.closed_batches() => {
                let (at, letter) = (state.id, Box::new(Letter::ClosedBatches(closed)));
                self.draft.change(Change::Read { at, from: at, letter })
            }
            // It is refused if the name is bound here, as it was the first time.
            Fact::Table(name) if !self.draft.tables().exists(&name) => {
                drop(self.create_table(name))
            }
            Fact::Marked { .. }
            | Fact::Closed(_)
            | Fact::Table(_)
            | Fact::Offered(_)
            | Fact::Answered { .. }
            | Fact::Recovered { .. }
            | Fact::Unaccounted { .. }
            | Fact::Retirements(_) => {}
        }
    }

    /// The place may have forgotten that it marked and sent them, and no other place would know.
    fn doubt_waiting_requests(&mut self) {
        let calls = self.draft.state().outside.calls.iter();
        let unsent =
            calls.filter(|(_, it)| it.call.needs_marks() && it.mark.is_none() && !it.has_left);
        for call in Vec::from_iter(unsent.map(|(id, _)| *id)) {
            let change = OutsideChange::Unmark { call, has_left: true };
            self.draft.change(Change::Outside(Box::new(change)));
        }
    }
}
