//! What the store and the node's other files share: the meaning of the system's errors, and reading the disk itself.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{Advice, OFlags, fadvise};
use rustix::io::Errno;

const OUT_OF_FILES_PAUSE: Duration = Duration::from_millis(20);
/// A direct read must begin at a multiple of the disk's block, in the file and in memory.
const ALIGNMENT: usize = 4096;
const DIRECT_READ_BYTES_MAX: usize = 1 << 20;

static READS: Reads = Reads::new();

/// The reads that wait for the disk. The thread that would report trouble may be in one of them, so any other can look here.
struct Reads(Mutex<Option<(usize, Instant)>>);

impl Reads {
    const fn new() -> Reads {
        Reads(Mutex::new(None))
    }

    fn begin(&self) {
        self.0.lock().get_or_insert_with(|| (0, Instant::now())).0 += 1;
    }

    fn end(&self) {
        let mut waiting = self.0.lock();
        *waiting = waiting.filter(|it| it.0 > 1).map(|(count, _)| (count - 1, Instant::now()));
    }

    fn stalled_for(&self) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |(_, since)| since.elapsed())
    }
}

/// An error of the system, by what a node must do about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// If it comes from a read, the disk or its file system has lost what was stored.
    Damage,
    /// Wait until there is room.
    NoRoom,
    /// Wait until a file is closed.
    OutOfFiles,
    /// Stop.
    Other,
}

impl Trouble {
    pub fn of(error: &io::Error) -> Trouble {
        match (error.kind(), Errno::from_io_error(error)) {
            (ErrorKind::StorageFull | ErrorKind::QuotaExceeded, _) => Trouble::NoRoom,
            (_, Some(Errno::MFILE | Errno::NFILE)) => Trouble::OutOfFiles,
            // ext4 and XFS give the last two for a wrong checksum and for a broken structure of their own.
            (_, Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN)) => Trouble::Damage,
            // A direct read gets the device's own word for a bad sector, or for a failed check of its integrity.
            (_, Some(Errno::NODATA | Errno::ILSEQ)) => Trouble::Damage,
            (ErrorKind::NotFound | ErrorKind::UnexpectedEof, _) => Trouble::Damage,
            _ => Trouble::Other,
        }
    }
}

/// Waits while the process, or its host, may open no more files. That says nothing about the disk, and ends
/// when a connection closes. If it lasts, the node treats its disk as hung.
pub fn patiently<T>(open: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let mut has_warned = false;
    loop {
        match open() {
            Err(error) if Trouble::of(&error) == Trouble::OutOfFiles => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        event = "out_of_files",
                        "this node waits to open a file: {error}. Raise the limit on open files"
                    );
                }
                std::thread::sleep(OUT_OF_FILES_PAUSE);
            }
            outcome => return outcome,
        }
    }
}

/// Runs a read that the page cache cannot serve.
pub(crate) fn watched<T>(read: impl FnOnce() -> T) -> T {
    READS.begin();
    let result = read();
    READS.end();
    result
}

/// For how long reads of this process have waited for a disk, and none has ended.
pub fn reads_stalled_for() -> Duration {
    READS.stalled_for()
}

/// Reads what the disk holds of a synced file. The page cache may have a sound copy of what the disk has lost.
pub fn read_uncached(path: &Path, offset: u64, into: &mut [u8]) -> io::Result<()> {
    match read_directly(path, offset, into) {
        // The file system takes no direct reads, so the cache must be emptied instead.
        Err(error) if error.kind() == ErrorKind::InvalidInput => {
            let file = patiently(|| File::open(path))?;
            fadvise(&file, 0, None, Advice::DontNeed)?;
            file.read_exact_at(into, offset)
        }
        outcome => outcome,
    }
}

/// The same for a whole file, which must not be replaced meanwhile.
pub fn read_all_uncached(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; path.metadata()?.len() as usize];
    read_uncached(path, 0, &mut bytes).map(|()| bytes)
}

fn read_directly(path: &Path, mut offset: u64, into: &mut [u8]) -> io::Result<()> {
    let direct = OFlags::DIRECT.bits() as i32;
    let file = patiently(|| File::options().read(true).custom_flags(direct).open(path))?;
    let mut room = vec![0; into.len().min(DIRECT_READ_BYTES_MAX) + 3 * ALIGNMENT];
    let first = room.as_ptr().align_offset(ALIGNMENT);
    for piece in into.chunks_mut(DIRECT_READ_BYTES_MAX) {
        let skipped = offset as usize % ALIGNMENT;
        let blocks = &mut room[first..][..(skipped + piece.len()).next_multiple_of(ALIGNMENT)];
        let mut done = 0;
        while done < skipped + piece.len() {
            match file.read_at(&mut blocks[done..], offset - skipped as u64 + done as u64)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                more => done += more,
            }
        }
        piece.copy_from_slice(&blocks[skipped..][..piece.len()]);
        offset += piece.len() as u64;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_are_stalled_only_while_one_waits() {
        let (reads, pause) = (Reads::new(), Duration::from_millis(2));
        (0..2).for_each(|_| reads.begin());
        reads.end();
        std::thread::sleep(pause);
        assert!(reads.stalled_for() >= pause);
        reads.end();
        assert_eq!(reads.stalled_for(), Duration::ZERO);
    }

    #[test]
    fn any_range_is_read_and_none_beyond_the_end() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let bytes = Vec::from_iter((0..2_500_001).map(|_| fastrand::u8(..)));
        std::fs::write(&file, &bytes).unwrap();
        for range in [0..0, 0..1, 4095..4097, 4096..8192, 7..2_200_000, 2_400_000..bytes.len()] {
            let mut read = vec![0; range.len()];
            read_uncached(file.path(), range.start as u64, &mut read).unwrap();
            assert!(read == bytes[range]);
        }
        let beyond = read_uncached(file.path(), 2_500_000, &mut [0; 2]).unwrap_err();
        assert_eq!(Trouble::of(&beyond), Trouble::Damage);
    }
}
