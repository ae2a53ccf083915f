//! Answering inspect queries, which have their own queue.
//!
//! Like any other read, a reply waits until a quorum has shown that this leader has not been deposed. The
//! reply to a *glance* does not. So a place can be inspected even when it has no quorum, which is
//! when an operator most needs to inspect it.

use std::collections::VecDeque;
use std::time::Duration;

use super::Leader;
use super::schedule::Blocked;
use crate::command::search::Matches;
use crate::command::view::{InspectQuery, View};
use crate::command::{Rejection, Reply, Ticket};
use crate::host::long::Work;
use crate::host::{Context, Output};
use crate::ids::PlaceId;
use crate::inspect::{Inspector, PendingView};
use crate::state::State;

/// Beyond this limit a query is rejected as busy, and its sender tries again. So is a second one that needs a
/// worker thread.
const WAITING_MAX: usize = 64;
/// So is a search beyond this many on worker threads.
const SEARCHES_MAX: usize = 32;

#[derive(Clone, Copy)]
pub struct Asker {
    pub ticket: Ticket,
    pub is_glance: bool,
}

#[derive(Default)]
pub struct InspectQueue {
    waiting: VecDeque<(Asker, PlaceId, InspectQuery)>,
    /// Who waits for the query that a worker thread is finishing.
    pending_dump: Option<Asker>,
    searches: usize,
}

impl InspectQueue {
    pub fn has_work(&self) -> bool {
        !self.waiting.is_empty()
    }
}

impl Leader {
    pub(super) fn handle_inspect(&mut self, asker: Asker, at: PlaceId, query: InspectQuery) {
        match self.inspect_queue.waiting.len() < WAITING_MAX && !self.is_halted() {
            true => self.inspect_queue.waiting.push_back((asker, at, query)),
            false => self.reply_to_query(asker, Reply::Rejected(Rejection::Busy)),
        }
    }

    /// Runs one query per call of `advance`, so that the place's own work goes on between queries.
    pub(super) fn run_inspect(&mut self, committed: &State, context: Context<'_>) {
        let Some((asker, at, query)) = self.inspect_queue.waiting.pop_front() else { return };
        let offered_for = |to, sequence| self.transmitter.offered_for(context.now, to, sequence);
        let (programs, now) = (context.programs, self.clock.now());
        let lacks_room = |id| matches!(self.blocked.get(id), Some(Blocked::Room(_)));
        let awaits_home = |id| {
            matches!(self.blocked.get(id), Some(Blocked::Outbox(..) | Blocked::Letters { .. }))
        };
        let inspector = Inspector {
            state: committed,
            programs,
            now,
            offered_for: &offered_for,
            lacks_room: &lacks_room,
            awaits_home: &awaits_home,
            is_short_of_room: self.is_short_of_room(context),
        };
        let launch = match &query {
            InspectQuery::Agents { launch, .. } | InspectQuery::Launch { launch, .. } => {
                Some(launch.clone())
            }
            _ => None,
        };
        let is_isolated = launch.as_ref().is_some_and(|it| context.backstop.is_isolated(it));
        let may_search =
            self.inspect_queue.searches < SEARCHES_MAX && !committed.lifecycle.is_frozen();
        let pending_dump = match inspector.inspect(at, query.clone()) {
            Ok(PendingView::Dump(pending_dump)) => Ok(pending_dump.of_launch(launch.clone())),
            Ok(PendingView::Search(search)) if may_search => {
                self.inspect_queue.searches += 1;
                return self.run_elsewhere(Work::Search { ticket: asker.ticket, search });
            }
            Ok(PendingView::Search(_)) => Err(Rejection::Busy),
            Err(rejection) => Err(rejection),
        };
        let mut reply = match pending_dump {
            // The client will retry, and the successor will answer once it has taken over.
            _ if committed.lifecycle.is_frozen() => Reply::Rejected(Rejection::Busy),
            Ok(pending_dump) if pending_dump.is_quick() && !is_isolated => {
                Reply::View(Box::new(match launch {
                    Some(launch) => {
                        context.backstop.run(&launch, Duration::ZERO, || pending_dump.finish())
                    }
                    None => pending_dump.finish(),
                }))
            }
            Ok(pending_dump) if self.inspect_queue.pending_dump.is_none() => {
                self.inspect_queue.pending_dump = Some(asker);
                return self.run_elsewhere(Work::Dump {
                    ticket: asker.ticket,
                    pending_dump: Box::new(pending_dump),
                });
            }
            Ok(_) => Reply::Rejected(Rejection::Busy),
            Err(rejection) => Reply::Rejected(rejection),
        };
        if let Reply::View(view) = &mut reply {
            self.complete_waits(context, &query, view);
        }
        self.reply_to_query(asker, reply);
    }

    pub(super) fn finish_inspect(&mut self, ticket: Ticket, view: Box<View>) {
        let is_glance = self.inspect_queue.pending_dump.take().is_some_and(|it| it.is_glance);
        self.reply_to_query(Asker { ticket, is_glance }, Reply::View(view));
    }

    pub(super) fn finish_search(&mut self, ticket: Ticket, matches: Box<Matches>) {
        self.inspect_queue.searches -= 1;
        self.reply(ticket, Ok(Reply::View(Box::new(View::Matches(matches)))), usize::MAX);
    }

    fn reply_to_query(&mut self, Asker { ticket, is_glance }: Asker, reply: Reply) {
        match is_glance {
            true => self.outputs.push_back(Output::Reply { ticket, reply }),
            false => self.reply(ticket, Ok(reply), usize::MAX),
        }
    }
}
