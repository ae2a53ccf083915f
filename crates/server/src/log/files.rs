//! The little that the log asks of a file system, and the real thing. The tests have a second one,
//! which tears writes, forgets what was not synced, and fills up.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

/// Every write begins and ends at a multiple of this. A disk that loses power may spoil the whole
/// of a block that it was writing, so no block is shared between a synced frame and a later one.
pub const BLOCK_BYTES: usize = 4096;

/// A larger write goes to the disk in pieces of this size.
const STAGE_BYTES_MAX: usize = 2 << 20;

/// One directory of files. Nothing is durable until it has been synced.
pub trait Files {
    fn list(&mut self) -> io::Result<Vec<String>>;
    fn size_bytes(&mut self, name: &str) -> io::Result<usize>;
    fn read(&mut self, name: &str, offset: usize, into: &mut [u8]) -> io::Result<()>;
    /// Makes a file that takes up so much of the disk, or else none.
    fn create(&mut self, name: &str, size_bytes: usize) -> io::Result<()>;
    /// Writes the parts one after another. Together they are whole blocks.
    fn write(&mut self, name: &str, offset: usize, parts: &[&[u8]]) -> io::Result<()>;
    fn sync(&mut self, name: &str) -> io::Result<()>;
    fn rename(&mut self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&mut self, name: &str) -> io::Result<()>;
    /// Makes creations, renamings and removals durable.
    fn sync_names(&mut self) -> io::Result<()>;
    /// How much more the disk can take.
    fn available_bytes(&mut self) -> io::Result<usize>;
    /// Gives back the memory that only a busy log needs.
    fn rest(&mut self) {}
}

/// Writes go round the page cache where the file system allows it. What is written is hardly ever
/// read, so to cache it would only cost time and push out what is of use.
pub struct Directory {
    path: PathBuf,
    directory: File,
    written: Option<(String, File)>,
    read: Option<(String, File)>,
    /// Direct writes must come from aligned memory. The copy to here takes the place of the kernel's.
    stage: Vec<u8>,
}

impl Directory {
    pub fn open(path: &Path) -> io::Result<Directory> {
        let (path, directory) = (path.to_owned(), File::open(path)?);
        Ok(Directory { path, directory, written: None, read: None, stage: Vec::new() })
    }

    /// An open file would keep its space after it was removed.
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

    fn create(&mut self, name: &str, size_bytes: usize) -> io::Result<()> {
        let file = File::create(self.path.join(name))?;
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
        let total_bytes: usize = parts.iter().map(|part| part.len()).sum();
        let stage = aligned(&mut self.stage, total_bytes.next_power_of_two().min(STAGE_BYTES_MAX));
        let mut filled = 0;
        for mut part in parts.iter().copied() {
            while !part.is_empty() {
                let (piece, rest) = part.split_at(part.len().min(stage.len() - filled));
                stage[filled..][..piece.len()].copy_from_slice(piece);
                (filled, part) = (filled + piece.len(), rest);
                if filled == stage.len() {
                    write_blocks(file, stage, offset)?;
                    (offset, filled) = (offset + filled, 0);
                }
            }
        }
        write_blocks(file, &stage[..filled], offset)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        keep_open(&mut self.written, name, || open_to_write(&self.path.join(name)))?.sync_data()
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.close(from);
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.close(name);
        fs::remove_file(self.path.join(name))
    }

    fn sync_names(&mut self) -> io::Result<()> {
        self.directory.sync_all()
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

    fn rest(&mut self) {
        self.stage = Vec::new();
    }
}

fn keep_open<'a>(
    slot: &'a mut Option<(String, File)>,
    name: &str,
    open: impl FnOnce() -> io::Result<File>,
) -> io::Result<&'a File> {
    let kept = match slot.take().filter(|(open, _)| open == name) {
        Some(kept) => kept,
        None => (name.to_owned(), open()?),
    };
    Ok(&slot.insert(kept).1)
}

fn open_to_write(path: &Path) -> io::Result<File> {
    let file = File::options().write(true).open(path)?;
    // A file system that refuses is written through the cache.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT);
    Ok(file)
}

fn write_blocks(file: &File, blocks: &[u8], offset: usize) -> io::Result<()> {
    match file.write_all_at(blocks, offset as u64) {
        // The disk's blocks are larger than ours, which only a direct write minds.
        Err(error) if error.kind() == ErrorKind::InvalidInput => {
            rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::empty())?;
            file.write_all_at(blocks, offset as u64)
        }
        outcome => outcome,
    }
}

fn aligned(buffer: &mut Vec<u8>, size_bytes: usize) -> &mut [u8] {
    if buffer.len() < size_bytes + BLOCK_BYTES {
        *buffer = vec![0; size_bytes + BLOCK_BYTES];
    }
    let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
    &mut buffer[start..][..size_bytes]
}
