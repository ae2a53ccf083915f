//! Where a home keeps its launch records, and the counts and indexes that spare a walk through them.

use std::sync::Arc;

use super::parts::{LaunchMut, LaunchRef, Whole};
use super::{Batch, Home, Launch};
use crate::ids::{LaunchKey, Name};

impl Home {
    fn key_of_record(&self, key: &LaunchKey) -> Option<(u64, Name)> {
        let batch = self.batches.active().get(&key.batch).filter(|it| it.running > 0)?;
        Some((batch.outcomes.number, key.id.clone()))
    }

    pub fn launch(&self, key: &LaunchKey) -> Option<&Launch> {
        Some(self.records.get(&self.key_of_record(key)?)?)
    }

    /// Like `launch`, but the record does not stay in memory.
    pub fn read_launch(&self, key: &LaunchKey) -> Option<Arc<Launch>> {
        self.records.read(&self.key_of_record(key)?)
    }

    pub fn whole_launch(&self, key: &LaunchKey) -> Option<LaunchRef<'_>> {
        Some(self.with_parts(self.launch(key)?))
    }

    /// The record must be one of this home's.
    pub fn with_parts<'a>(&'a self, record: &'a Launch) -> LaunchRef<'a> {
        Whole { record, parts: &self.parts }
    }

    /// The launch must not have a record already.
    pub fn add_record(&mut self, key: &LaunchKey, mut record: Launch) -> &mut Batch {
        record.counts = self.parts.new_counts();
        Whole { record: &mut record, parts: &mut self.parts }.store_long_texts();
        let (number, bytes) = (self.batch_mut(&key.batch).outcomes.number, record.size_bytes());
        self.bytes.add(key.owner(), bytes);
        self.reindex(key, Marks::default(), Marks::of(&record));
        self.records.insert_new((number, key.id.clone()), Arc::new(record));
        let batch = self.batch_mut(&key.batch);
        (batch.running, batch.counted_bytes) = (batch.running + 1, batch.counted_bytes + bytes);
        batch
    }

    pub fn update_record<T>(
        &mut self,
        key: &LaunchKey,
        act: impl FnOnce(&mut LaunchMut<'_>) -> T,
    ) -> Option<T> {
        let (old, result, new) = self.records.update(&self.key_of_record(key)?, |record| {
            let mut launch = Whole { record: Arc::make_mut(record), parts: &mut self.parts };
            let (old, result) = (Marks::of(&launch), act(&mut launch));
            launch.store_long_texts();
            (old, result, Marks::of(&launch))
        })?;
        self.recount(&key.batch, old.bytes, new.bytes, 0);
        self.reindex(key, old, new);
        Some(result)
    }

    /// `take` may take anything out of it first.
    pub fn remove_record<T>(
        &mut self,
        key: &LaunchKey,
        take: impl FnOnce(&mut LaunchMut<'_>) -> T,
    ) -> Option<T> {
        let mut record = self.records.remove(&self.key_of_record(key)?)?;
        self.batch_mut(&key.batch).running -= 1;
        self.recount(&key.batch, record.size_bytes(), 0, 0);
        self.reindex(key, Marks::of(&record), Marks::default());
        let mut launch = Whole { record: Arc::make_mut(&mut record), parts: &mut self.parts };
        let taken = take(&mut launch);
        launch.drop_parts();
        Some(taken)
    }

    fn reindex(&mut self, key: &LaunchKey, old: Marks, new: Marks) {
        self.mailboxes = (self.mailboxes + new.mailboxes).saturating_sub(old.mailboxes);
        for (launches, is_member) in [(&mut self.owing, new.owes), (&mut self.asking, new.asks)] {
            if is_member {
                launches.insert(key.clone())
            } else {
                launches.remove(key)
            };
        }
    }

    pub fn has_running_launches(&self) -> bool {
        self.count_running() > 0
    }

    pub fn count_running(&self) -> u64 {
        self.batches.active().values().map(|batch| batch.running).sum()
    }

    pub fn running_in(&self, batch: &str) -> u64 {
        self.batches.active().get(batch).map_or(0, |batch| batch.running)
    }

    /// The records of one batch, from this id on.
    pub fn records_in<'a>(
        &'a self,
        batch: &str,
        first: Name,
    ) -> impl Iterator<Item = (LaunchKey, Arc<Launch>)> + use<'a> {
        let batch = self.batches.active().get_key_value(batch).filter(|(_, it)| it.running > 0);
        batch.into_iter().flat_map(move |(name, batch)| {
            let records = self.records.group(batch.outcomes.number, first.clone());
            records.map(|(id, it)| (LaunchKey { batch: name.clone(), id }, it.into_owned()))
        })
    }

    pub fn running_from(
        &self,
        first: Option<LaunchKey>,
    ) -> impl Iterator<Item = (LaunchKey, Arc<Launch>)> {
        let (first_batch, first_id) = first.map(|key| (key.batch, key.id)).unwrap_or_default();
        self.batches.active().range(first_batch.clone()..).flat_map(move |(name, _)| {
            let first = if *name == first_batch { first_id.clone() } else { Name::default() };
            self.records_in(name, first)
        })
    }
}

/// What the home notes about a record outside it.
#[derive(Clone, Copy, Default)]
struct Marks {
    bytes: usize,
    mailboxes: u64,
    owes: bool,
    asks: bool,
}

impl Marks {
    fn of(record: &Launch) -> Marks {
        Marks {
            bytes: record.size_bytes(),
            mailboxes: record.mailboxes(),
            owes: record.owed_places().next().is_some(),
            asks: record.credit_waiters() > 0,
        }
    }
}
