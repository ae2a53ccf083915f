//! The file system operations that the log needs, as a trait, and their real implementation. The
//! tests have a second implementation, which tears writes, loses unsynced data, and runs out of
//! space.

use std::fs::{self, File};
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate, fstatvfs};
use rustix::io::{Errno, ReadWriteFlags, preadv2, pwritev, retry_on_intr};

/// Every write begins and ends at a multiple of this. A disk that loses power may spoil the whole
/// of a block that it was writing, so no block is shared between a synced frame and a later one.
pub const BLOCK_BYTES: usize = 4096;

/// The most buffers that the operating system accepts in one vectored write.
const PARTS_PER_CALL_MAX: usize = 1024;

/// A longer write is synced in pieces of about this size, so that the disk is seen to make progress.
const PIECE_BYTES: usize = 8 << 20;

const OUT_OF_FILES_PAUSE: Duration = Duration::from_millis(20);

/// One directory of files. Nothing is durable until it has been synced.
pub trait Files {
    fn list(&mut self) -> io::Result<Vec<String>>;
    fn size_bytes(&mut self, name: &str) -> io::Result<usize>;
    fn read(&mut self, name: &str, offset: usize, into: &mut [u8]) -> io::Result<()>;
    fn open_cached(&mut self, name: &str) -> io::Result<Arc<dyn CachedFile>>;
    /// Creates a file and allocates this much disk space for it. If the allocation fails, no file
    /// remains.
    fn create(&mut self, name: &str, size_bytes: usize) -> io::Result<()>;
    /// Writes the parts one after another. Together they are whole blocks.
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

/// The part of a file that is in the page cache. Any thread may read it.
pub trait CachedFile: Send + Sync {
    /// Reads as much as it can without waiting for the disk, and says how much that was.
    fn read_if_cached(&self, offset: usize, into: &mut [u8]) -> usize;
}

impl CachedFile for File {
    fn read_if_cached(&self, offset: usize, into: &mut [u8]) -> usize {
        preadv2(self, &mut [IoSliceMut::new(into)], offset as u64, ReadWriteFlags::NOWAIT)
            .unwrap_or(0)
    }
}

/// A real directory. Writes go through the page cache, because bypassing it made the `night`
/// benchmark slower by more than a third.
pub struct Directory {
    path: PathBuf,
    directory: File,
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
        Ok(Directory { path, directory, written: None, read: None, progress: Progress::default() })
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
        let file = keep_open(&mut self.read, name, || File::open(self.path.join(name)))?;
        file.read_exact_at(into, offset as u64)
    }

    fn open_cached(&mut self, name: &str) -> io::Result<Arc<dyn CachedFile>> {
        Ok(Arc::new(File::open(self.path.join(name))?))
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
        let file = keep_open(&mut self.written, name, || open_to_write(&self.path.join(name)))?;
        let parts = parts.iter().flat_map(|part| part.chunks(PIECE_BYTES));
        let mut slices: Vec<IoSlice<'_>> = parts.map(IoSlice::new).collect();
        let (mut rest, mut synced_to) = (&mut slices[..], offset);
        while !rest.is_empty() {
            let some = first_piece(rest);
            let written = retry_on_intr(|| pwritev(file, some, offset as u64))?;
            if written == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            offset += written;
            IoSlice::advance_slices(&mut rest, written);
            if offset - synced_to >= PIECE_BYTES && !rest.is_empty() {
                // A failed sync must stop the node, so the error must not be reported as a full
                // disk.
                file.sync_data().map_err(io::Error::other)?;
                self.progress.note();
                synced_to = offset;
            }
        }
        Ok(())
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        let file = keep_open(&mut self.written, name, || open_to_write(&self.path.join(name)))?;
        file.sync_data().inspect(|()| self.progress.note())
    }

    fn drop_cache(&mut self, name: &str) -> io::Result<()> {
        let file = keep_open(&mut self.read, name, || File::open(self.path.join(name)))?;
        Ok(fadvise(file, 0, None, Advice::DontNeed)?)
    }

    /// A frozen file system blocks even an empty write, and a hung device blocks the sync.
    fn probe(&mut self, name: &str) -> io::Result<()> {
        let file = keep_open(&mut self.written, name, || open_to_write(&self.path.join(name)))?;
        // Only the wait matters. If this fails, the next real write will too.
        let _ = file.write_at(&[], 0);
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

/// Returns the slices that one system call should write. No slice is longer than `PIECE_BYTES`.
fn first_piece<'a, 'b>(slices: &'a [IoSlice<'b>]) -> &'a [IoSlice<'b>] {
    let mut bytes = 0;
    let has_room = |slice: &&IoSlice<'_>| {
        bytes += slice.len();
        bytes - slice.len() < PIECE_BYTES
    };
    &slices[..slices.iter().take(PARTS_PER_CALL_MAX).take_while(has_room).count()]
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

/// Waits while the process, or its host, may open no more files. That says nothing about the disk, and ends
/// when a connection closes. If it lasts, the node treats its disk as hung.
fn patiently(open: impl Fn() -> io::Result<File>) -> io::Result<File> {
    let mut has_warned = false;
    loop {
        match open() {
            Err(error)
                if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) =>
            {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        event = "out_of_files",
                        "the log waits to open a file: {error}. Raise the limit on open files"
                    );
                }
                std::thread::sleep(OUT_OF_FILES_PAUSE);
            }
            outcome => return outcome,
        }
    }
}

fn open_to_write(path: &Path) -> io::Result<File> {
    File::options().write(true).open(path)
}
