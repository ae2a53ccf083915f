//! The *audit* of a place that the operator has let go on from a copy that may be old.
//!
//! Such a place may have forgotten offers. If it gave their numbers to new ones, it would take the old verdicts for
//! theirs, and delete agents that nobody has accepted. So the map puts it under audit before it can have a leader. It then
//! only serves its tables, until the coordinator has told it the highest numbers that the other places have decided.
//!
//! If it has forgotten any, and had no work in hand, it skips them. Work in hand might be done twice, so it then halts.

use super::Leader;
use crate::command::{AuditCommand, Command, Decided, Reply};
use crate::ids::{Era, Sequence};
use crate::record::{Change, OutsideChange};
use crate::state::State;

impl Leader {
    pub(super) fn refuses_during_audit(&self, command: &Command) -> bool {
        self.is_audited
            && !self.is_loading()
            && !matches!(
                command,
                Command::OpenSession | Command::Table { .. } | Command::Read { .. }
            )
    }

    /// A place answers even if it has halted or is frozen, because others wait for that.
    pub(super) fn perform_audit(&mut self, command: AuditCommand) -> Reply {
        let state = self.draft.state();
        match command {
            AuditCommand::Recall(sources) => {
                let decided = state.homes.iter().flat_map(|(&to, home)| {
                    sources.iter().filter_map(move |&from| {
                        Some(Decided { from, to, sequence: home.inbound.latest(from)?.0 })
                    })
                });
                Reply::Decided(decided.collect())
            }
            AuditCommand::Reconcile(mut forgotten) => {
                forgotten.retain(|it| !state.outbox.has_issued(it.to, it.sequence));
                if forgotten.iter().all(|it| can_skip(state, it)) {
                    for Decided { to, sequence, .. } in forgotten {
                        self.draft.change(Change::Skip { to, next: Sequence(sequence.0 + 1) });
                    }
                    self.doubt_waiting_requests();
                } else if !self.is_halted() {
                    self.draft.change(Change::Halt);
                }
                Reply::Done
            }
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

fn can_skip(state: &State, forgotten: &Decided) -> bool {
    // A place that has also forgotten a loss would begin the channel again when it heard of that.
    Era::of(forgotten.sequence) == Era::of(state.outbox.floor(forgotten.to))
        && state.residents.is_empty()
        && state.queue.oldest().is_none()
        && state.outbox.len() == 0
        && state.outside.calls.is_empty()
        && !state.witness.is_awaited()
        && !state.stored_homes().any(|home| home.has_running_launches())
}
