//! Flow control for large answers.
//!
//! Any number of agents may join one agent, or read one row through `resource`, and each gets a copy of the
//! value. So a place makes a copy only while few are on their way to that agent's place, and accepts one
//! only while few wait there for their agents' steps. See [`Draft::can_answer`].
//!
//! The waits form a chain: a read waits for answers to arrive, an answer for steps to use earlier ones, and a
//! step for its posts to reach its home (`schedule/gate.rs`). So posts must never wait for reads (`state/outbox.rs`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use waypoint_machine::TableOperation;

use super::draft::Draft;
use super::stuck_answers::Addressee;
use super::{Leader, QUEUED_BYTES_MAX};
use crate::agent::cancellation::Cancellation;
use crate::agent::post::Address;
use crate::agent::resident::Wakeup;
use crate::common::ledger::SMALL_ANSWER_BYTES_MAX;
use crate::handoff::letter::Letter;
use crate::handoff::message::{Body, Cargo, Message};
use crate::host::Context;
use crate::ids::{PlaceId, Sequence};
use crate::record::{Change, Lifecycle};
use crate::store::tables::is_write;

/// The offers that would make or bring a large answer, and wait for their turn.
#[derive(Clone, Default)]
pub struct PutOff {
    /// No queue is empty.
    queues: BTreeMap<Addressee, VecDeque<Message>>,
    offers: BTreeSet<(PlaceId, PlaceId, Sequence)>,
    bytes: usize,
}

impl PutOff {
    pub fn contains(&self, offer: &Message) -> bool {
        self.offers.contains(&(offer.to, offer.from, offer.sequence))
    }

    pub fn push(&mut self, offer: &Message, place: PlaceId, owner: &str) {
        self.push_for(offer, Addressee { place, owner: owner.into(), home: None });
    }

    /// If too many wait already, the offer is dropped, and is made again.
    fn push_for(&mut self, offer: &Message, to: Addressee) {
        if self.bytes < QUEUED_BYTES_MAX {
            self.bytes += offer.cargo_bytes();
            self.offers.insert((offer.to, offer.from, offer.sequence));
            self.queues.entry(to).or_default().push_back(offer.clone());
        }
    }

    /// Whether the last offer that was put off for this place and owner is the same call.
    fn has_same_call(&self, to: PlaceId, owner: &str, call: (&str, &TableOperation)) -> bool {
        let last = self
            .queues
            .get(&Addressee { place: to, owner: owner.into(), home: None })
            .and_then(VecDeque::back);
        matches!(last.map(|offer| &offer.body), Some(Body::Offer { cargo: Cargo::Letter(letter), .. })
            if matches!(&**letter, Letter::TableCall { table, operation, .. } if (&**table, operation) == call))
    }

    fn ready(&self, draft: &Draft) -> Option<Addressee> {
        let is_ready = |to: &Addressee| may_answer(draft, to, true) && !draft.is_resting(&to.owner);
        let mut queues = self.queues.iter();
        let ready =
            queues.find(|(to, queue)| is_ready(to) || cancelled_read(draft, &queue[0]).is_some());
        ready.map(|(key, _)| key.clone())
    }

    fn pop(&mut self, draft: &Draft) -> Option<Message> {
        let key = self.ready(draft)?;
        let queue = self.queues.get_mut(&key)?;
        let offer = queue.pop_front()?;
        if queue.is_empty() {
            self.queues.remove(&key);
        }
        self.offers.remove(&(offer.to, offer.from, offer.sequence));
        self.bytes -= offer.cargo_bytes();
        Some(offer)
    }
}

fn may_answer(draft: &Draft, to: &Addressee, is_letter: bool) -> bool {
    draft.can_answer(to.place, &to.owner)
        || draft.stuck_answers.let_pass(draft.state(), to, is_letter)
}

/// If the offer is a read whose launch is cancelled: who waits for it, and why it is to stop.
fn cancelled_read(draft: &Draft, offer: &Message) -> Option<(Address, Cancellation)> {
    let Body::Offer { cargo: Cargo::Letter(letter), .. } = &offer.body else { return None };
    let Letter::TableCall { reply_to, launch, operation, .. } = &**letter else { return None };
    Some((*reply_to, draft.kill_of(launch).filter(|_| !is_write(operation))?))
}

/// The change that answers a join which can be answered now.
fn next_join(draft: &Draft) -> Option<Change> {
    // The successor has the same debts.
    if matches!(draft.state().lifecycle, Lifecycle::HandedOver { .. }) {
        return None;
    }
    draft.state().homes.iter().find_map(|(id, home)| {
        home.owing.iter().find_map(|key| {
            let at = |place| Addressee { place, owner: key.owner().into(), home: Some(*id) };
            let to =
                home.launch(key)?.owed_places().find(|to| may_answer(draft, &at(*to), false))?;
            Some(Change::AnswerJoin { home: *id, launch: Box::new(key.clone()), to })
        })
    })
}

impl Leader {
    /// Returns whether the offer must wait, or is a cancelled launch's read, which is not made.
    pub(super) fn put_off_large_answer(&mut self, offer: &Message) -> bool {
        let Body::Offer { cargo: Cargo::Letter(letter), .. } = &offer.body else { return false };
        let state = self.draft.state();
        let (to, bytes) = match &**letter {
            Letter::Wakeup { wakeup, .. } | Letter::Delivery { wakeup, .. } => {
                (state.id, wakeup.size_bytes())
            }
            Letter::TableCall { reply_to, table, operation, .. } => match operation {
                // Finding a row's size may mean reading it, and thousands of agents may want one large row.
                _ if self.put_off.has_same_call(
                    reply_to.place,
                    letter.owner(),
                    (table, operation),
                ) =>
                {
                    (reply_to.place, usize::MAX)
                }
                TableOperation::Get { key } | TableOperation::Add { key, .. } => {
                    (reply_to.place, -self.draft.tables().growth_bytes(table, key, None) as usize)
                }
                TableOperation::Scan { .. } | TableOperation::Page { .. } => {
                    (reply_to.place, usize::MAX)
                }
                _ => return false,
            },
            _ => return false,
        };
        if bytes <= SMALL_ANSWER_BYTES_MAX {
            return false;
        }
        if let Some((reply_to, cancellation)) = cancelled_read(&self.draft, offer) {
            self.answer_call(offer, reply_to, letter.owner(), Wakeup::Cancelled(cancellation));
            return true;
        }
        // Only its home answers an agent that is parked.
        let home = match &**letter {
            Letter::Wakeup { resident, .. } | Letter::Delivery { resident, .. } => {
                Some(state.residents.active.get(resident).map_or(offer.from, |it| it.terms.home))
            }
            _ => None,
        };
        let to = Addressee { place: to, owner: letter.owner().into(), home };
        let must_wait = !may_answer(&self.draft, &to, true);
        if must_wait {
            self.put_off.push_for(offer, to);
        }
        must_wait
    }

    pub(super) fn owes_answers(&self) -> bool {
        let mut homes = self.draft.state().homes.values();
        !self.put_off.queues.is_empty() || homes.any(|home| !home.owing.is_empty())
    }

    pub(super) fn has_answer_to_give(&self) -> bool {
        self.put_off.ready(&self.draft).is_some() || next_join(&self.draft).is_some()
    }

    /// Gives one answer that has had to wait, and returns whether there was any.
    pub(super) fn give_answer(&mut self, context: Context<'_>) -> bool {
        if let Some(offer) = self.put_off.pop(&self.draft) {
            self.decide(context, offer);
        } else if let Some(change) = next_join(&self.draft) {
            self.draft.change(change);
        } else {
            return false;
        }
        true
    }
}
