//! How large a state is.
//!
//! A host asks after every input, and a leader for every arrival. Adding up the parts touches most of the state, which
//! has usually left the CPU's caches by then. But a routine change (`routine.rs`) resizes only the active residents and
//! the tables, and those keep running totals. So the sum of all the rest is kept as a *tally*, which any other change
//! drops. Every answer is the same with a tally as without, except that values which have been read from the store
//! since are not counted as memory yet.

use super::State;
use crate::agent::resident::Wait;
use crate::common::fields::account_for_fields;
use crate::common::ledger::{Ledger, Usage};
use crate::home::{HEADER_ENTRY_BYTES, Home};
use crate::store::collection::Weight;

#[derive(Debug, Default)]
pub struct Tally(Option<Sums>);

#[derive(Debug)]
struct Sums {
    /// Without the active residents.
    usage: Usage,
    unowned_bytes: u64,
    flushable_bytes: u64,
    header_bytes: u64,
    weight: Weight,
}

/// A copy of a state may be edited in ways that no change describes, so it has no tally.
impl Clone for Tally {
    fn clone(&self) -> Tally {
        Tally(None)
    }
}

impl PartialEq for Tally {
    fn eq(&self, _: &Tally) -> bool {
        true
    }
}

impl State {
    pub(crate) fn take_tally(&mut self) {
        self.drop_tally();
        let active_bytes = self.residents.active_bytes();
        self.tally.0 = Some(Sums {
            usage: self.usage().with_agents(|bytes| bytes - active_bytes),
            unowned_bytes: self.unowned_bytes(),
            flushable_bytes: self.flushable_bytes(),
            header_bytes: self.header_bytes(),
            weight: self.weight(),
        });
    }

    pub(crate) fn drop_tally(&mut self) {
        self.tally.0 = None;
    }

    /// Whether it has had only routine changes since its tally was taken.
    pub(crate) fn has_tally(&self) -> bool {
        self.tally.0.is_some()
    }

    /// The size of the whole state, in memory or not.
    pub fn size_bytes(&self) -> u64 {
        let Usage { total_bytes, name_bytes, .. } = self.usage();
        total_bytes + name_bytes + self.unowned_bytes() + self.tables.size_bytes()
    }

    /// About how much memory the state takes. Replicas differ in this.
    pub fn memory_bytes(&self) -> u64 {
        if self.backup.loading_bytes() > 0 {
            return self.loaded_pages().memory_bytes();
        }
        let flushable = self.tables.size_bytes() + self.flushable_bytes();
        let in_memory = self.tables.memory_bytes() + self.weight().memory_bytes;
        self.size_bytes().saturating_sub(flushable) + in_memory
    }

    /// About how much memory a flush would free. Replicas differ in this.
    pub fn unflushed_bytes(&self) -> u64 {
        self.tables.memory_bytes() + self.weight().unflushed_bytes
    }

    /// The size of the large values that are in constant use. Like the header, each flush may write them again.
    pub fn busy_bytes(&self) -> u64 {
        let weight = self.weight();
        weight.memory_bytes.saturating_sub(weight.unflushed_bytes)
    }

    /// Those, and the agents that can run. A flush may write them all, although it frees none.
    pub fn restless_bytes(&self) -> u64 {
        let runnable = self.residents.active().filter(|(_, it)| matches!(it.wait, Wait::Over(_)));
        self.busy_bytes() + runnable.map(|(_, it)| it.size_bytes() as u64).sum::<u64>()
    }

    /// About how much memory the place takes for its history, and for what else is neither work under way nor in the
    /// store. Replicas differ in this. A routine change adds little, and that counts from the next other change or flush on.
    pub fn header_bytes(&self) -> u64 {
        self.tally.0.as_ref().map_or_else(|| self.sum_header(), |sums| sums.header_bytes)
    }

    pub(super) fn sum_header(&self) -> u64 {
        account_for_fields! {
            State: self;
            handles: sweeps outbox homes handovers partial_handovers cancellations loss_recovery
                forgotten launch_holds witness tables options;
            // These have a fixed size, or count as work under way.
            ignores: version id lifecycle capacity capacity_session clock wall_offset_micros anchor
                tally residents alarms appointments last_home_number storage queue
                is_halted closed_bytes is_newcomer places_told sessions launchers document stamp
                swapped backup outside
        }
        let entries = self.sweeps.len() + self.launch_holds.len() + self.cancellations.entries();
        // The arguments of such a launch count with the letter that has their copy.
        let entries = entries + 2 * self.witness.waiting.len() + self.tables.count();
        let entries = entries + self.loss_recovery.entries();
        let of_shelves: usize = self.own_shelves().map(|(_, it)| it.header_bytes()).sum();
        let of_homes: usize = self.stored_homes().map(Home::header_bytes).sum();
        let of_channels = self.outbox.next.memory_bytes() + self.cancellations.channel_bytes();
        (entries * HEADER_ENTRY_BYTES + of_shelves + of_homes + of_channels) as u64
    }

    /// What all owners together hold.
    pub fn usage(&self) -> Usage {
        let Some(sums) = &self.tally.0 else { return self.sum_ledgers(Ledger::total) };
        let active_bytes = self.residents.active_bytes();
        let usage = sums.usage.with_agents(|bytes| bytes + active_bytes);
        debug_assert_eq!(usage, self.sum_ledgers(Ledger::total), "the tally is out of date");
        usage
    }

    pub(crate) fn usage_of(&self, owner: &str) -> Usage {
        self.sum_ledgers(|ledger| ledger.of(owner))
    }

    fn sum_ledgers(&self, read: impl Fn(&Ledger) -> u64) -> Usage {
        account_for_fields! {
            State: self;
            handles: residents queue outside homes outbox launchers forgotten closed_bytes options;
            ignores: version id lifecycle capacity capacity_session clock wall_offset_micros anchor
                tables tally alarms appointments sweeps handovers partial_handovers last_home_number
                storage witness cancellations loss_recovery is_halted launch_holds is_newcomer
                places_told sessions document stamp swapped backup
        }
        let (agent_bytes, waiting_bytes) = (read(self.residents.bytes()), read(self.queue.bytes()));
        let agent_bytes = agent_bytes + read(&self.outside.bytes);
        let homes = || self.homes.values();
        let of_claims = |home: &Home| read(home.claims.bytes()) + read(home.copies.bytes());
        let of_records = |home: &Home| read(&home.bytes) + read(home.witnessed.bytes());
        let of_homes: u64 = homes().map(|home| of_records(home) + of_claims(home)).sum();
        let active_bytes = agent_bytes.saturating_sub(read(&self.residents.parked.bytes));
        Usage {
            agent_bytes: active_bytes,
            waiting_bytes,
            saved_bytes: homes().map(|home| read(&home.saved_bytes)).sum(),
            total_bytes: agent_bytes + waiting_bytes + of_homes + read(self.outbox.bytes()),
            working_bytes: active_bytes + waiting_bytes + read(self.outbox.bytes()),
            name_bytes: read(self.launchers.bytes())
                + read(self.schedules().bytes())
                + self.shelved_name_bytes(&read),
        }
    }

    /// The part of `name_bytes` that counts as header until it is in the store, and so never as work under way.
    pub(crate) fn shelved_name_bytes(&self, read: impl Fn(&Ledger) -> u64) -> u64 {
        read(self.forgotten.bytes()) + read(&self.closed_bytes)
    }

    /// What belongs to no owner and no table.
    fn unowned_bytes(&self) -> u64 {
        match &self.tally.0 {
            Some(sums) => sums.unowned_bytes,
            None => self.backup.loading_bytes() + self.sessions.size_bytes(),
        }
    }

    /// What a store can hold in place of memory, other than rows.
    fn flushable_bytes(&self) -> u64 {
        let of_homes = || self.homes.values().map(Home::size_bytes).sum::<u64>();
        match &self.tally.0 {
            Some(sums) => sums.flushable_bytes,
            None => {
                self.residents.parked.bytes.total()
                    + self.shelved_name_bytes(Ledger::total)
                    + of_homes()
            }
        }
    }

    /// The memory that parked agents and all that homes keep take now, whatever the tally says.
    pub(crate) fn collections_bytes(&self) -> u64 {
        self.weigh_collections().memory_bytes
    }

    fn weight(&self) -> Weight {
        self.tally.0.as_ref().map_or_else(|| self.weigh_collections(), |sums| sums.weight)
    }
}

impl Usage {
    /// Changes each sum that includes the active agents.
    fn with_agents(self, change: impl Fn(u64) -> u64) -> Usage {
        Usage {
            agent_bytes: change(self.agent_bytes),
            total_bytes: change(self.total_bytes),
            working_bytes: change(self.working_bytes),
            ..self
        }
    }
}
