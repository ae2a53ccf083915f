//! Which messages from outside have arrived. `leader/send.rs` has the protocol.
//!
//! [`Home::senders`] has two kinds of entry. One gives a sender's last number. From `VERSION_14` on, a sender of
//! several messages also has an entry for each *run* of consecutive numbers, which gives the run's last number. The
//! upper half of such a key names the sender, and the lower half is the run's first number, inverted.

use super::Home;
use crate::agent::sent::OwnerMessage;
use crate::common::sizes;
use crate::common::version::VERSION_14;

impl Home {
    pub(crate) fn last_number_of(&self, message: &OwnerMessage) -> Option<u64> {
        let list = self.batch(&message.launch.batch)?.outcomes.number;
        self.senders.get(&(list, message.channel())).copied()
    }

    pub(crate) fn has_had(&self, message: &OwnerMessage) -> bool {
        self.last_number_of(message) == Some(message.number)
            || self.run_with(message, message.number).is_some()
    }

    /// For a launch of another home. Receipts may come in any order.
    pub(crate) fn note_receipt(&mut self, message: &OwnerMessage, version: u8) {
        self.batch_mut(&message.launch.batch);
        if self.last_number_of(message) < Some(message.number) {
            self.note_arrival(message, version);
        } else if !self.has_had(message) {
            self.set_sender(message, run_key(message, message.number), message.number);
        }
    }

    /// The key of the run of this message's sender that has the number.
    fn run_with(&self, message: &OwnerMessage, number: u64) -> Option<u128> {
        let list = self.batch(&message.launch.batch)?.outcomes.number;
        let from = run_key(message, number);
        let (key, last) = self.senders.group(list, from).next()?;
        (key >> 64 == from >> 64 && number <= *last).then_some(key)
    }

    pub(crate) fn note_arrival(&mut self, message: &OwnerMessage, version: u8) {
        if let Some(last) = self.last_number_of(message).filter(|_| version >= VERSION_14) {
            let run = self.run_with(message, last).unwrap_or_else(|| run_key(message, last));
            if last.checked_add(1) == Some(message.number) {
                self.set_sender(message, run, message.number);
            } else {
                self.set_sender(message, run, last);
                self.set_sender(message, run_key(message, message.number), message.number);
            }
        }
        self.set_sender(message, message.channel(), message.number);
    }

    fn set_sender(&mut self, message: &OwnerMessage, key: u128, number: u64) {
        let Some(batch) = self.batches.get_mut(&message.launch.batch) else { return };
        let key = (batch.outcomes.number, key);
        if self.senders.update(&key, |last| *last = number).is_none() {
            self.senders.insert_new(key, number);
            batch.senders += 1;
            self.recount(&message.launch.batch, 0, sizes::SENDER, 0);
        }
    }
}

/// Inverting the upper half too keeps the runs apart from the sender's own entry.
fn run_key(message: &OwnerMessage, first: u64) -> u128 {
    !(message.channel() >> 64 << 64 | u128::from(first))
}
