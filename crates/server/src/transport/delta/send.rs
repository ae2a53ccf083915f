//! Turns the packets of one connection into deltas, and answers the receiver.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use waypoint_node::NodeId;

use super::message::{Builder, Instruction, Message, Reply};
use super::originals::{Holders, Original, OriginalId, Originals};
use super::search::{Repeat, Run, find_runs};
use crate::anchors::Anchors;
use crate::transport::Payload;

/// A smaller frame is always sent whole.
const FRAME_BYTES_MIN: usize = 2 << 10;
/// A receipt is asked for after the use of originals of this weight, and sending stops while this much awaits receipts.
const RECEIPT_WEIGHT: usize = 4 << 20;
const PINNED_WEIGHT_MAX: usize = 48 << 20;
/// An original weighs its size, but at least this. That bounds the requests, which the receiver must be able to write
/// while the sender is not reading.
const WEIGHT_MIN: usize = 24 << 10;

pub struct Sender {
    originals: Arc<Originals>,
    peer: Holders,
    /// The originals that the receiver may yet ask for: one group for each receipt that it owes, and the rest.
    awaiting_receipts: VecDeque<Pinned>,
    newest: Pinned,
    /// What has arrived of the receiver's replies.
    pub replies: Vec<u8>,
}

#[derive(Default)]
struct Pinned {
    originals: Vec<Arc<Original>>,
    weight: usize,
}

impl Sender {
    pub fn new(originals: Arc<Originals>, peer: NodeId) -> Sender {
        let (awaiting_receipts, newest, replies) = Default::default();
        Sender { originals, peer: Holders::only(peer), awaiting_receipts, newest, replies }
    }

    /// Whether further packets must wait for a receipt.
    pub fn is_full(&self) -> bool {
        self.awaiting_receipts.iter().map(|it| it.weight).sum::<usize>() >= PINNED_WEIGHT_MAX
    }

    /// Whether the receiver will ask for nothing more, so that the connection can be closed.
    pub fn is_settled(&self) -> bool {
        self.awaiting_receipts.is_empty() && self.newest.weight == 0
    }

    /// Asks for a receipt for all that has been sent, unless that has been done.
    pub fn settle(&mut self) -> Option<Message> {
        (self.newest.weight > 0).then(|| {
            let mut message = Builder::with_capacity(1);
            self.ask_for_receipt(&mut message);
            message.finish()
        })
    }

    fn ask_for_receipt(&mut self, message: &mut Builder) {
        message.add(Instruction::WantReceipt);
        self.awaiting_receipts.push_back(std::mem::take(&mut self.newest));
    }

    pub fn encode(&mut self, packet: &impl Payload) -> Message {
        let guess = packet.frames().map(|frame| if frame.len() < FRAME_BYTES_MIN { 1 } else { frame.len().min(8 << 10) }).sum();
        let (mut message, anchors) = (Builder::with_capacity(guess), self.originals.anchors());
        for (index, frame) in packet.frames().enumerate() {
            match self.choose_runs(&anchors, frame, || packet.is_image(index)) {
                runs if runs.is_empty() => message.add_with_frame(Instruction::Whole, frame),
                runs => self.add_delta(&mut message, frame, runs),
            }
        }
        if self.newest.weight >= RECEIPT_WEIGHT {
            self.ask_for_receipt(&mut message);
        }
        message.finish()
    }

    fn choose_runs(
        &self,
        anchors: &Anchors,
        frame: &Bytes,
        is_image: impl Fn() -> bool,
    ) -> Vec<Run> {
        if frame.len() < FRAME_BYTES_MIN {
            return Vec::new();
        }
        let mut runs = find_runs(&self.originals, anchors, frame);
        // The whole original may have to be sent.
        runs.retain(|run| 4 * run.size_bytes() >= run.original.bytes.len());
        let is_mostly_new = 3 * runs.iter().map(Run::size_bytes).sum::<usize>() < frame.len();
        match (is_mostly_new && is_image()).then(|| self.originals.create(frame)).flatten() {
            Some(original) => {
                vec![Run { original, repeats: vec![Repeat { place: 0..frame.len(), start: 0 }] }]
            }
            None => runs,
        }
    }

    fn add_delta(&mut self, message: &mut Builder, frame: &[u8], runs: Vec<Run>) {
        let mut done = 0;
        for Run { original, repeats } in runs {
            if original.add_holders(self.peer) {
                message.add_with_frame(Instruction::Keep(original.id), &original.bytes);
            }
            message.add(Instruction::Use(original.id, original.holders()));
            for Repeat { place, start } in repeats {
                message.add(Instruction::New(&frame[done..place.start]));
                message.add(Instruction::Old { start, length: place.len() });
                done = place.end;
            }
            self.newest.weight += original.bytes.len().max(WEIGHT_MIN);
            self.newest.originals.push(original);
        }
        message.add(Instruction::New(&frame[done..]));
        message.add(Instruction::End);
    }

    /// Handles the replies that have arrived whole, and returns the originals that they ask for.
    pub fn answer(&mut self) -> io::Result<Vec<Message>> {
        let (replies, mut answers) = (std::mem::take(&mut self.replies), Vec::new());
        let (mut rest, unexpected) = (&replies[..], || io::Error::other("it spoke out of turn"));
        loop {
            let reply;
            (reply, rest) = match postcard::take_from_bytes(rest) {
                Err(postcard::Error::DeserializeUnexpectedEnd) => break,
                outcome => outcome.map_err(|_| unexpected())?,
            };
            match reply {
                Reply::Receipt => drop(self.awaiting_receipts.pop_front().ok_or_else(unexpected)?),
                Reply::Want(id) => answers.push(self.resend(id).ok_or_else(unexpected)?),
            }
        }
        self.replies = rest.to_vec();
        Ok(answers)
    }

    fn resend(&self, id: OriginalId) -> Option<Message> {
        let mut pinned =
            self.awaiting_receipts.iter().chain([&self.newest]).flat_map(|it| &it.originals);
        let mut message = Builder::with_capacity(2 * size_of::<OriginalId>());
        message.add_with_frame(Instruction::Keep(id), &pinned.find(|it| it.id == id)?.bytes);
        Some(message.finish())
    }
}
