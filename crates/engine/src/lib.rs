//! As much of the engine's interface as its benchmark needs, on RocksDB with the same settings.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use rocksdb::{BlockBasedIndexType, BlockBasedOptions, Cache, DB, Error, WriteBatch};

#[derive(Clone, Copy)]
pub struct Space {
    pub group: u32,
    pub generation: u32,
}

impl Space {
    fn key(self, key: &[u8]) -> Vec<u8> {
        [&self.group.to_be_bytes(), &self.generation.to_be_bytes(), key].concat()
    }
}

#[derive(Default)]
pub struct Options {}

#[derive(Default)]
pub struct Batch(WriteBatch);

impl Batch {
    pub fn set(&mut self, space: Space, key: &[u8], value: Option<&[u8]>) {
        match value {
            Some(value) => self.0.put(space.key(key), value),
            None => self.0.delete(space.key(key)),
        }
    }
}

#[derive(Clone)]
pub struct Engine(Arc<DB>);

impl Engine {
    pub fn open(path: &Path, _: Options) -> Result<Engine, Error> {
        let mut blocks = BlockBasedOptions::default();
        blocks.set_block_cache(&Cache::new_lru_cache(64 << 20));
        blocks.set_bloom_filter(10.0, false);
        blocks.set_cache_index_and_filter_blocks(true);
        blocks.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        blocks.set_partition_filters(true);
        let mut options = rocksdb::Options::default();
        options.create_if_missing(true);
        options.set_compression_type(rocksdb::DBCompressionType::Lz4);
        options.set_block_based_table_factory(&blocks);
        Ok(Engine(Arc::new(DB::open(&options, path)?)))
    }

    pub fn flush(&self, batch: &mut Batch) -> Result<(), Error> {
        self.0.write_without_wal(std::mem::take(&mut batch.0))?;
        self.0.flush()
    }

    pub fn compact(&self) -> Result<bool, Error> {
        self.0.wait_for_compact(&rocksdb::WaitForCompactOptions::default()).map(|()| false)
    }

    pub fn snapshot(&self) -> Engine {
        self.clone()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.0.live_files().unwrap().iter().map(|file| file.size as u64).sum()
    }

    pub fn get(&self, space: Space, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        self.0.get(space.key(key))
    }

    pub fn scan(
        &self,
        space: Space,
        prefix: &[u8],
        from: &[u8],
        visit: &mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), Error> {
        let (prefix, mut entries) = (space.key(prefix), self.0.raw_iterator());
        entries.seek(space.key(from));
        while let Some((key, value)) = entries.item() {
            if !key.starts_with(&prefix) || visit(&key[8..], value).is_break() {
                break;
            }
            entries.next();
        }
        entries.status()
    }
}
