//! Read locks, which let a step on a worker commit although others keep writing what it reads.
//!
//! A series that comes from a lane (`schedule/lanes.rs`) locks the lane's rows, and whatever its steps read when they
//! last met a conflict. A step, a command or a letter that would write to a locked row waits. Reads never wait.
//!
//! A series that holds a lock gives way only to the locks of older steps, so the oldest always commits. No lock is
//! taken on a row that a writer waits for, and the series in its way end early, so writers get their turn too.
//!
//! Clients go first: their writes wait only in a lane that has had a conflict, as it does once one of them has overtaken a step.
//!
//! A lock *lapses* after a few seconds: from then on it holds back only its own tenant's writes, so that no owner
//! can make another wait for long. A step that has twice been overtaken in that way gets a lock that does not lapse,
//! or it might never commit.
//!
//! Locks only ensure progress. The gate checks every step, whether it has held a lock or not.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use waypoint_machine::TableOperation;

use super::Input;
use super::fair::Tenant;
use super::row_index::RowIndex;
use crate::command::Command;
use crate::handoff::letter::Letter;
use crate::handoff::message::{Body, Cargo, Message};
use crate::ids::{LaunchKey, Moment, ResidentId};
use crate::step::SeriesId;
use crate::store::footprint::Footprint;
use crate::store::tables::{Write, written_key};

/// Beyond this, an input that should wait goes ahead, and the step that it disturbs runs again.
const WAITING_INPUT_BYTES_MAX: usize = 64 << 20;
pub const LAPSE_TIME: Duration = Duration::from_secs(3);

pub struct Lock {
    pub series: SeriesId,
    pub claimant: Claimant,
    /// The rows of the series' lane, which are among `rows`.
    pub contested: Footprint,
    pub rows: Footprint,
    pub lapses_at: Option<Moment>,
    pub has_lapsed: bool,
    /// The series' flags of these names.
    pub is_awaited: Arc<AtomicBool>,
    pub gives_way: Option<Arc<AtomicBool>>,
}

/// Who holds a lock, or asks for one.
#[derive(Clone, Copy)]
pub struct Claimant {
    pub tenant: Tenant,
    /// The number of the series' first step. Older steps have lower ones.
    pub rank: u64,
    /// Whether it is expected to write the rows, and not only to read them.
    pub is_exclusive: bool,
    /// Whether a conflict over the rows is only expected, and none has happened yet.
    pub is_foreseen: bool,
}

impl Lock {
    /// A client has no tenant.
    fn binds(&self, writer: Option<Tenant>) -> bool {
        let yields = self.has_lapsed || (self.claimant.is_foreseen && writer.is_none());
        !yields || writer == Some(self.claimant.tenant)
    }
}

/// A write that is made in the place's turn, and waits for locks.
struct Waiter {
    tenant: Option<Tenant>,
    rows: Footprint,
    writer: Writer,
}

enum Writer {
    Step(ResidentId),
    Input(Input),
}

#[derive(Default)]
struct Held {
    /// Those that were taken first, and so lapse first, have the lowest series.
    all: BTreeMap<SeriesId, Box<Lock>>,
    by_rows: RowIndex<SeriesId>,
}

impl Held {
    fn on(&self, rows: &Footprint) -> impl Iterator<Item = &Lock> + use<'_> {
        let found = self.by_rows.find(rows, |series| &self.all[&series].rows);
        found.into_iter().map(|series| &*self.all[&series])
    }

    fn in_the_way(
        &self,
        writer: Option<Tenant>,
        rows: &Footprint,
    ) -> impl Iterator<Item = &Lock> + use<'_> {
        self.on(rows).filter(move |lock| lock.binds(writer))
    }
}

#[derive(Default)]
pub struct Locks {
    held: Held,
    waiters: Vec<Waiter>,
    waiting_input_bytes: usize,
    /// What has waited, and is to be tried again before another lock is taken.
    released_steps: VecDeque<ResidentId>,
    released_inputs: VecDeque<Input>,
}

impl Locks {
    /// How many steps are ready to run again.
    pub fn len(&self) -> usize {
        self.released_steps.len()
    }

    pub fn has_released(&self) -> bool {
        !self.released_steps.is_empty() || !self.released_inputs.is_empty()
    }

    /// A series that is running, and would make it useless to start another for these rows.
    pub fn excluding(&self, claimant: Claimant, rows: &Footprint) -> Option<SeriesId> {
        let found = self.held.on(rows).find(|lock @ Lock { claimant: holder, .. }| {
            (holder.is_exclusive || claimant.is_exclusive)
                && (holder.tenant == claimant.tenant || holder.rank < claimant.rank)
                && lock.binds(Some(claimant.tenant))
        });
        found.map(|lock| lock.series)
    }

    pub fn is_awaited(&self, rows: &Footprint) -> bool {
        self.waiters.iter().any(|waiter| waiter.rows.overlaps(rows))
    }

    pub fn take(&mut self, lock: Lock) {
        self.held.by_rows.insert(lock.series, &lock.rows);
        self.held.all.insert(lock.series, Box::new(lock));
    }

    pub fn of(&self, series: Option<SeriesId>) -> Option<&Lock> {
        self.held.all.get(&series?).map(Box::as_ref)
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.held.all.values().find_map(|lock| lock.lapses_at)
    }

    /// Returns whether any lock has lapsed.
    pub fn advance(&mut self, now: Moment) -> bool {
        let is_due = self.next_deadline().is_some_and(|due| due <= now);
        if is_due {
            for lock in self.held.all.values_mut() {
                lock.has_lapsed |= lock.lapses_at.take_if(|due| *due <= now).is_some();
            }
            self.release_waiters();
        }
        is_due
    }

    /// Returns whether the series held a lock.
    pub fn release(&mut self, series: SeriesId) -> bool {
        let Some(lock) = self.held.all.remove(&series) else { return false };
        self.held.by_rows.remove(series, &lock.rows);
        self.release_waiters();
        true
    }

    fn release_waiters(&mut self) {
        let is_free = |it: &mut Waiter| self.held.in_the_way(it.tenant, &it.rows).next().is_none();
        for waiter in self.waiters.extract_if(.., is_free) {
            match waiter.writer {
                Writer::Step(id) => self.released_steps.push_back(id),
                Writer::Input(input) => {
                    self.waiting_input_bytes -= input.size_bytes();
                    self.released_inputs.push_back(input);
                }
            }
        }
    }

    /// The first of these writes for which a step of this launch must wait.
    pub fn first_forbidden<'a>(
        &self,
        series: Option<SeriesId>,
        launch: &LaunchKey,
        writes: &'a [Write],
    ) -> Option<&'a Write> {
        let own = self.of(series);
        if self.held.all.len() == usize::from(own.is_some()) {
            return None;
        }
        let rank = own.map_or(u64::MAX, |own| own.claimant.rank);
        let locks = self.held.in_the_way(Some(Tenant::of(launch)), &Footprint::around(writes));
        let mut older = locks.filter(|lock| lock.claimant.rank < rank);
        older.find_map(|lock| writes.iter().find(|it| lock.rows.has(&it.table, &it.key)))
    }

    /// Makes an inline step wait until it may write these rows.
    pub fn hold_back(&mut self, id: ResidentId, tenant: Tenant, rows: Footprint) {
        self.add_waiter(Waiter { tenant: Some(tenant), rows, writer: Writer::Step(id) });
    }

    fn add_waiter(&mut self, waiter: Waiter) {
        let locks = self.held.in_the_way(waiter.tenant, &waiter.rows);
        let flags = locks.flat_map(|lock| lock.gives_way.iter().chain([&lock.is_awaited]));
        let count = flags.inspect(|flag| flag.store(true, Relaxed)).count();
        assert!(count > 0, "a writer waits for no lock");
        self.waiters.push(waiter);
    }

    /// Gives the input back, unless it must wait.
    pub fn admit(&mut self, input: Input) -> Option<Input> {
        if self.held.all.is_empty() || self.waiting_input_bytes > WAITING_INPUT_BYTES_MAX {
            return Some(input);
        }
        let ((launch, table, operations), mut rows) =
            (table_operations(&input), Footprint::default());
        operations.iter().filter_map(written_key).for_each(|key| rows.add_key(table, key));
        let tenant = launch.map(Tenant::of);
        if rows.is_empty() || self.held.in_the_way(tenant, &rows).next().is_none() {
            return Some(input);
        }
        self.waiting_input_bytes += input.size_bytes();
        self.add_waiter(Waiter { tenant, rows, writer: Writer::Input(input) });
        None
    }

    pub fn pop_released_step(&mut self) -> Option<ResidentId> {
        self.released_steps.pop_front()
    }

    pub fn pop_released_input(&mut self) -> Option<Input> {
        self.released_inputs.pop_front()
    }

    /// For a place that has halted.
    pub fn drain_inputs(&mut self) -> impl Iterator<Item = Input> {
        self.held = Held::default();
        self.release_waiters();
        self.released_inputs.drain(..)
    }
}

/// The launch that an input is from, the table that it uses, and what it does there.
fn table_operations(input: &Input) -> (Option<&LaunchKey>, &str, &[TableOperation]) {
    match input {
        Input::Command { command: Command::Table { name, operations, .. }, .. } => {
            (None, name, operations)
        }
        Input::Offer(Message {
            body: Body::Offer { cargo: Cargo::Letter(letter), .. }, ..
        }) => match &**letter {
            Letter::TableCall { launch, table, operation, .. } => {
                (Some(launch), table, std::slice::from_ref(operation))
            }
            _ => (None, "", &[]),
        },
        _ => (None, "", &[]),
    }
}
