//! The follower's end of a snapshot.

use waypoint_map::NodeId;
use waypoint_place::{Moment, PageSplitter, Pair, Place};

use super::ABANDON_AFTER;
use crate::flush::{Content, Generation, Opened, Outcome, Part, RETRY_INTERVAL};
use crate::job::Work;
use crate::packet::{RaftMessage, SnapshotPart, WantedPages};
use crate::pages::{Page, PageSource};
use crate::replica::Replica;
use crate::replica::interface::{Event, Output, OutputQueue, Permit};
use crate::replica::view::View;

/// A receiver has room for this many times `Settings::pages_at_once`. A flush takes about half of them.
const ROOM_FACTOR: u64 = 4;

pub struct Receiver {
    from: NodeId,
    term: u64,
    /// The leader's last message, without its page.
    probe: SnapshotPart,
    heard_at: Moment,
    pub generation: Generation,
    /// Names the remnant that the generation began as, if it did. Its digests can be read once a flush has given its base.
    copy: Option<u64>,
    pub digests: Option<PageSource>,
    is_flushing: bool,
    splitter: PageSplitter,
    /// How many pages have come, are in the flush that is under way or before it, and are stored.
    received: u64,
    flushing: u64,
    stored: u64,
    unstored_max: u64,
    has_last_page: bool,
    /// The pairs of each page that is not stored. They are kept in case the disk is full.
    unstored: Vec<Vec<Pair>>,
    retry_at: Moment,
    /// The state, once all of it is stored.
    opened: Option<Box<Opened>>,
    /// Whether it has had a permit, and so may ask for more than the first page.
    is_admitted: bool,
    has_permit: bool,
    /// What the leader was last told. It is `None` if an answer is due.
    told: Option<WantedPages>,
}

/// A snapshot that Raft has accepted.
pub struct Staged(Generation, Box<Opened>);

impl Receiver {
    pub fn is_from(&self, node: NodeId) -> bool {
        self.from == node
    }

    /// Whether the transfer waits for this node, and not for the network or the leader.
    pub fn is_held_up_here(&self) -> bool {
        self.is_full() || self.probe.wants_digests.is_some()
    }

    fn is_full(&self) -> bool {
        self.has_last_page || self.until() <= self.received
    }

    pub fn programs(&self) -> &[waypoint_machine::ProgramHash] {
        &self.probe.programs
    }

    fn until(&self) -> u64 {
        if self.is_admitted { self.stored + self.unstored_max } else { 1 }
    }

    fn take_page(&mut self, number: u64, page: Page) {
        if number == self.received && !self.is_full() && page.is_sound(number) {
            self.unstored.push(self.splitter.split(page.bytes));
            (self.received, self.has_last_page) = (number + 1, page.is_last);
        }
    }

    /// Returns when to call it again.
    fn advance(&mut self, view: &View, outputs: &mut OutputQueue) -> Option<Moment> {
        if self.received > 0 && !self.has_last_page && !self.is_admitted {
            self.has_permit = outputs.take_permit(Permit::Receive);
            self.is_admitted = self.has_permit;
        }
        let silent_at = self.heard_at + view.settings.stall_after;
        if silent_at <= view.now && std::mem::take(&mut self.has_permit) {
            outputs.push(Output::ReturnPermit(Permit::Receive));
        }
        let needs_base = self.copy.is_some() && self.digests.is_none();
        if !self.is_flushing
            && (self.stored < self.received || needs_base)
            && self.retry_at <= view.now
        {
            (self.flushing, self.is_flushing) = (self.received, true);
            let completes = self.has_last_page.then_some(self.probe.position);
            let content = Content::Keys { keys: self.unstored.concat(), completes };
            outputs.push(Output::Flush(Part { generation: self.generation, content }));
        }
        let wanted = WantedPages {
            source: self.probe.source,
            received: self.received,
            until: self.until(),
            gap_in_pass: (self.received < self.probe.number).then_some(self.probe.pass),
            copy: self.copy,
            digests: None,
        };
        let digests = self.advance_digests(view, outputs);
        if self.told.replace(wanted.clone()).as_ref() != Some(&wanted) || digests.is_some() {
            let wanted = Box::new(WantedPages { digests, ..wanted });
            outputs.send_raft(view.now, self.from, self.term, RaftMessage::WantPages(wanted));
        }
        [self.retry_at, silent_at].into_iter().filter(|due| view.now < *due).min()
    }

    /// Reads ahead, and returns the digests that the leader has asked for, once they are ready.
    fn advance_digests(&mut self, view: &View, outputs: &mut OutputQueue) -> Option<(u64, Page)> {
        let source = self.digests.as_mut()?;
        source.release_before(self.probe.wants_digests.unwrap_or(0));
        if let Some(read) = source.poll_read(outputs.group, &view.settings) {
            outputs.push(Output::Job(Work::ReadPages(read)));
        }
        let page = source.page(self.probe.wants_digests?)?.clone();
        Some((self.probe.wants_digests.take()?, page))
    }
}

impl Replica {
    /// The message must have passed all the checks of a Raft message.
    pub(in crate::replica) fn handle_snapshot_part(
        &mut self,
        view: &View,
        (from, term): (NodeId, u64),
        mut part: SnapshotPart,
    ) {
        if !self.raft.follow(from, term) {
            return;
        }
        // The snapshot has been installed, or is needless. Raft tells the leader so.
        if part.position.index <= self.raft.commit() {
            self.raft.handle_snapshot(from, term, part.position);
            return;
        }
        let (page, receiver) = (part.page.take(), self.receiver.as_deref());
        if receiver.is_some_and(|it| (it.term, it.probe.began_at) > (term, part.began_at)) {
            return;
        }
        if receiver.is_none_or(|it| it.probe.source != part.source) {
            self.suspend_snapshot(view);
            let remnant = self.remnant.take();
            self.receiver = Some(Box::new(Receiver {
                from,
                term,
                probe: part.clone(),
                heard_at: view.now,
                copy: remnant.is_some().then(|| u64::from_le_bytes(self.random.bytes())),
                digests: None,
                is_flushing: remnant.as_ref().is_some_and(|it| it.is_flushing),
                generation: remnant
                    .map_or_else(|| self.checkpoints.new_generation(), |it| it.generation),
                splitter: PageSplitter::default(),
                received: 0,
                flushing: 0,
                stored: 0,
                unstored_max: ROOM_FACTOR * view.settings.pages_at_once(),
                has_last_page: false,
                unstored: Vec::new(),
                retry_at: view.now,
                opened: None,
                is_admitted: false,
                has_permit: false,
                told: None,
            }));
        }
        let receiver = self.receiver.as_mut().expect("it has just been made");
        match part.copy == receiver.copy {
            true => page.into_iter().for_each(|page| receiver.take_page(part.number, page)),
            false => (part.number, part.wants_digests) = (0, None),
        }
        (receiver.probe, receiver.heard_at, receiver.told) = (part, view.now, None);
        // To Raft, the whole transfer was one message that took long to arrive.
        if let Some(opened) = receiver.opened.take() {
            if opened.programs.iter().all(|hash| view.has_program(*hash))
                && self.installing.is_none()
                && self.raft.handle_snapshot(from, term, opened.position)
            {
                self.installing = self.end_receiver().map(|generation| Staged(generation, opened));
            }
            self.suspend_snapshot(view);
        }
    }

    /// Takes the outcome of the receiver's flush.
    pub(in crate::replica) fn handle_staged(&mut self, view: &View, outcome: Outcome) {
        let Some(receiver) = &mut self.receiver else { return };
        receiver.is_flushing = false;
        match outcome {
            Outcome::DiskFull => {
                (receiver.flushing, receiver.retry_at) =
                    (receiver.stored, view.now + RETRY_INTERVAL);
            }
            // The flush may be one of the earlier transfer's.
            outcome if let Some(copy) = receiver.copy.filter(|_| receiver.digests.is_none()) => {
                if let Outcome::Staged(base) = outcome {
                    receiver.digests = Some(PageSource::of_digests(copy, base));
                }
            }
            Outcome::Staged(_) => {
                receiver.unstored.drain(..(receiver.flushing - receiver.stored) as usize);
                receiver.stored = receiver.flushing;
            }
            Outcome::Completed(opened @ Some(_)) => {
                (receiver.opened, receiver.unstored) = (opened, Vec::new());
                let (from, term, probe) = (receiver.from, receiver.term, receiver.probe.clone());
                let (probe, history) =
                    (RaftMessage::Snapshot(probe.into()), self.outputs.provenance.history);
                self.handle_raft(view, from, term, probe, None, history);
            }
            Outcome::Completed(None) | Outcome::Checkpointed(..) => self.abandon_snapshot(),
        }
    }

    /// Returns when to call it again.
    pub(in crate::replica) fn advance_receiver(&mut self, view: &View) -> Option<Moment> {
        let Some(receiver) = &mut self.receiver else { return self.advance_remnant(view) };
        // The leader gives up first. It hears of bytes that are still arriving, which this end does not.
        let patience = if view.is_alive(receiver.from) { 4 * ABANDON_AFTER } else { ABANDON_AFTER };
        let ends_at = receiver.heard_at + view.settings.stall_after * patience;
        if receiver.probe.position.index <= self.raft.commit() {
            self.abandon_snapshot();
            return None;
        }
        if receiver.term < self.raft.term() || ends_at <= view.now {
            self.suspend_snapshot(view);
            return self.advance_remnant(view);
        }
        receiver.advance(view, &mut self.outputs).or(Some(ends_at))
    }

    /// Ends the transfer, and keeps what it has stored for the next.
    pub(in crate::replica) fn suspend_snapshot(&mut self, view: &View) {
        match self.receiver.as_deref().filter(|it| it.flushing > 0 || it.copy.is_some()) {
            Some(&Receiver { generation, is_flushing, .. }) => {
                self.end_receiver();
                self.keep_remnant(view, generation, is_flushing);
            }
            None => self.abandon_snapshot(),
        }
    }

    pub(in crate::replica) fn abandon_snapshot(&mut self) {
        if let Some(generation) = self.end_receiver() {
            self.outputs.push(Output::Forget(generation));
        }
    }

    fn end_receiver(&mut self) -> Option<Generation> {
        let receiver = self.receiver.take()?;
        if receiver.has_permit {
            self.outputs.push(Output::ReturnPermit(Permit::Receive));
        }
        Some(receiver.generation)
    }

    /// Carries out the snapshot in Raft's `Ready`.
    pub(in crate::replica) fn install_snapshot(&mut self, index: u64) {
        let staged = self.installing.take().filter(|Staged(_, it)| it.position.index == index);
        let Staged(generation, opened) = staged.expect("Raft sees only snapshots that are stored");
        assert!(self.tenure.is_none(), "only a follower takes a snapshot");
        self.checkpoints.install(&mut self.outputs, generation, &opened);
        self.record_term = opened.position.term;
        self.place = Place::new(opened.state);
        self.outputs.note(Event::SnapshotInstalled);
    }
}
