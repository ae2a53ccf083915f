//! One sorted file: a tree of blocks, three deep.
//!
//! The *root* lists the *index blocks*, and each of those lists some blocks of data, with a filter for each. Every
//! block is listed under its last key, by a [`Handle`] that has its checksum. The manifest has the root's handle, so
//! a block from any other file or place is noticed. A very large value is a *lone* block: just its bytes.

use std::borrow::Cow;
use std::fs;
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use rustix::fs::{Advice, fadvise};
use rustix::io::{Errno, ReadWriteFlags, preadv2};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::block::{Index, room_in, take};
use crate::cache::Cache;
use crate::codec::Codec;
use crate::descriptors::{Descriptors, Own};
use crate::disk::{patiently, read_uncached, watched};
use crate::reading::{DISK_COST, REQUEST_COST};
use crate::walk::Walk;
use crate::{Error, filter};

const SCRUB_READ_BYTES: u64 = 1 << 20;

/// Runs a read that has to wait for the disk. The host may give the thread's core other work meanwhile.
pub type Blocking = fn(&mut dyn FnMut());

/// The directory of the files, and what they share.
pub struct Folder {
    pub path: PathBuf,
    pub cache: Arc<Cache>,
    descriptors: Descriptors,
    blocking: Blocking,
    next_id: AtomicU64,
    pub written_bytes: AtomicU64,
}

pub struct File {
    id: u64,
    descriptor: Own,
    root_handle: Handle,
    root: Index,
    /// Index blocks that have been read, if the file is not compressed. Such files are young and small, and a read passes
    /// most of them only to ask their filters. To find the index in the shared cache would be most of that work.
    kept: Box<[OnceLock<Index>]>,
    folder: Arc<Folder>,
    is_listed: AtomicBool,
    /// Of all the blocks that it has put in the cache.
    cached_bytes: AtomicU64,
    has_lz4: OnceLock<bool>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Handle {
    pub offset: u64,
    pub stored_bytes: usize,
    /// With its size before compression.
    pub codec: Option<(Codec, usize)>,
    pub checksum: [u8; 8],
    pub is_lone: bool,
    /// Of the file's keys and values, up to this block's last.
    pub total_bytes: u64,
}

impl Handle {
    pub fn end(&self) -> u64 {
        self.offset + self.stored_bytes as u64
    }

    /// An entry of the root or of an index block, and its filter.
    pub fn listed_in(index: &Index, at: usize) -> Result<(Handle, &[u8]), Error> {
        let mut rest = index.value(at);
        let garbled = || Error::Damaged("an index is garbled".to_owned());
        Ok((take(&mut rest).ok_or_else(garbled)?, rest))
    }
}

/// The last bytes that one reader has read from a file. It reads ahead, so that several blocks take one request.
#[derive(Default)]
pub struct Window {
    range: Range<u64>,
    bytes: Vec<u8>,
    decompressed: Vec<u8>,
    /// How far the next read should go.
    pub wanted_end: u64,
    /// Of the reads so far.
    pub cost: u64,
    /// Whether it passes the page cache by.
    is_uncached: bool,
}

/// Where a block of data is, once it has been read through a [`Window`]. That holds until the window's next read.
pub enum Data {
    Read(Range<usize>),
    Decompressed(usize),
    Cached(Arc<[u8]>),
}

impl Window {
    #[inline]
    pub fn bytes_of<'a>(&'a self, data: &'a Data) -> &'a [u8] {
        match data {
            Data::Read(range) => &self.bytes[range.clone()],
            Data::Decompressed(bytes) => &self.decompressed[..*bytes],
            Data::Cached(block) => block,
        }
    }

    pub fn len(&self) -> u64 {
        self.range.end - self.range.start
    }

    pub fn has(&self, block: &Handle) -> bool {
        self.range.start <= block.offset && block.end() <= self.range.end
    }
}

impl Folder {
    pub fn new(path: PathBuf, cache_bytes: u64, blocking: Blocking, next_id: u64) -> Arc<Folder> {
        Arc::new(Folder {
            path,
            cache: Cache::new(cache_bytes).into(),
            descriptors: Descriptors::new(),
            blocking,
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

    pub fn sync(&self) -> io::Result<()> {
        patiently(|| fs::File::open(&self.path))?.sync_all()
    }
}

/// Reads as far as the page cache has the file. `None` if the file system cannot tell.
fn read_if_cached(file: &fs::File, offset: u64, bytes: &mut [u8]) -> Option<usize> {
    match preadv2(file, &mut [IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT) {
        Err(Errno::AGAIN) => Some(0),
        result => result.ok(),
    }
}

pub fn checksum(stored: &[u8]) -> [u8; 8] {
    XxHash3_64::oneshot(stored).to_le_bytes()
}

impl File {
    pub fn open(folder: &Arc<Folder>, id: u64, root_handle: Handle) -> Result<Arc<File>, Error> {
        let mut file = File {
            id,
            descriptor: Own::new(),
            root_handle,
            root: Index::default(),
            kept: Box::default(),
            folder: folder.clone(),
            is_listed: true.into(),
            cached_bytes: 0.into(),
            has_lz4: OnceLock::new(),
        };
        file.root = file.read_index(&root_handle, &mut Window::default())?;
        file.kept = (0..file.root.len()).map(|_| OnceLock::new()).collect();
        // Many are never read again.
        folder.descriptors.close(id, &mut file.descriptor);
        Ok(file.into())
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn root_handle(&self) -> Handle {
        self.root_handle
    }

    pub fn disk_bytes(&self) -> u64 {
        self.root_handle.end()
    }

    /// Whether its first blocks show that compressing it harder would save room.
    pub fn has_lz4(&self) -> Result<bool, Error> {
        if let Some(known) = self.has_lz4.get() {
            return Ok(*known);
        }
        let mut has_lz4 = false;
        if let Some(index) = self.index_block(0, false, &mut Window::default())? {
            for at in 0..index.len() {
                has_lz4 |= matches!(Handle::listed_in(&index, at)?.0.codec, Some((Codec::Lz4, _)));
            }
        }
        Ok(*self.has_lz4.get_or_init(|| has_lz4))
    }

    /// An unlisted file is deleted once nothing reads it.
    pub fn set_listed(&self, is_listed: bool) {
        self.is_listed.store(is_listed, Ordering::Release);
    }

    /// `None` if it has no entry for the key, and `Some(None)` if that is a deletion.
    pub fn get(
        &self,
        key: &[u8],
        among: &Range<usize>,
        window: &mut Window,
    ) -> Result<Option<Option<Vec<u8>>>, Error> {
        let Some((_, index, at)) = self.locate(key, among, true)? else { return Ok(None) };
        let (handle, filter) = Handle::listed_in(&index, at)?;
        if handle.is_lone && index.key(at) == key {
            return Ok(Some(Some(self.read_lone(&handle)?)));
        }
        if handle.is_lone || !filter::may_have(filter, key) {
            return Ok(None);
        }
        let (data, mut walk) = (self.read(&handle, window, true)?, Walk::default());
        let block = window.bytes_of(&data);
        walk.begin(block)?;
        walk.skip_to(block, key)?;
        Ok((!walk.is_done() && walk.key() == key).then(|| walk.value(block).map(<[u8]>::to_vec)))
    }

    /// The numbers of the index blocks in which the two ends of a range would be.
    pub fn indexes_of(&self, from: &[u8], to: &[u8]) -> Range<usize> {
        self.root.count_before(from)..self.root.count_before(to)
    }

    /// Touches what the root has of this index block, and its place in the file.
    pub fn prefetch_index(&self, number: usize) -> usize {
        self.kept
            .get(number)
            .map_or(0, |it| self.root.key(number).len() + usize::from(it.get().is_some()))
    }

    /// Finds the first block that has this key or a greater one. Gives the number of its index block, that block, and
    /// its position there. The key must be within the range that gave `among`.
    pub fn locate(
        &self,
        key: &[u8],
        among: &Range<usize>,
        caches: bool,
    ) -> Result<Option<(usize, Cow<'_, Index>, usize)>, Error> {
        let number = self.root.search(key, among.clone());
        let Some(index) = self.index_block(number, caches, &mut Window::default())? else {
            return Ok(None);
        };
        let at = index.count_before(key);
        Ok(Some((number, index, at)))
    }

    /// It uses the window if that has the block, but does not move it.
    pub fn index_block(
        &self,
        number: usize,
        caches: bool,
        window: &mut Window,
    ) -> Result<Option<Cow<'_, Index>>, Error> {
        let Some(kept) = self.kept.get(number) else { return Ok(None) };
        if let Some(block) = kept.get() {
            block.prefetch_keys();
            return Ok(Some(Cow::Borrowed(block)));
        }
        let (handle, _) = Handle::listed_in(&self.root, number)?;
        if let Some(block) = caches.then(|| self.cache().index(self.id, handle.offset)).flatten() {
            block.prefetch_keys();
            return Ok(Some(Cow::Owned(block)));
        }
        let window = if window.has(&handle) { window } else { &mut Window::default() };
        let block = self.read_index(&handle, window)?;
        if caches && !(Handle::listed_in(&block, 0)?.0.codec.is_none() && self.keep(kept, &block)) {
            self.cached_bytes.fetch_add(block.memory_bytes() as u64, Ordering::Relaxed);
            self.cache().add_index(self.id, handle.offset, block.clone());
        }
        Ok(Some(Cow::Owned(block)))
    }

    /// Returns whether there was room.
    fn keep(&self, kept: &OnceLock<Index>, block: &Index) -> bool {
        let has_room = self.cache().lend(block.memory_bytes());
        if has_room && kept.set(block.clone()).is_err() {
            self.cache().take_back(block.memory_bytes());
        }
        has_room
    }

    /// Of the keys and values before this key, to within a block.
    pub fn bytes_before(&self, key: &[u8]) -> Result<u64, Error> {
        Ok(match self.locate(key, &(0..self.root.len()), true)? {
            None => self.root_handle.total_bytes,
            Some((0, _, 0)) => 0,
            Some((number, _, 0)) => Handle::listed_in(&self.root, number - 1)?.0.total_bytes,
            Some((_, index, at)) => Handle::listed_in(&index, at - 1)?.0.total_bytes,
        })
    }

    fn cache(&self) -> &Cache {
        &self.folder.cache
    }

    /// Takes it out of the page cache, if the system agrees.
    pub fn evict(&self) {
        let _ = fs::File::open(self.path()).map(|it| fadvise(it, 0, None, Advice::DontNeed));
    }

    pub fn read(&self, at: &Handle, window: &mut Window, caches: bool) -> Result<Data, Error> {
        if let Some(block) = caches.then(|| self.cache().data(self.id, at.offset)).flatten() {
            return Ok(Data::Cached(block));
        }
        window.wanted_end = window.wanted_end.min(self.disk_bytes());
        let data = self.read_block(at, window)?;
        if caches {
            let block = window.bytes_of(&data);
            self.cached_bytes.fetch_add(block.len() as u64, Ordering::Relaxed);
            self.cache().add_data(self.id, at.offset, block);
        }
        Ok(data)
    }

    /// Checks it, but does not decompress it.
    pub fn read_stored<'a>(&self, at: &Handle, window: &'a mut Window) -> Result<&'a [u8], Error> {
        window.wanted_end = window.wanted_end.min(self.disk_bytes());
        self.fetch(at, window).map(|range| &window.bytes[range])
    }

    pub fn read_lone(&self, at: &Handle) -> Result<Vec<u8>, Error> {
        let mut window = Window::default();
        self.read_block(at, &mut window)?;
        Ok(if at.codec.is_some() { window.decompressed } else { window.bytes })
    }

    /// Reads it all from the disk.
    pub fn check(&self) -> Result<(), Error> {
        let uncached = || Window { is_uncached: true, ..Window::default() };
        let mut window = uncached();
        self.fetch(&self.root_handle, &mut window)?;
        for number in 0..self.root.len() {
            let (listed, _) = Handle::listed_in(&self.root, number)?;
            let index = self.read_index(&listed, &mut uncached())?;
            for at in 0..index.len() {
                let (handle, _) = Handle::listed_in(&index, at)?;
                window.wanted_end = self.disk_bytes().min(handle.offset + SCRUB_READ_BYTES);
                self.fetch(&handle, &mut window)?;
            }
        }
        Ok(())
    }
}

/// Reading blocks.
impl File {
    fn path(&self) -> PathBuf {
        self.folder.path_of(self.id)
    }

    fn opened<T>(&self, work: impl FnOnce(&fs::File) -> io::Result<T>) -> io::Result<T> {
        self.folder.descriptors.with((self.id, &self.descriptor), || self.path(), work)
    }

    fn damaged(&self, how: &str) -> Error {
        Error::Damaged(format!("{} {how}", self.path().display()))
    }

    /// Gives its cost.
    fn read_at(&self, file: &fs::File, offset: u64, bytes: &mut [u8]) -> io::Result<u64> {
        let mut result = Ok(REQUEST_COST);
        match read_if_cached(file, offset, bytes) {
            None => watched(|| file.read_exact_at(bytes, offset))?,
            Some(done) if done == bytes.len() => {}
            Some(done) => (self.folder.blocking)(&mut || {
                let read = watched(|| file.read_exact_at(&mut bytes[done..], offset + done as u64));
                result = read.map(|()| REQUEST_COST + DISK_COST);
            }),
        }
        result
    }

    /// Checks a block, and gives where it is in the window.
    fn fetch(&self, at: &Handle, window: &mut Window) -> Result<Range<usize>, Error> {
        if !window.has(at) {
            window.range = at.offset..window.wanted_end.max(at.end());
            let bytes = window.len() as usize;
            let room = room_in(&mut window.bytes, bytes);
            let cost = match window.is_uncached {
                true => read_uncached(&self.path(), at.offset, room).map(|()| DISK_COST),
                false => self.opened(|file| self.read_at(file, at.offset, room)),
            };
            window.cost += cost.map_err(Error::of_reading)?;
        }
        let start = (at.offset - window.range.start) as usize;
        let range = start..start + at.stored_bytes;
        let is_sound = checksum(&window.bytes[range.clone()]) == at.checksum;
        is_sound.then_some(range).ok_or_else(|| self.damaged("has the wrong checksum"))
    }

    fn read_block(&self, at: &Handle, window: &mut Window) -> Result<Data, Error> {
        let range = self.fetch(at, window)?;
        let Some((codec, bytes)) = at.codec else { return Ok(Data::Read(range)) };
        let is_sound =
            codec.decompress(&window.bytes[range], room_in(&mut window.decompressed, bytes));
        is_sound.then_some(Data::Decompressed(bytes)).ok_or_else(|| self.damaged("is garbled"))
    }

    fn read_index(&self, at: &Handle, window: &mut Window) -> Result<Index, Error> {
        let data = self.read_block(at, window)?;
        Index::decode(window.bytes_of(&data))
    }
}

impl Drop for File {
    fn drop(&mut self) {
        let kept = self.kept.iter().filter_map(OnceLock::get).map(Index::memory_bytes);
        self.cache().take_back(kept.sum());
        self.folder.descriptors.close(self.id, &mut self.descriptor);
        if !*self.is_listed.get_mut() {
            self.folder.cache.note_deleted(self.id, *self.cached_bytes.get_mut());
            // What cannot be removed now is removed at the next start.
            let _ = fs::remove_file(self.path());
        }
    }
}
