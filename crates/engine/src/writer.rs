//! Writing runs, in the order of their keys, into as few files as their size allows.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use lsm_tree::{CompressionType, InternalValue, Slice, ValueType};

use crate::Error;
use crate::file::{File, Folder};
use crate::keys::successor;
use crate::shards::{Extent, Run};

/// A value of this size or more has a block to itself, so that reading its neighbours does not read it.
pub const BLOCK_BYTES: u32 = 8 << 10;

/// Whatever it has written is deleted, unless a manifest comes to list it.
pub struct Writer {
    folder: Arc<Folder>,
    compression: CompressionType,
    file_bytes: u64,
    /// Of the unfinished file.
    id: Option<u64>,
    table: Option<lsm_tree::table::Writer>,
    bytes: u64,
    extents: Vec<Extent>,
    /// Of the unfinished run.
    extent: Option<Extent>,
    /// The last entry. A block can be ended only as an entry is added, so it waits for the next.
    last: Option<InternalValue>,
    runs: Vec<Run>,
}

impl Writer {
    pub fn new(folder: &Arc<Folder>, compresses: bool, file_bytes: u64) -> Writer {
        Writer {
            folder: folder.clone(),
            compression: if compresses { CompressionType::Lz4 } else { CompressionType::None },
            file_bytes,
            id: None,
            table: None,
            bytes: 0,
            extents: Vec::new(),
            extent: None,
            last: None,
            runs: Vec::new(),
        }
    }

    /// With `None` it deletes the key.
    pub fn add(&mut self, key: Slice, value: Option<Slice>) -> Result<(), Error> {
        let value_bytes = value.as_ref().map_or(0, |it| it.len());
        self.write_last(value_bytes >= BLOCK_BYTES as usize)?;
        let extent = self.extent.get_or_insert_with(|| {
            let (from, to) = (key[..].into(), Arc::default());
            Extent { from, to, bytes: 0, entries: 0, deletions: 0, file_bytes: 0 }
        });
        let bytes = (key.len() + value_bytes) as u64;
        extent.bytes += bytes;
        extent.entries += 1;
        extent.deletions += u64::from(value.is_none());
        self.bytes += bytes;
        let kind = if value.is_some() { ValueType::Value } else { ValueType::Tombstone };
        let value = value.unwrap_or_else(Slice::empty);
        self.last = Some(InternalValue::from_components(key, value, 0, kind));
        if self.bytes >= self.file_bytes { self.end_file() } else { Ok(()) }
    }

    /// Gives how many runs have been ended in all.
    pub fn end_run(&mut self) -> usize {
        if let Some((extent, last)) = self.extent.take().zip(self.last.as_ref()) {
            self.extents.push(Extent { to: successor(&last.key.user_key).into(), ..extent });
        }
        self.runs.len() + self.extents.len()
    }

    /// The files are then durable.
    pub fn finish(mut self) -> Result<Vec<Run>, Error> {
        self.end_file()?;
        Ok(std::mem::take(&mut self.runs))
    }

    fn write_last(&mut self, ends_block: bool) -> Result<(), Error> {
        let Some(entry) = self.last.take() else { return Ok(()) };
        if let Some(table) = self.table.as_mut().filter(|_| !ends_block) {
            return Ok(table.write(entry)?);
        }
        let table = self.table.take().map_or_else(|| self.begin_file(), Ok)?;
        let mut table = table.use_data_block_size(if ends_block { 0 } else { BLOCK_BYTES });
        table.write(entry)?;
        self.table = Some(table.use_data_block_size(BLOCK_BYTES));
        Ok(())
    }

    fn begin_file(&mut self) -> Result<lsm_tree::table::Writer, Error> {
        let id = *self.id.insert(self.folder.new_id());
        let table = lsm_tree::table::Writer::new(self.folder.path_of(id), id, 0)?;
        // A whole index or filter of a large file would not stay in a small cache.
        let table = table.use_partitioned_index().use_partitioned_filter();
        Ok(table.use_data_block_compression(self.compression))
    }

    fn end_file(&mut self) -> Result<(), Error> {
        self.end_run();
        self.write_last(false)?;
        let Some(table) = self.table.take() else { return Ok(()) };
        let (id, checksum) = table.finish()?.expect("a file is begun for an entry");
        let file = File::open(&self.folder, id, checksum.into_u128())?;
        file.set_listed(false);
        self.id = None;
        self.folder.written_bytes.fetch_add(file.disk_bytes(), Ordering::Relaxed);
        let file_bytes = std::mem::take(&mut self.bytes);
        let run = |extent| Run { file: file.clone(), extent: Extent { file_bytes, ..extent } };
        self.runs.extend(self.extents.drain(..).map(run));
        Ok(())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        // What cannot be removed now is removed at the next start.
        let _ = self.id.map(|id| std::fs::remove_file(self.folder.path_of(id)));
    }
}
