//! The file system operations that the log needs, as a trait, and their real implementation. The
//! tests have a second implementation, which tears writes, loses unsynced data, and runs out of
//! space.

use std::fs::{self, File};
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate, fstatvfs};
use rustix::io::{Errno, pwritev, retry_on_intr};
use waypoint_engine::disk::{patiently, read_uncached};

/// Every write begins and ends at a multiple of this. A disk that loses power may spoil the whole
/// of a block that it was writing, so no block is shared between a synced frame and a later one.
pub const BLOCK_BYTES: usize = 4096;

/// One directory of files. Nothing is durable until it has been synced.
pub trait Files {
    fn list(&mut self) -> io::Result<Vec<String>>;
    fn size_bytes(&mut self, name: &str) -> io::Result<usize>;
    fn read(&mut self, name: &str, offset: usize, into: &mut [u8]) -> io::Result<()>;
    /// Reads a whole synced file as the disk holds it.
    fn read_uncached(&mut self, name: &str, into: &mut [u8]) -> io::Result<()> {
        self.drop_cache(name)?;
        self.read(name, 0, into)
    }
    /// Begins to read this part of the file into the page cache, and does not wait for it.
    fn prefetch(&mut self, _name: &str, _range: Range<usize>) {}
    /// Creates a file and allocates this much disk space for it. If the allocation fails, no file
    /// remains.
    fn create(&mut self, name: &str, size_bytes: usize) -> io::Result<()>;
    /// Writes the parts one after another. Each is whole blocks, and is aligned to them in memory.
    fn write(&mut self, name: &str, offset: usize, parts: &[&[u8]]) -> io::Result<()>;
    fn sync(&mut self, name: &str) -> io::Result<()>;
    /// Drops a synced file from the page cache, so that the next reads see what the disk holds.
    fn drop_cache(&mut self, name: &str) -> io::Result<()>;
    /// Changes nothing, but blocks if a write or a sync would block. This reveals a hung disk.
    fn probe(&mut self, name: &str) -> io::Result<()> {
        self.sync(name)
    }
    fn rename(&mut self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&mut self, name: &str) -> io::Result<()>;
    /// Makes creations, renamings and removals durable.
    fn sync_names(&mut self) -> io::Result<()>;
    /// How much more the disk can take.
    fn available_bytes(&mut self) -> io::Result<usize>;
}

/// A real directory. Writes are *direct*: they bypass the page cache, which the store needs more, and so
/// never wait for memory to be reclaimed.
pub struct Directory {
    pub(super) path: PathBuf,
    directory: File,
    /// False once the file system has refused a direct write.
    pub(super) is_direct: bool,
    written: Option<(String, File)>,
    read: Option<(String, File)>,
    pub(super) progress: Progress,
}

/// A flag that tells another thread that a sync has completed. One batch of writes may need many
/// syncs, and this flag distinguishes a disk that is working through them from one that has hung.
#[derive(Clone, Default)]
pub struct Progress(Arc<AtomicBool>);

impl Progress {
    fn note(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Returns whether any sync has completed since the last call.
    pub fn take(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }
}

impl Directory {
    pub fn open(path: &Path) -> io::Result<Directory> {
        let (path, directory) = (path.to_owned(), File::open(path)?);
        let progress = Progress::default();
        Ok(Directory { path, directory, is_direct: true, written: None, read: None, progress })
    }

    fn file_to_read(&mut self, name: &str) -> io::Result<&File> {
        keep_open(&mut self.read, name, || File::open(self.path.join(name)))
    }

    fn file_to_write(&mut self, name: &str) -> io::Result<&File> {
        let open =
            |flags| File::options().write(true).custom_flags(flags).open(self.path.join(name));
        keep_open(&mut self.written, name, || match self.is_direct.then(|| open(libc::O_DIRECT)) {
            Some(Err(error)) if error.kind() == ErrorKind::InvalidInput => open(0),
            outcome => outcome.unwrap_or_else(|| open(0)),
        })
    }

    /// Closes a file, because an open file would keep its disk space after it was removed.
    fn close(&mut self, name: &str) {
        self.written.take_if(|(open, _)| open == name);
        self.read.take_if(|(open, _)| open == name);
    }
}

impl Files for Directory {
    fn list(&mut self) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(&self.path)?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn size_bytes(&mut self, name: &str) -> io::Result<usize> {
        Ok(fs::metadata(self.path.join(name))?.len() as usize)
    }

    fn read(&mut self, name: &str, offset: usize, into: &mut [u8]) -> io::Result<()> {
        self.file_to_read(name)?.read_exact_at(into, offset as u64)
    }

    /// The cache keeps the pages that another process has mapped.
    fn read_uncached(&mut self, name: &str, into: &mut [u8]) -> io::Result<()> {
        self.drop_cache(name)?;
        read_uncached(&self.path.join(name), 0, into)
    }

    fn prefetch(&mut self, name: &str, range: Range<usize>) {
        // If this fails, the read only takes longer.
        if let (Ok(file), Ok(bytes)) = (self.file_to_read(name), (range.len() as u64).try_into()) {
            let _ = fadvise(file, range.start as u64, Some(bytes), Advice::WillNeed);
        }
    }

    fn create(&mut self, name: &str, size_bytes: usize) -> io::Result<()> {
        let file = patiently(|| File::create(self.path.join(name)))?;
        if size_bytes > 0
            && let Err(error) = fallocate(&file, FallocateFlags::empty(), 0, size_bytes as u64)
        {
            self.remove(name)?;
            return Err(error.into());
        }
        Ok(())
    }

    fn write(&mut self, name: &str, mut offset: usize, parts: &[&[u8]]) -> io::Result<()> {
        let mut slices: Vec<IoSlice<'_>> = parts.iter().copied().map(IoSlice::new).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let file = self.file_to_write(name)?;
            match retry_on_intr(|| pwritev(file, rest, offset as u64)) {
                // The disk's blocks are larger than ours.
                Err(Errno::INVAL) if self.is_direct => {
                    (self.is_direct, self.written) = (false, None)
                }
                Err(error) => return Err(error.into()),
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(written) => {
                    offset += written;
                    IoSlice::advance_slices(&mut rest, written);
                }
            }
        }
        Ok(())
    }

    /// A direct write may still be in the disk's own cache, and the file's new size only in memory.
    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.file_to_write(name)?.sync_data().inspect(|()| self.progress.note())
    }

    fn drop_cache(&mut self, name: &str) -> io::Result<()> {
        Ok(fadvise(self.file_to_read(name)?, 0, None, Advice::DontNeed)?)
    }

    /// A frozen file system blocks even an empty write, and a hung device blocks the sync.
    fn probe(&mut self, name: &str) -> io::Result<()> {
        // Only the wait matters. If this fails, the next real write will too.
        let _ = self.file_to_write(name)?.write_at(&[], 0);
        self.sync(name)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.close(from);
        self.close(to);
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.close(name);
        fs::remove_file(self.path.join(name))
    }

    fn sync_names(&mut self) -> io::Result<()> {
        self.directory.sync_all().inspect(|()| self.progress.note())
    }

    fn available_bytes(&mut self) -> io::Result<usize> {
        let disk = fstatvfs(&self.directory)?;
        // A file system that has no fixed size reports none.
        let is_unbounded = disk.f_blocks == 0;
        Ok(if is_unbounded {
            usize::MAX
        } else {
            disk.f_bavail.saturating_mul(disk.f_frsize) as usize
        })
    }
}

fn keep_open<'a>(
    slot: &'a mut Option<(String, File)>,
    name: &str,
    open: impl Fn() -> io::Result<File>,
) -> io::Result<&'a File> {
    let kept = match slot.take().filter(|(open, _)| open == name) {
        Some(kept) => kept,
        None => (name.to_owned(), patiently(open)?),
    };
    Ok(&slot.insert(kept).1)
}
