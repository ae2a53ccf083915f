//! Read locks, which let a long step commit although others keep writing what it reads.
//!
//! A long step first runs with no lock. If what it read has changed when it ends, it runs again with a
//! lock on those rows. If it then reads other rows and they change too, it locks their whole tables. A
//! step, a command or a letter that would write to a locked row waits, and all other work goes on.
//!
//! A step that holds a lock gives way only to older locks, so the oldest always commits. When a lock is
//! released, whatever waited has its turn before another lock is taken. No lock is taken on a row
//! that a short write waits for, or two tenants could hold it in turn for ever. A tenant holds one lock at a
//! time, since its steps are likely to conflict with each other.
//!
//! A lock *lapses* after a few seconds: from then on it holds back only its own tenant's writes, so that no owner
//! can make another wait for long. A step that is overtaken in that way, and writes no row, commits
//! as if it had run all at once when it began. One that does write, and has been overtaken twice, gets a *firm*
//! lock, which does not lapse, or it might never commit.
//!
//! Locks only ensure progress. Every long step that writes is still checked before it commits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use waypoint_machine::TableOperation;

use super::Input;
use super::fair::Tenant;
use super::schedule::BlockedSteps;
use crate::command::Command;
use crate::handoff::letter::Letter;
use crate::handoff::message::{Body, Cargo, Message};
use crate::ids::{LaunchKey, Moment, Name, ResidentId};
use crate::store::footprint::Footprint;
use crate::store::tables::{Write, written_key};

/// Beyond this, an input that should wait goes ahead, and the step that it disturbs runs again.
const WAITING_INPUT_BYTES_MAX: usize = 64 << 20;
const LAPSE_TIME: Duration = Duration::from_secs(3);
const OVERTAKINGS_MAX: u8 = 2;

#[derive(Clone)]
pub struct Lock {
    id: ResidentId,
    tenant: Tenant,
    rows: Footprint,
    lapses_at: Option<Moment>,
    has_lapsed: bool,
}

/// A step that would write to a locked row.
#[derive(Clone)]
pub enum LockWait {
    /// With the row that stopped it.
    Inline { table: Name, key: Name },
    /// With the lock under which it is to run again.
    Long(Lock),
}

impl Lock {
    pub fn new(id: ResidentId, tenant: Tenant, rows: Footprint) -> Lock {
        Lock { id, tenant, rows, lapses_at: None, has_lapsed: false }
    }

    /// A client has no tenant.
    fn forbids(&self, writer: Option<Tenant>, table: &str, key: &str) -> bool {
        (!self.has_lapsed || writer == Some(self.tenant)) && self.rows.has(table, key)
    }
}

#[derive(Default)]
pub struct Locks {
    /// Those of running steps, oldest first.
    held: Vec<Lock>,
    /// Those of steps that have met a conflict, and have yet to run again.
    wanted: VecDeque<Lock>,
    /// How often each step has met a conflict after its lock had lapsed.
    overtaken: BTreeMap<ResidentId, u8>,
    /// The inputs that wait for a lock to be released. The steps that do are among the blocked ones.
    waiting_inputs: Vec<Input>,
    waiting_input_bytes: usize,
    /// For each inline step and input that waits, the table and the key that stopped it.
    awaited_rows: BTreeSet<(Name, Name)>,
    /// What has waited, and is to be tried again.
    released_inline: VecDeque<ResidentId>,
    released_inputs: VecDeque<Input>,
}

impl Locks {
    /// How many steps are ready to run again.
    pub fn len(&self) -> usize {
        self.wanted.len() + self.released_inline.len()
    }

    pub fn has_work(&self) -> bool {
        self.has_released() || self.next_wanted().is_some()
    }

    fn has_released(&self) -> bool {
        !self.released_inline.is_empty() || !self.released_inputs.is_empty()
    }

    fn next_wanted(&self) -> Option<usize> {
        self.wanted.iter().position(|lock| {
            self.held.iter().all(|it| it.tenant != lock.tenant)
                && !self.awaited_rows.iter().any(|(table, key)| lock.rows.has(table, key))
        })
    }

    /// Takes the next lock that can be taken. Its step must now be started.
    pub fn take(&mut self, now: Moment) -> Option<ResidentId> {
        let next = self.next_wanted().filter(|_| !self.has_released())?;
        let lock = self.wanted.remove(next)?;
        let lapses_at = (!self.is_firm(lock.id)).then_some(now + LAPSE_TIME);
        self.held.push(Lock { lapses_at, ..lock });
        self.held.last().map(|lock| lock.id)
    }

    /// Whether the locks that this step gets do not lapse.
    fn is_firm(&self, id: ResidentId) -> bool {
        self.overtaken.get(&id).is_some_and(|count| *count >= OVERTAKINGS_MAX)
    }

    pub fn has_lapsed(&self, id: ResidentId) -> bool {
        self.held.iter().any(|lock| lock.id == id && lock.has_lapsed)
    }

    pub fn next_deadline(&self) -> Option<Moment> {
        self.held.iter().filter_map(|lock| lock.lapses_at).min()
    }

    pub fn advance(&mut self, now: Moment, blocked: &mut BlockedSteps) {
        if self.next_deadline().is_some_and(|due| due <= now) {
            for lock in &mut self.held {
                lock.has_lapsed |= lock.lapses_at.take_if(|due| *due <= now).is_some();
            }
            self.retry_waiting(blocked);
        }
    }

    /// Handles a step whose reads have changed. Returns whether it keeps a lock, and must now be started again.
    pub fn handle_conflict(&mut self, mut wanted: Lock, blocked: &mut BlockedSteps) -> bool {
        match self.held.iter_mut().find(|lock| lock.id == wanted.id) {
            Some(lock) if !lock.has_lapsed => {
                lock.rows.add_tables_of(&wanted.rows);
                return true;
            }
            Some(lock) => {
                std::mem::swap(&mut wanted.rows, &mut lock.rows);
                wanted.rows.add_tables_of(&lock.rows);
                let count = self.overtaken.entry(wanted.id).or_default();
                *count = count.saturating_add(1);
                self.release(wanted.id, blocked);
            }
            None => {}
        }
        self.wanted.push_back(wanted);
        false
    }

    /// Notes that the resident's step has been recorded.
    pub fn note_step(&mut self, id: ResidentId, blocked: &mut BlockedSteps) {
        self.overtaken.remove(&id);
        self.release(id, blocked);
    }

    /// Releases the resident's lock, if it holds one.
    pub fn release(&mut self, id: ResidentId, blocked: &mut BlockedSteps) {
        let Some(position) = self.held.iter().position(|lock| lock.id == id) else { return };
        self.held.remove(position);
        self.retry_waiting(blocked);
    }

    fn retry_waiting(&mut self, blocked: &mut BlockedSteps) {
        let later = std::mem::take(&mut self.wanted);
        for (id, wait) in blocked.take_locked() {
            match wait {
                LockWait::Long(lock) => self.wanted.push_back(lock),
                LockWait::Inline { .. } => self.released_inline.push_back(id),
            }
        }
        self.wanted.extend(later);
        self.released_inputs.extend(self.waiting_inputs.drain(..));
        self.waiting_input_bytes = 0;
        self.awaited_rows.clear();
    }

    /// The first of these writes for which the resident must wait.
    pub fn first_forbidden<'a>(
        &self,
        id: ResidentId,
        launch: &LaunchKey,
        writes: &'a [Write],
    ) -> Option<&'a Write> {
        self.held.iter().take_while(|lock| lock.id != id).find_map(|older| {
            let writer = Some(Tenant::of(launch));
            writes.iter().find(|it| older.forbids(writer, &it.table, &it.key))
        })
    }

    pub fn note_wait(&mut self, wait: &LockWait) {
        if let LockWait::Inline { table, key } = wait {
            self.awaited_rows.insert((table.clone(), key.clone()));
        }
    }

    fn is_locked(&self, writer: Option<Tenant>, table: &str, key: &str) -> bool {
        self.held.iter().any(|lock| lock.forbids(writer, table, key))
    }

    /// Gives the input back, unless it must wait.
    pub fn admit(&mut self, input: Input) -> Option<Input> {
        let (launch, table, operations) = table_operations(&input);
        let mut keys = operations.iter().filter_map(written_key);
        if self.held.is_empty() || self.waiting_input_bytes > WAITING_INPUT_BYTES_MAX {
            return Some(input);
        }
        let writer = launch.map(Tenant::of);
        let Some(key) = keys.find(|key| self.is_locked(writer, table, key)) else {
            return Some(input);
        };
        self.awaited_rows.insert((table.into(), key.as_str().into()));
        self.waiting_input_bytes += input.size_bytes();
        self.waiting_inputs.push(input);
        None
    }

    pub fn pop_released_inline(&mut self) -> Option<ResidentId> {
        self.released_inline.pop_front()
    }

    pub fn pop_released_input(&mut self) -> Option<Input> {
        self.released_inputs.pop_front()
    }

    pub fn drain_inputs(&mut self) -> impl Iterator<Item = Input> {
        self.released_inputs.drain(..).chain(self.waiting_inputs.drain(..))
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
