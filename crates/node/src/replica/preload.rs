//! *Preloading*, which keeps a large agent from holding up its place's other commits over a wide area.
//!
//! Entries commit in order, so all that follow a large one would wait while it crosses the link. Instead the leader
//! holds the agent's offer back, and first sends its image to the partner, in the bulk lane. Only after the receipt does the
//! place see the offer. The entry that results is sent *abridged*: as its differences from that image. The follower
//! makes it whole again before Raft sees it.
//!
//! A step that has made its agent much larger is held back in the same way, as if its worker had taken longer.
//!
//! To the handoff this is a delay, and to Raft at worst a lost append. An image serves for one append, so an entry
//! that has to be sent again is sent whole.

use std::collections::VecDeque;

use bytes::Bytes;
use waypoint_machine::ProgramHash;
use waypoint_map::NodeId;
use waypoint_place::{Body, Cargo, Delta, Message, Moment, Stepped};

use super::Replica;
use super::view::View;
use crate::disk::Entry;
use crate::packet::{Abridgement, Lane, Preload, RaftMessage};

/// A leader that holds this much passes further offers straight to its place.
const IMAGE_BYTES_MAX: usize = 32 << 20;
const FOLLOWER_PATIENCE_FACTOR: u32 = 4;

#[derive(Default)]
pub struct Preloads {
    /// Those that a leader has sent, or that a follower has received, oldest first.
    images: VecDeque<Preloaded>,
    /// None is sent for a while after one was lost. Its offer may come by again, once its code has been fetched.
    rests_until: Moment,
}

struct Preloaded {
    id: u64,
    peer: NodeId,
    image: Bytes,
    /// When it was last known to be on its way, or arrived.
    at: Moment,
    /// It is there until the receipt comes.
    held: Option<Postponed>,
}

/// What would put the image in an entry.
pub enum Postponed {
    /// With its sender.
    Offer(NodeId, Message),
    Step(Box<Stepped>),
}

impl Preloads {
    fn size_bytes(&self) -> usize {
        self.images.iter().map(|it| it.image.len()).sum()
    }

    /// The code of the offers that are held back. The node must keep it, however long their images take.
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        let offers = self.images.iter().filter_map(|it| match &it.held {
            Some(Postponed::Offer(_, offer)) => Some(offer),
            _ => None,
        });
        offers.flat_map(Message::programs)
    }

    /// Shortens an append if the follower has images that help.
    pub fn abridge(&mut self, view: &View, to: NodeId, message: RaftMessage) -> RaftMessage {
        let is_large = |entry: &Entry| entry.data.len() >= view.settings.bulk_bytes_min;
        match message {
            RaftMessage::Append { after, entries, commit, held_by_all }
                if !self.images.is_empty() && entries.iter().any(is_large) =>
            {
                let abridge = |entry: Entry| match is_large(&entry)
                    .then(|| self.abridge_data(to, &entry.data))
                    .flatten()
                {
                    None => (entry, None),
                    abridged => (Entry { data: Bytes::new(), ..entry }, abridged),
                };
                let entries = entries.into_iter().map(abridge).collect();
                RaftMessage::Preload(Preload::Append { after, entries, commit, held_by_all }.into())
            }
            other => other,
        }
    }

    fn abridge_data(&mut self, to: NodeId, data: &Bytes) -> Option<Abridgement> {
        let arrived =
            self.images.iter().enumerate().filter(|(_, it)| it.peer == to && it.held.is_none());
        let mut deltas = arrived.map(|(index, it)| (index, Delta::between(&it.image, data)));
        let (index, delta) = deltas.find(|(_, delta)| delta.size_bytes() < data.len() / 2)?;
        Some(Abridgement {
            image: self.images.remove(index)?.id,
            delta,
            checksum: crc32fast::hash(data),
        })
    }

    fn make_whole(&mut self, (entry, abridgement): (Entry, Option<Abridgement>)) -> Option<Entry> {
        let Some(Abridgement { image, delta, checksum }) = abridgement else { return Some(entry) };
        let image = self.images.remove(self.images.iter().position(|it| it.id == image)?)?.image;
        let data = delta.try_apply(&image).filter(|data| crc32fast::hash(data) == checksum)?;
        Some(Entry { data, ..entry })
    }
}

impl Replica {
    /// Returns the message unless its image must first reach the partner.
    pub(super) fn unless_preloading(
        &mut self,
        view: &View,
        from: NodeId,
        message: Message,
    ) -> Option<Message> {
        let key = |it: &Message| (it.from, it.to, it.sequence);
        let mut held = self.preloads.images.iter().flat_map(|it| &it.held);
        // The place would answer a probe by asking for the image again.
        if message.cargo_bytes() > 0
            && held
                .any(|it| matches!(it, Postponed::Offer(.., offer) if key(offer) == key(&message)))
        {
            return None;
        }
        if let Body::Offer { cargo: Cargo::Agent(traveller), .. } = &message.body
            && traveller.form.bytes().len() >= view.settings.bulk_bytes_min
            && message.programs().all(|hash| view.has_program(hash))
            && let Some(peer) = self.follower_to_preload(view)
        {
            let image = traveller.form.bytes().clone();
            self.preload(view, peer, image, Postponed::Offer(from, message));
            return None;
        }
        Some(message)
    }

    pub(super) fn handle_stepped(&mut self, view: &View, stepped: Box<Stepped>) {
        let image = stepped.image_grown_by(view.settings.bulk_bytes_min).cloned();
        match image.and_then(|image| Some((image, self.follower_to_preload(view)?))) {
            Some((image, peer)) => self.preload(view, peer, image, Postponed::Step(stepped)),
            None => self.release(view, Postponed::Step(stepped)),
        }
    }

    fn preload(&mut self, view: &View, peer: NodeId, image: Bytes, held: Postponed) {
        let id = u64::from_le_bytes(self.random.bytes());
        let preload = RaftMessage::Preload(Preload::Image(id, image.clone()).into());
        self.outputs.send_raft(view.now, peer, self.raft.term(), preload);
        self.preloads.images.push_back(Preloaded {
            id,
            peer,
            image,
            at: view.now,
            held: Some(held),
        });
    }

    fn release(&mut self, view: &View, held: Postponed) {
        match held {
            Postponed::Offer(sender, _) if self.leading_term().is_none() => {
                self.tell_leader(view, sender, true)
            }
            Postponed::Offer(_, offer) => self.give_to_place(view, offer),
            Postponed::Step(stepped) => {
                self.place.handle_stepped(view.context_at(&self.outputs), *stepped);
                self.request_turn();
            }
        }
    }

    fn follower_to_preload(&self, view: &View) -> Option<NodeId> {
        let has_room = self.raft.is_leader() && self.preloads.size_bytes() < IMAGE_BYTES_MAX;
        let is_ready = has_room && self.preloads.rests_until <= view.now;
if waypoint_place::xv!("X_PRELOAD", 0) == 1 && self.x_is_hub() { return self.follower_that_commits(view).filter(|_| is_ready); } // X
        self.follower_that_commits(view).filter(|it| is_ready && view.node(*it).is_far)
    }

    fn follower_that_commits(&self, view: &View) -> Option<NodeId> {
        let nodes = self.followers.iter().map(|it| it.node).filter(|node| view.is_alive(*node));
        nodes.max_by_key(|it| (self.lazy_follower.is_partner(*it), self.raft.progress(*it).matched))
    }

    /// Returns an append for Raft, if this is one and can be made whole.
    pub(super) fn handle_preload(
        &mut self,
        view: &View,
        from: NodeId,
        message: Preload,
    ) -> Option<RaftMessage> {
        match message {
            Preload::Image(id, image) => {
                while self.preloads.size_bytes() >= IMAGE_BYTES_MAX {
                    self.preloads.images.pop_front();
                }
                self.preloads.images.push_back(Preloaded {
                    id,
                    peer: from,
                    image,
                    at: view.now,
                    held: None,
                });
                let receipt = RaftMessage::Preload(Preload::Receipt(id).into());
                self.outputs.send_raft(view.now, from, self.raft.term(), receipt);
                None
            }
            Preload::Receipt(id) => {
                let preloaded = self.preloads.images.iter_mut().find(|it| it.id == id)?;
                preloaded.at = view.now;
                let (held, image) = (preloaded.held.take()?, preloaded.image.clone());
                // The followers may have swapped their roles meanwhile.
                match self
                    .follower_to_preload(view)
                    .filter(|it| *it != from && self.lazy_follower.is_lazy(from))
                {
                    Some(partner) => self.preload(view, partner, image, held),
                    None => self.release(view, held),
                }
                None
            }
            Preload::Append { after, entries, commit, held_by_all } => {
                let entries = entries.into_iter().map(|entry| self.preloads.make_whole(entry));
                Some(RaftMessage::Append {
                    after,
                    entries: entries.collect::<Option<_>>()?,
                    commit,
                    held_by_all,
                })
            }
        }
    }

    /// Gives up the images that were lost or never used, and returns when to call it again.
    pub(super) fn advance_preloads(&mut self, view: &View) -> Option<Moment> {
        // A follower must still have the image when the last append that may use it arrives.
        let patience = view.settings.stall_after
            * if self.raft.is_leader() { 1 } else { FOLLOWER_PATIENCE_FACTOR };
        let expiry = |it: &Preloaded| {
            let receiving_at = view.node(it.peer).receiving_at[Lane::Bulk as usize];
            let since = it.at.max(receiving_at.filter(|_| it.held.is_some()).unwrap_or_default());
            if view.is_alive(it.peer) { since + patience } else { view.now }
        };
        while let Some(index) = self.preloads.images.iter().position(|it| expiry(it) <= view.now) {
            if let Some(held) = self.preloads.images.remove(index)?.held {
                self.preloads.rests_until = view.now + patience;
                self.release(view, held);
            }
        }
        self.preloads.images.iter().map(expiry).min()
    }
}
