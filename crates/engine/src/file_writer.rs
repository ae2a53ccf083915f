//! Writing one sorted file. `file.rs` describes its layout.

use std::fs;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::Error;
use crate::block::{BlockBuilder, put};
use crate::codec::Codec;
use crate::cursor::WholeBlock;
use crate::disk::patiently;
use crate::file::{File, Folder, Handle, checksum};
use crate::filter::FilterBuilder;

/// A value of this size or more has a block to itself, so that reading its neighbours does not read it.
const BLOCK_BYTES: usize = 8 << 10;
/// A run that is not compressed is small, and so has few keys of any one range.
const PLAIN_BLOCK_BYTES: usize = 4 << 10;
/// Such a value is never cached, and is read only when it is asked for.
const LONE_BYTES_MIN: usize = 64 << 10;
const INDEX_BLOCK_ENTRIES: usize = 32;
/// After data that would not compress, this share as much again is not tried, up to this size.
const UNTRIED_DIVISOR: usize = 4;
const UNTRIED_BYTES_MAX: usize = 512 << 10;
const BUFFER_BYTES: usize = 256 << 10;

pub struct FileWriter {
    folder: Arc<Folder>,
    id: u64,
    data: BlockBuilder,
    /// Of the keys in `data`.
    filter: FilterBuilder,
    tree: Tree,
    unfinished: Unfinished,
}

/// The blocks that have been written, and the lists of them that have not.
struct Tree {
    output: BufWriter<fs::File>,
    codec: Option<Codec>,
    /// Since the last block that was compressed.
    plain_bytes: usize,
    /// So much more need not be tried.
    untried_bytes: usize,
    offset: u64,
    total_bytes: u64,
    index: BlockBuilder,
    root: BlockBuilder,
}

/// Deletes this file when it is dropped.
struct Unfinished(Option<PathBuf>);

impl FileWriter {
    pub fn create(folder: &Arc<Folder>, codec: Option<Codec>) -> Result<FileWriter, Error> {
        let id = folder.new_id();
        let file = patiently(|| fs::File::create_new(folder.path_of(id)))?;
        let output = BufWriter::with_capacity(BUFFER_BYTES, file);
        let (data, index, root) = Default::default();
        // A compressed run is large, and so has keys of nearly every range.
        let filter = FilterBuilder::new(codec.is_none());
        let tree = Tree {
            output,
            codec,
            plain_bytes: 0,
            untried_bytes: 0,
            offset: 0,
            total_bytes: 0,
            index,
            root,
        };
        let unfinished = Unfinished(Some(folder.path_of(id)));
        Ok(FileWriter { folder: folder.clone(), id, data, filter, tree, unfinished })
    }

    /// Of keys and values.
    pub fn bytes(&self) -> u64 {
        self.tree.total_bytes
    }

    /// With `None` it deletes the key.
    pub fn add(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), Error> {
        let bytes = key.len() + value.map_or(0, <[u8]>::len);
        let al = crate::knob!("X_ALIGN", 0) as usize;
        let edge = al > 0 && self.data.bytes() >= self.block_bytes() / al && self.filter.common_bytes.is_some_and(|c| crate::block::shared_bytes(self.data.last_key(), key) + 1 < c);
        if edge || self.data.bytes().max(bytes) >= self.block_bytes() {
            self.end_block()?;
        }
        self.tree.total_bytes += bytes as u64;
        if let Some(lone) = value.filter(|it| it.len() >= LONE_BYTES_MIN) {
            return self.tree.add(key, lone, None);
        }
        self.filter.add(key, self.data.add(key, value));
        Ok(())
    }

    fn block_bytes(&self) -> usize {
        if self.tree.codec.is_some() { crate::knob!("X_BLOCK", 8192) as usize } else { PLAIN_BLOCK_BYTES }
    }

    /// A small block is better joined to its neighbours.
    pub fn would_copy(&self, WholeBlock { handle, bytes, .. }: &WholeBlock<'_>) -> bool {
        *bytes as usize >= self.block_bytes() / crate::knob!("X_ALIGN", 2) as usize
            && match handle.codec {
                Some((codec, _)) => self.tree.codec == Some(codec),
                None => self.tree.codec_for(handle.stored_bytes).is_none(),
            }
    }

    pub fn copy(&mut self, block: &WholeBlock<'_>, stored: &[u8]) -> Result<(), Error> {
        self.end_block()?;
        let tree = &mut self.tree;
        tree.total_bytes += block.bytes;
        let handle = Handle { offset: tree.offset, total_bytes: tree.total_bytes, ..block.handle };
        tree.output.write_all(stored)?;
        tree.offset = handle.end();
        tree.list(block.last_key, handle, block.filter)
    }

    /// The file is then durable once its directory has been synced. It is unlisted.
    pub fn finish(mut self) -> Result<Arc<File>, Error> {
        self.end_block()?;
        let root = self.tree.finish()?;
        let file = File::open(&self.folder, self.id, root)?;
        file.set_listed(false);
        self.unfinished.0 = None;
        self.folder.written_bytes.fetch_add(file.disk_bytes(), Ordering::Relaxed);
        Ok(file)
    }

    fn end_block(&mut self) -> Result<(), Error> {
        if self.data.len() == 0 {
            return Ok(());
        }
        let (block, filter) = (self.data.finish(), self.filter.finish());
        self.tree.add(self.data.last_key(), &block, Some(&filter))
    }
}

impl Tree {
    /// A lone block has no filter.
    fn add(&mut self, last_key: &[u8], block: &[u8], filter: Option<&[u8]>) -> Result<(), Error> {
        let codec = self.codec_for(block.len());
        let handle = match codec.and_then(|codec| codec.compress(block)) {
            Some(less) => Handle { codec: codec.zip(Some(block.len())), ..self.write(&less)? },
            None => self.write(block)?,
        };
        self.list(
            last_key,
            Handle { is_lone: filter.is_none(), ..handle },
            filter.unwrap_or_default(),
        )
    }

    fn codec_for(&self, bytes: usize) -> Option<Codec> {
        self.codec.filter(|_| bytes > self.untried_bytes)
    }

    fn list(&mut self, last_key: &[u8], handle: Handle, filter: &[u8]) -> Result<(), Error> {
        let bytes = handle.stored_bytes;
        self.plain_bytes = if handle.codec.is_some() { 0 } else { self.plain_bytes + bytes };
        let most = (self.plain_bytes / UNTRIED_DIVISOR).min(UNTRIED_BYTES_MAX);
        self.untried_bytes = self.untried_bytes.checked_sub(bytes).unwrap_or(most).min(most);
        let mut entry = Vec::with_capacity(size_of::<Handle>() + filter.len());
        put(&mut entry, handle);
        entry.extend_from_slice(filter);
        self.index.add(last_key, Some(&entry));
        if self.index.len() == INDEX_BLOCK_ENTRIES { self.end_index_block() } else { Ok(()) }
    }

    fn end_index_block(&mut self) -> Result<(), Error> {
        let (block, mut entry) = (self.index.finish(), Vec::new());
        put(&mut entry, self.write(&block)?);
        self.root.add(self.index.last_key(), Some(&entry));
        Ok(())
    }

    fn finish(&mut self) -> Result<Handle, Error> {
        if self.index.len() > 0 {
            self.end_index_block()?;
        }
        let root = self.root.finish();
        let root = self.write(&root)?;
        self.output.flush()?;
        self.output.get_ref().sync_all()?;
        Ok(root)
    }

    fn write(&mut self, stored: &[u8]) -> Result<Handle, Error> {
        self.output.write_all(stored)?;
        let handle = Handle {
            offset: self.offset,
            stored_bytes: stored.len(),
            codec: None,
            checksum: checksum(stored),
            is_lone: false,
            total_bytes: self.total_bytes,
        };
        self.offset = handle.end();
        Ok(handle)
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        // What cannot be removed now is removed at the next start.
        let _ = self.0.as_ref().map(fs::remove_file);
    }
}
