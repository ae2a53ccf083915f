//! The leader's end of a snapshot.

use waypoint_map::{NodeId, Position};
use waypoint_place::Moment;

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
    pub fn new(now: Moment, to: NodeId, position: Position, source: PageSource) -> Sender {
        let (began_at, sent_at, heard_at) = (now, now, now);
        let (pass, next, until, total, has_permit) = (0, 0, 1, None, true);
        Sender {
            source,
            position,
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
        self.next == self.source.first() && self.next < self.until && self.total != Some(self.next)
    }

    /// Returns whether the transfer can go on. It cannot if the follower has lost pages that it once had.
    pub fn handle_wanted(&mut self, now: Moment, wanted: WantedPages) -> bool {
        if wanted.source != self.source.id {
            return true;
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
        if self.sent_at + interval <= view.now {
            self.sent_at = view.now;
            if view.is_alive(self.to) {
                self.send(view, term, outputs, None);
            }
        }
        Some(self.sent_at + interval)
    }

    fn send(&mut self, view: &View, term: u64, outputs: &mut OutputQueue, page: Option<Page>) {
        let Sender { position, began_at, pass, next: number, .. } = *self;
        let (source, programs) = (self.source.id, self.source.programs.clone());
        let part = SnapshotPart { source, began_at, position, programs, pass, number, page };
        outputs.send_raft(view.now, self.to, term, RaftMessage::Snapshot(Box::new(part)));
        self.sent_at = view.now;
    }

    pub fn return_permit(&mut self, outputs: &mut OutputQueue) {
        if std::mem::take(&mut self.has_permit) {
            outputs.push(Output::ReturnPermit(Permit::Snapshot));
        }
    }
}
