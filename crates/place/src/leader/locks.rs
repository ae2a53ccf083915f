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
//! Locks only ensure progress. Every long step is still checked before it commits.

use std::collections::{BTreeSet, VecDeque};

use waypoint_machine::TableOperation;

use super::Input;
use super::fair::Tenant;
use crate::command::Command;
use crate::footprint::Footprint;
use crate::ids::{Name, ResidentId};
use crate::letter::Letter;
use crate::message::{Body, Cargo, Message};
use crate::tables::Write;

/// Beyond this, an input that should wait goes ahead, and the step that it disturbs runs again.
const WAITING_INPUT_BYTES_MAX: usize = 64 << 20;

pub struct Lock {
    pub id: ResidentId,
    pub tenant: Tenant,
    pub rows: Footprint,
}

#[derive(Default)]
pub struct Locks {
    /// Those of running steps, oldest first.
    held: Vec<Lock>,
    /// Those of steps that have met a conflict, and have yet to run again.
    wanted: VecDeque<Lock>,
    /// What waits for a lock to be released: long steps, inline steps and inputs.
    waiting_long: Vec<Lock>,
    waiting_inline: Vec<ResidentId>,
    waiting_inputs: Vec<Input>,
    waiting_input_bytes: usize,
    /// For each of those inline steps and inputs, the table and the key that stopped it.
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

    pub fn want(&mut self, lock: Lock) {
        self.wanted.push_back(lock);
    }

    /// Takes the next lock that can be taken. Its step must now be started.
    pub fn take(&mut self) -> Option<ResidentId> {
        let next = self.next_wanted().filter(|_| !self.has_released())?;
        self.held.extend(self.wanted.remove(next));
        self.held.last().map(|lock| lock.id)
    }

    /// Widens the resident's lock to the whole of these tables, and returns whether it holds one.
    pub fn widen(&mut self, id: ResidentId, rows: &Footprint) -> bool {
        let lock = self.held.iter_mut().find(|lock| lock.id == id);
        lock.map(|lock| lock.rows.add_tables_of(rows)).is_some()
    }

    /// Releases the resident's lock, if it holds one.
    pub fn release(&mut self, id: ResidentId) {
        let Some(position) = self.held.iter().position(|lock| lock.id == id) else { return };
        self.held.remove(position);
        self.waiting_long.drain(..).rev().for_each(|lock| self.wanted.push_front(lock));
        self.released_inline.extend(self.waiting_inline.drain(..));
        self.released_inputs.extend(self.waiting_inputs.drain(..));
        self.waiting_input_bytes = 0;
        self.awaited_rows.clear();
    }

    /// Whether this resident must wait before it makes these writes.
    pub fn forbid(&self, id: ResidentId, writes: &[Write]) -> bool {
        let mut older = self.held.iter().take_while(|lock| lock.id != id);
        older.any(|lock| writes.iter().any(|write| lock.rows.has(&write.table, &write.key)))
    }

    pub fn hold_back_long(&mut self, lock: Lock) {
        self.waiting_long.push(lock);
    }

    fn is_locked(&self, table: &str, key: &str) -> bool {
        self.held.iter().any(|lock| lock.rows.has(table, key))
    }

    /// The same as [`Locks::forbid`] for an inline step, which is then held back.
    pub fn forbid_inline(&mut self, writes: &[Write]) -> bool {
        let locked = writes.iter().find(|it| self.is_locked(&it.table, &it.key));
        self.awaited_rows.extend(locked.map(|it| (it.table.clone(), it.key.clone())));
        locked.is_some()
    }

    pub fn hold_back_inline(&mut self, id: ResidentId) {
        self.waiting_inline.push(id);
    }

    /// Gives the input back, unless it must wait.
    pub fn admit(&mut self, input: Input) -> Option<Input> {
        let (table, operations) = table_operations(&input);
        let mut keys = operations.iter().filter_map(|operation| match operation {
            TableOperation::Put { key, .. }
            | TableOperation::Add { key, .. }
            | TableOperation::Delete { key } => Some(key),
            _ => None,
        });
        if self.held.is_empty() || self.waiting_input_bytes > WAITING_INPUT_BYTES_MAX {
            return Some(input);
        }
        let Some(key) = keys.find(|key| self.is_locked(table, key)) else { return Some(input) };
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

/// The table that an input uses, and what it does there.
fn table_operations(input: &Input) -> (&str, &[TableOperation]) {
    match input {
        Input::Command { command: Command::Table { name, operations, .. }, .. } => {
            (name, operations)
        }
        Input::Offer(Message {
            body: Body::Offer { cargo: Cargo::Letter(letter), .. }, ..
        }) => match &**letter {
            Letter::TableCall { table, operation, .. } => (table, std::slice::from_ref(operation)),
            _ => ("", &[]),
        },
        _ => ("", &[]),
    }
}
