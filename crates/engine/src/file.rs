//! One sorted file, in `lsm-tree`'s format, with its index, filter and checksums. This uses parts of that
//! crate which are public but undocumented, so its version is pinned.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use lsm_tree::table::filter::standard_bloom::Builder as Filter;
use lsm_tree::table::{Block, BlockHandle, IndexBlock};
use lsm_tree::{Cache, Checksum, CompressionType, DescriptorTable, InternalValue, SeqNo, Table};
use twox_hash::XxHash3_128;

use crate::Error;

const READ_BYTES: usize = 1 << 20;
const OPEN_FILES_MAX: usize = 384;

/// The directory of the files, and what they share.
pub struct Folder {
    pub path: PathBuf,
    cache: Arc<Cache>,
    descriptors: Arc<DescriptorTable>,
    next_id: AtomicU64,
    pub written_bytes: AtomicU64,
}

pub struct File {
    table: Table,
    top_index: IndexBlock,
    folder: Arc<Folder>,
}

/// Where a block is, and its last key.
pub struct Located {
    pub handle: BlockHandle,
    pub last_key: Vec<u8>,
}

impl Folder {
    pub fn new(path: PathBuf, cache_bytes: u64, next_id: u64) -> Arc<Folder> {
        Arc::new(Folder {
            path,
            cache: Arc::new(Cache::with_capacity_bytes(cache_bytes)),
            descriptors: Arc::new(DescriptorTable::new(OPEN_FILES_MAX)),
            next_id: next_id.into(),
            written_bytes: AtomicU64::default(),
        })
    }

    pub fn new_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    pub fn path_of(&self, id: u64) -> PathBuf {
        self.path.join(id.to_string())
    }
}

impl File {
    pub fn open(folder: &Arc<Folder>, id: u64, checksum: u128) -> Result<Arc<File>, Error> {
        let (path, checksum) = (folder.path_of(id), Checksum::from_raw(checksum));
        let (cache, descriptors) = (folder.cache.clone(), Some(folder.descriptors.clone()));
        let table = Table::recover(path, checksum, 0, 0, cache, descriptors, false, false)?;
        if table.id() != id {
            return Err(Error::Damaged(format!("{} is another file", table.path.display())));
        }
        let opened = fs::File::open(&*table.path)?;
        let top_index = Block::from_file(&opened, table.regions.tli, CompressionType::None)?;
        Ok(Arc::new(File { table, top_index: IndexBlock::new(top_index), folder: folder.clone() }))
    }

    pub fn id(&self) -> u64 {
        self.table.id()
    }

    pub fn checksum(&self) -> u128 {
        self.table.checksum().into_u128()
    }

    pub fn disk_bytes(&self) -> u64 {
        let last = self.table.regions.metadata;
        *last.offset() + u64::from(last.size())
    }

    /// An unlisted file is deleted once nothing reads it.
    pub fn set_listed(&self, is_listed: bool) {
        self.table.is_deleted.store(!is_listed, Ordering::Release);
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<InternalValue>, Error> {
        Ok(self.table.get(key, SeqNo::MAX, Filter::get_hash(key))?)
    }

    /// The first block that has this key or a greater one.
    pub fn locate(&self, key: &[u8]) -> Result<Option<Located>, Error> {
        let Some(part) = find(&self.top_index, key) else { return Ok(None) };
        Ok(find(&IndexBlock::new(self.read(part.handle, CompressionType::None, true)?), key))
    }

    pub fn read_data(&self, handle: BlockHandle, caches: bool) -> Result<Block, Error> {
        self.read(handle, self.table.metadata.data_block_compression, caches)
    }

    /// Reads it all from the disk.
    pub fn check(&self) -> Result<(), Error> {
        let path = &*self.table.path;
        let mut file = BufReader::with_capacity(READ_BYTES, fs::File::open(path)?);
        let mut hasher = XxHash3_128::new();
        while let bytes @ [_, ..] = file.fill_buf()? {
            hasher.write(bytes);
            let length = bytes.len();
            file.consume(length);
        }
        match hasher.finish_128() == self.checksum() {
            true => Ok(()),
            false => Err(Error::Damaged(format!("{} has the wrong checksum", path.display()))),
        }
    }

    fn read(
        &self,
        at: BlockHandle,
        packing: CompressionType,
        caches: bool,
    ) -> Result<Block, Error> {
        let (Folder { cache, descriptors, .. }, id) = (&*self.folder, (0, self.id()).into());
        if let Some(block) = caches.then(|| cache.get_block(id, at.offset())).flatten() {
            return Ok(block);
        }
        let file = match descriptors.access_for_table(&id) {
            Some(file) => file,
            None => {
                let file = Arc::new(fs::File::open(&*self.table.path)?);
                descriptors.insert_for_table(id, file.clone());
                file
            }
        };
        let block = Block::from_file(&file, at, packing)?;
        if caches {
            cache.insert_block(id, at.offset(), block.clone());
        }
        Ok(block)
    }
}

fn find(index: &IndexBlock, key: &[u8]) -> Option<Located> {
    let mut entries = index.iter();
    let entry = entries.seek(key, SeqNo::MAX).then(|| entries.next())??;
    let last_key = index.as_slice()[entry.end_key.0..entry.end_key.1].to_vec();
    Some(Located { handle: BlockHandle::new(entry.offset, entry.size), last_key })
}
