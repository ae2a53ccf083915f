//! What the disk under the nodes can do.
//!
//! The bandwidth is the best that several ways of writing reach, so that the night is held against
//! what the disk allows, and not against the way in which the nodes happen to use it. Files are
//! written once beforehand, so that no sync has to record an allocation.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// Of all the writers' files together.
const FILES_BYTES: usize = 512 << 20;
/// Each block is synced before the next is written.
const BLOCK_BYTES: [usize; 3] = [256 << 10, 1 << 20, LARGEST_BLOCK_BYTES];
const LARGEST_BLOCK_BYTES: usize = 8 << 20;
const TRIAL: Duration = Duration::from_millis(500);
/// What a write that goes round the page cache asks of its buffer.
const ALIGNMENT_BYTES: usize = 4096;

/// Synced bytes a second, with so many writers at once, each in a file of its own.
pub(crate) fn measure_bandwidth(directory: &Path, writers: usize) -> io::Result<f64> {
    let mut buffer = vec![0; LARGEST_BLOCK_BYTES + ALIGNMENT_BYTES];
    fastrand::fill(&mut buffer);
    let data = &buffer[buffer.as_ptr().align_offset(ALIGNMENT_BYTES)..][..LARGEST_BLOCK_BYTES];
    let file_bytes = (FILES_BYTES / writers).next_multiple_of(LARGEST_BLOCK_BYTES);
    let files = (0..writers).map(|_| filled_file(directory, file_bytes, data));
    let files = files.collect::<io::Result<Vec<File>>>()?;

    let best_trial = || {
        let mut trials = BLOCK_BYTES.iter().map(|size| trial(&files, file_bytes, &data[..*size]));
        trials.try_fold(0.0, |best, rate| Ok::<_, io::Error>(rate?.max(best)))
    };
    let cached = best_trial()?;
    // Not every file system can go round the page cache.
    let direct = files.iter().try_for_each(bypass_cache).and_then(|()| best_trial());
    Ok(cached.max(direct.unwrap_or(0.0)))
}

/// It has no name, so it goes with this process, however that ends.
fn filled_file(directory: &Path, file_bytes: usize, data: &[u8]) -> io::Result<File> {
    let file = tempfile::tempfile_in(directory)?;
    for offset in (0..file_bytes).step_by(data.len()) {
        file.write_all_at(data, offset as u64)?;
    }
    file.sync_all()?;
    Ok(file)
}

fn trial(files: &[File], file_bytes: usize, block: &[u8]) -> io::Result<f64> {
    let started = Instant::now();
    let overwrite = |file: &File| {
        let mut written = 0;
        while started.elapsed() < TRIAL {
            file.write_all_at(block, (written % file_bytes) as u64)?;
            file.sync_data()?;
            written += block.len();
        }
        Ok(written)
    };
    let written: io::Result<usize> = std::thread::scope(|scope| {
        let writers: Vec<_> = files.iter().map(|file| scope.spawn(|| overwrite(file))).collect();
        writers.into_iter().map(|writer| writer.join().expect("a writer does not panic")).sum()
    });
    Ok(written? as f64 / started.elapsed().as_secs_f64())
}

#[cfg(target_os = "linux")]
fn bypass_cache(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::DIRECT)?)
}

#[cfg(not(target_os = "linux"))]
fn bypass_cache(_: &File) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
