//! The place's resources outside the cluster, and the calls on them that have no answer yet.
//!
//! A call is kept apart from its agent, which may be at another place. `leader/outside/` has the protocol.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::Answer;

use super::options::StateOption;
use super::{Event, Item, State};
use crate::agent::outside::{Call, CallLetter, Deadline, OutsideWait};
use crate::agent::post::Address;
use crate::agent::resident::Wakeup;
use crate::common::ledger::Ledger;
use crate::handoff::letter::Letter;
use crate::ids::{Name, PlaceId, ResidentId, SessionId};
use crate::outside::{Attempt, Bindings, CallId, Divergence, History, Lapse};
use crate::record::OutsideChange;
use crate::store::key::Key;
use crate::store::mirror::Mirror;
use crate::store::tables::no_such_table;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outside {
    pub bindings: Bindings,
    /// The session in which each name was last bound or unbound.
    pub sessions: BTreeMap<Name, SessionId>,
    pub calls: Mirror<CallId, Pending>,
    pub next_call: CallId,
    pub bytes: Ledger,
    /// By identity.
    pub databases: BTreeMap<u128, Database>,
}

/// What the place knows its slots in one database to hold.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Database {
    /// That of the latest fence.
    pub epoch: u64,
    /// By slot, and zero if it is missing. It is empty until a fence has found or created the slots.
    pub counts: BTreeMap<u16, u64>,
    /// What the operator has last accepted.
    pub resumed: (SessionId, Divergence),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pending {
    pub call: Arc<Call>,
    /// `None` once the agent has been killed.
    pub reply_to: Option<Address>,
    /// That of the resource that the name was bound to when the call came, if it was.
    pub identity: Option<u128>,
    /// The attempt that may have sent its request, if the call needs marks. From format 16, also one that may have sent the
    /// commit of a timed transaction.
    pub mark: Option<Attempt>,
    /// Whether an earlier such attempt may have had its effect.
    pub has_left: bool,
}

impl Key for CallId {
    fn write(&self, bytes: &mut Vec<u8>) {
        self.0.write(bytes);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Key::read(bytes).map(CallId)
    }
}

impl State {
    pub(crate) fn lapse(&self) -> Option<Lapse> {
        self.history(Lapse::NAME).map(Lapse::from)
    }

    pub(crate) fn history(&self, name: &str) -> Option<&History> {
        self.options
            .iter()
            .find_map(|it| if let StateOption::Histories(all) = it { all.get(name) } else { None })
    }

    fn set_history(&mut self, name: Name, history: History) {
        let mut options = self.options.iter_mut();
        match options
            .find_map(|it| if let StateOption::Histories(all) = it { Some(all) } else { None })
        {
            Some(all) => drop(Arc::make_mut(all).insert(name, history)),
            None => self.options.push(StateOption::Histories(Arc::new([(name, history)].into()))),
        }
    }

    /// Before format 16, any of them may have sent a commit without a mark.
    pub(super) fn mark_timed_transactions(&mut self) {
        let calls = &mut self.outside.calls;
        let timed = calls.iter().filter(|(_, it)| it.call.is_timed_transaction());
        for id in Vec::from_iter(timed.map(|(id, _)| *id)) {
            let unknown = Attempt { tenure: 0, number: 0, call: Some(id) };
            calls.get_mut(&id).into_iter().for_each(|it| it.mark = Some(unknown));
        }
    }

    /// Passes a resident's new call to the place that will make it.
    pub(super) fn pass_call_on(
        &mut self,
        id: ResidentId,
        wait: &mut OutsideWait,
        events: &mut Vec<Event>,
    ) {
        let Some(call) = wait.call.take() else { return };
        let letter = CallLetter { reply_to: Address { place: self.id, resident: id }, call };
        match wait.place == self.id {
            true => self.take_call(self.id, letter, events),
            false => self.outbox.push(wait.place, Item::letter(Letter::Outside(letter)), events),
        }
    }

    pub(super) fn take_call(&mut self, at: PlaceId, letter: CallLetter, events: &mut Vec<Event>) {
        let CallLetter { reply_to, mut call } = letter;
        if let Some(earlier) = call.timing.earlier_response.clone().map(Answer::Bytes) {
            if at != self.id || !self.outside.bindings.retry_on(&call.resource, &earlier) {
                return self.answer(reply_to, &call.launch, Wakeup::Answer(earlier), events);
            }
            Arc::make_mut(&mut call).timing.earlier_response = None;
        }
        if let Some(Deadline::After(seconds)) = call.timing.deadline {
            let due = self.clock.after_seconds(seconds);
            Arc::make_mut(&mut call).timing.deadline = Some(Deadline::At(due));
        }
        if at != self.id {
            let wakeup = Wakeup::Answer(no_such_table(&call.resource));
            return self.answer(reply_to, &call.launch, wakeup, events);
        }
        let outside = &mut self.outside;
        let identity = outside.bindings.0.get(&call.resource).map(|bound| bound.identity);
        outside.bytes.add(call.launch.owner(), call.size_bytes());
        let pending =
            Pending { call, reply_to: Some(reply_to), identity, mark: None, has_left: false };
        outside.calls.insert(outside.next_call, pending);
        outside.next_call.0 += 1;
    }

    pub(super) fn apply_outside(&mut self, change: OutsideChange, events: &mut Vec<Event>) {
        let outside = &mut self.outside;
        match change {
            OutsideChange::Bind { name, session, bound } => {
                outside.sessions.insert(name.clone(), session);
                let bindings = Arc::make_mut(&mut outside.bindings.0);
                match bound {
                    Some(bound) => bindings.insert(name, bound),
                    None => bindings.remove(&name),
                };
                outside.databases.retain(|id, _| bindings.values().any(|it| it.identity == *id));
            }
            OutsideChange::Mark(call, attempt) => {
                outside.calls.get_mut(&call).into_iter().for_each(|it| it.mark = Some(attempt));
            }
            OutsideChange::Unmark { call, has_left } => {
                if let Some(pending) = outside.calls.get_mut(&call) {
                    (pending.mark, pending.has_left) = (None, pending.has_left || has_left);
                }
            }
            OutsideChange::Answer(call, wakeup) => {
                let Some(Pending { call, reply_to, .. }) = outside.calls.remove(&call) else {
                    return;
                };
                outside.bytes.subtract(call.launch.owner(), call.size_bytes());
                if let Some(reply_to) = reply_to {
                    self.answer(reply_to, &call.launch, wakeup, events);
                }
            }
            OutsideChange::Abandon(call, wakeup) => {
                let Some(pending) = outside.calls.get_mut(&call) else { return };
                if let (Some(reply_to), call) = (pending.reply_to.take(), pending.call.clone()) {
                    self.answer(reply_to, &call.launch, wakeup, events);
                }
            }
            OutsideChange::Epoch { identity, epoch } => {
                outside.databases.entry(identity).or_default().epoch = epoch
            }
            OutsideChange::Count { identity, slot, count } => {
                outside
                    .databases
                    .entry(identity)
                    .and_modify(|it| _ = it.counts.insert(slot, count));
            }
            OutsideChange::Resumed { identity, session, divergence } => {
                outside
                    .databases
                    .entry(identity)
                    .and_modify(|it| it.resumed = (session, divergence));
            }
            OutsideChange::History(name, history) => self.set_history(name, history),
            OutsideChange::PutOff(call, until) => {
                if let Some(pending) = outside.calls.get_mut(&call) {
                    Arc::make_mut(&mut pending.call).timing.not_before = Some(until);
                }
            }
        }
    }
}
