//! Keeps the steps that call `now()` in the order of their times.
//!
//! The rule is that a step which others can notice ([`Contact`]) takes effect at the times that its agent has really seen:
//!
//! - **Not before them.** It is blocked until the place's clock can pass them, and every new step then starts later (`clock.rs`).
//!   It does not matter what has put it ahead: its fuel, its children, or another host's clock.
//! - **Not after them.** A step on a worker passes the gate some time after it began. If a step with a later time has passed
//!   meanwhile, an event would appear behind a follower's cursor, or a bid after its auction was closed. So the older step runs again.
//!
//! Clients read without the leader's knowledge, so it cannot tell whether anybody has noticed. It keeps a *mark* for each table and each
//! owner instead: the latest time known to an agent that has used the table, or that has acted or witnessed for the owner.
//! A step that acts must be later than the marks of its owner and of the tables that it writes. Owners that share no table never undo each other's steps.
//!
//! Marks are the rows of a table that does not exist, so that lanes and locks can protect them like any others.

use std::collections::BTreeMap;

use crate::ids::{LaunchKey, Name, Timestamp};
use crate::step::{Contact, Effects, Reads, TimedContact};
use crate::store::footprint::Footprint;

/// No table can have these names.
const TABLE_MARKS: &str = "\0tables";
const OWNER_MARKS: &str = "\0owners";

/// A time, and the marks that it concerns.
pub struct Timed {
    pub time: Timestamp,
    pub marks: Footprint,
}

impl Timed {
    /// The marks that must be earlier than the step.
    pub fn needed_by(launch: &LaunchKey, reads: &Reads, effects: &Effects) -> Option<Timed> {
        effects.timed.filter(|it| it.contact == Contact::Acts)?;
        let time = reads.times?.first;
        let mut marks = Footprint::default();
        marks.add_key(OWNER_MARKS, launch.owner());
        for writes in effects.writes.chunk_by(|one, next| one.table == next.table) {
            marks.add_key(TABLE_MARKS, &writes[0].table);
        }
        Some(Timed { time, marks })
    }

    /// The marks that the step raises. Its agent may have read the time in an earlier step.
    pub fn raised_by(launch: &LaunchKey, reads: &Reads, effects: &Effects) -> Option<Timed> {
        let TimedContact { contact, time } = effects.timed?;
        let mut marks = Footprint::default();
        reads.tables.iter().for_each(|table| marks.add_key(TABLE_MARKS, table));
        if contact >= Contact::Witnesses {
            marks.add_key(OWNER_MARKS, launch.owner());
        }
        Some(Timed { time, marks })
    }
}

/// In both methods, `latest` is the latest time that the place has given out. A mark beyond it dates from before the host's clock
/// was put back, and does not count.
#[derive(Default)]
pub struct Marks(BTreeMap<(Name, Name), Timestamp>);

impl Marks {
    pub fn raise(&mut self, Timed { time, marks }: &Timed, latest: Timestamp) {
        for span in marks.spans() {
            let mark = self.0.entry((span.table.into(), span.first.into())).or_default();
            if !(*time..=latest).contains(mark) {
                *mark = latest.min(*time);
            }
        }
    }

    pub fn have_passed(&self, Timed { time, marks }: &Timed, latest: Timestamp) -> bool {
        let mut found =
            marks.spans().filter_map(|it| self.0.get(&(it.table.into(), it.first.into())));
        found.any(|mark| (*time..=latest).contains(mark))
    }
}
