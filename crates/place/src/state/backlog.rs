//! A state's tables, together with a backlog of writes that have not been applied to them yet.
//!
//! Each write is applied to four states: the committed state of each replica, and the leader's
//! speculative state. Agents and clients read only the speculative one. A single write is slow, because
//! the table has usually left the CPU cache. So the other three states collect writes and apply them in
//! key order, once per row, which usually puts each row in the same page as the one before.
//!
//! The length of the backlog differs between replicas, so no behaviour may depend on it.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::store::tables::{Tables, Write};

/// A few hundred small writes, which take a fraction of a millisecond.
const BACKLOG_BYTES_MAX: usize = 32 << 10;

#[derive(Clone, Debug, Default)]
pub struct Backlogged {
    tables: Tables,
    /// Oldest first.
    writes: Vec<Write>,
    bytes: usize,
}

impl Backlogged {
    pub fn write(&mut self, write: Write) {
        let value_bytes = write.value.as_deref().map_or(0, str::len);
        self.bytes += size_of::<Write>() + write.key.len() + value_bytes;
        // The room that a large row takes must come free at once, because others may wait for it.
        let frees_much = self.tables.has_large_row(&write.table, &write.key);
        self.writes.push(write);
        if self.bytes >= BACKLOG_BYTES_MAX || frees_much {
            self.catch_up();
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.tables.size_bytes() + self.bytes as u64
    }

    pub fn catch_up(&mut self) -> &mut Tables {
        if !self.writes.is_empty() {
            self.make_writes();
        }
        &mut self.tables
    }

    fn make_writes(&mut self) {
        // The sort is stable, so the newest write to a row comes first, and is the one kept.
        self.writes.reverse();
        self.writes.sort_by(|a, b| (&a.key, &a.table).cmp(&(&b.key, &b.table)));
        self.writes.dedup_by(|a, b| (&a.key, &a.table) == (&b.key, &b.table));
        std::mem::take(&mut self.writes).into_iter().for_each(|write| self.tables.write(write));
        self.bytes = 0;
    }

    /// The tables of a state that has no backlog. Panics if there is one.
    pub fn current(&self) -> &Tables {
        assert!(self.writes.is_empty(), "tables are read that lack some writes");
        &self.tables
    }

    pub fn to_tables(&self) -> Tables {
        std::mem::take(self.clone().catch_up())
    }
}

impl PartialEq for Backlogged {
    fn eq(&self, other: &Backlogged) -> bool {
        self.to_tables() == other.to_tables()
    }
}

impl Serialize for Backlogged {
    fn serialize<S: Serializer>(&self, bytes: S) -> Result<S::Ok, S::Error> {
        self.to_tables().serialize(bytes)
    }
}

impl<'de> Deserialize<'de> for Backlogged {
    fn deserialize<D: Deserializer<'de>>(bytes: D) -> Result<Backlogged, D::Error> {
        Ok(Backlogged { tables: Tables::deserialize(bytes)?, ..Backlogged::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_writes_leave_the_same_rows_as_prompt_ones() {
        let (mut late, mut random) = (Backlogged::default(), fastrand::Rng::with_seed(1));
        ["0", "1"].into_iter().for_each(|name| late.catch_up().create(name.into()));
        let mut prompt = late.to_tables();
        for number in 0..2000 {
            let [table, key] = [3, 40].map(|count| random.u8(..count).to_string().into());
            let write =
                Write { table, key, value: random.bool().then(|| number.to_string().into()) };
            prompt.write(write.clone());
            late.write(write);
            assert_eq!(late.to_tables(), prompt);
        }
    }
}
