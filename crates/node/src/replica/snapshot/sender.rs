//! The leader's end of a snapshot.

use waypoint_map::{NodeId, Position};
use waypoint_place::{Moment, VersionedState};

use super::ABANDON_AFTER;
use crate::job::Work;
use crate::packet::{Lane, RaftMessage, SnapshotPart, WantedPages};
use crate::pages::{Page, PageSource};
use crate::replica::interface::{Output, OutputQueue, Permit};
use crate::replica::view::View;

/// Large offers share the lane, and over a wide area they wait long behind these.
const FAR_PAGES_IN_FLIGHT_MAX: u64 = 4;

pub struct Sender {
    /// It releases each page once the follower has it.
    pub source: PageSource,
    pub position: Position,
    id: u64,
    /// The state, until it is known whether the follower has a copy.
    pinned: Option<Box<VersionedState>>,
    copy: Option<u64>,
    /// How many pages of the copy's digests have come, whether more will, and whether the next has been asked for.
    digests_taken: u64,
    are_digests_due: bool,
    has_asked: bool,
    to: NodeId,
    /// When the transfer began. Of two transfers in one term, the follower prefers the later.
    began_at: Moment,
    pass: u32,
    /// The number of the next page to send, of the first that the follower has no room for, and of all pages.
    next: u64,
    until: u64,
    total: Option<u64>,
    sent_at: Moment,
    heard_at: Moment,
    has_permit: bool,
}

impl Sender {
    /// The caller must have taken a [`Permit::Snapshot`].
    pub fn new(
        now: Moment,
        to: NodeId,
        position: Position,
        id: u64,
        state: &VersionedState,
    ) -> Sender {
        let (began_at, sent_at, heard_at) = (now, now, now);
        let (pass, next, until, total, has_permit) = (0, 0, 1, None, true);
        Sender {
            source: PageSource::new(id, state.clone(), false),
            position,
            id,
            pinned: Some(Box::new(state.clone())),
            copy: None,
            digests_taken: 0,
            are_digests_due: false,
            has_asked: false,
            to,
            began_at,
            pass,
            next,
            until,
            total,
            sent_at,
            heard_at,
            has_permit,
        }
    }

    /// Whether the follower waits for this node, and not for the network or its own disk.
    pub fn is_held_up_here(&self) -> bool {
        self.next == self.source.first()
            && self.next < self.until
            && self.total != Some(self.next)
            && self.wanted_digests().is_none()
    }

    /// It rises for as long as the transfer goes on.
    pub fn progress(&self) -> u64 {
        self.source.first() + self.digests_taken
    }

    fn wanted_digests(&self) -> Option<u64> {
        (self.are_digests_due && self.source.digests.is_none()).then_some(self.digests_taken)
    }

    /// Returns whether the transfer can go on. It cannot if the follower has lost pages that it once had.
    pub fn handle_wanted(&mut self, now: Moment, wanted: WantedPages) -> bool {
        if wanted.source != self.id {
            return true;
        }
        if let Some((state, copy)) = self.pinned.take().zip(wanted.copy) {
            self.source = PageSource::new(copy, *state, true);
            (self.copy, self.are_digests_due, self.next, self.total) = (Some(copy), true, 0, None);
        }
        if wanted.copy != self.copy {
            return false;
        }
        if let Some((number, page)) = &wanted.digests
            && self.wanted_digests() == Some(*number)
            && page.is_sound(*number)
            && let Ok(digests) = postcard::from_bytes(&page.bytes)
        {
            (self.source.digests, self.digests_taken) = (Some(digests), number + 1);
            (self.are_digests_due, self.has_asked) = (!page.is_last, false);
        }
        (self.heard_at, self.until) = (now, self.until.max(wanted.until));
        self.source.release_before(wanted.received);
        self.next = self.next.max(self.source.first());
        if wanted.gap_in_pass != Some(self.pass) {
            return true;
        }
        (self.pass, self.next) = (self.pass.wrapping_add(1), self.source.first());
        wanted.received == self.next
    }

    /// Reads and sends what is due. Returns when to call it again, or `None` if the follower is to be given up.
    pub fn advance(&mut self, view: &View, term: u64, outputs: &mut OutputQueue) -> Option<Moment> {
        let receiving_at = view.node(self.to).receiving_at[Lane::Bulk as usize];
        let silence = view.now.since(self.heard_at.max(receiving_at.unwrap_or_default()));
        if silence >= view.settings.stall_after * ABANDON_AFTER {
            return None;
        }
        if !view.is_alive(self.to) || silence >= view.settings.stall_after {
            self.return_permit(outputs);
        } else {
            let in_flight_max = match view.node(self.to).is_far {
                true => FAR_PAGES_IN_FLIGHT_MAX,
                false => view.settings.pages_at_once(),
            };
            while self.next < self.until.min(self.source.first() + in_flight_max)
                && let Some(page) = self.source.page(self.next).cloned()
            {
                self.total = self.total.or(page.is_last.then_some(self.next + 1));
                self.send(view, term, outputs, Some(page));
                self.next += 1;
            }
            // Nothing is read ahead until the follower has asked for more than the first page.
            if (self.next == 0 || self.until > 1)
                && let Some(read) = self.source.poll_read(outputs.group, &view.settings)
            {
                outputs.push(Output::Job(Work::ReadPages(read)));
            }
        }
        let interval = view.settings.ask_again_after;
        let must_ask =
            self.wanted_digests().is_some() && !std::mem::replace(&mut self.has_asked, true);
        if self.sent_at + interval <= view.now || must_ask {
            self.sent_at = view.now;
            if view.is_alive(self.to) {
                self.send(view, term, outputs, None);
            }
        }
        Some(self.sent_at + interval)
    }

    fn send(&mut self, view: &View, term: u64, outputs: &mut OutputQueue, page: Option<Page>) {
        let Sender { id: source, position, began_at, pass, next: number, copy, .. } = *self;
        let (programs, wants_digests) =
            (self.source.programs.clone(), self.wanted_digests().filter(|_| page.is_none()));
        let part = SnapshotPart {
            source,
            began_at,
            position,
            programs,
            pass,
            number,
            page,
            copy,
            wants_digests,
        };
        outputs.send_raft(view.now, self.to, term, RaftMessage::Snapshot(Box::new(part)));
        self.sent_at = view.now;
    }

    pub fn return_permit(&mut self, outputs: &mut OutputQueue) {
        if std::mem::take(&mut self.has_permit) {
            outputs.push(Output::ReturnPermit(Permit::Snapshot));
        }
    }
}
