//! The *ring*: the newest part of the log, in memory.
//!
//! A frame is assembled in the ring, and goes from there to the disk without passing through the page
//! cache. It stays in the ring until it is overwritten, and that is where deduplication compares bytes.
//!
//! The ring consists of *slabs*. Each is one huge page, and mirrors an aligned part of one segment. A disk
//! takes a frame from a huge page as one transfer, and from ordinary pages as hundreds, which is half as fast.
//!
//! Only the log's thread changes the ring, and any thread may read it. A slab says what it mirrors, so a
//! reader that comes with an outdated position merely compares other bytes.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use memmap2::MmapMut;
use parking_lot::RwLock;

/// Tests have small slabs, so that many of their frames cross from one to the next.
pub const SLAB_BYTES: usize = if cfg!(test) { 64 << 10 } else { 2 << 20 };
const SLABS_MIN: usize = 2;
/// A longer frame is written and synced in pieces, so that the disk is seen to make progress.
const SLABS_PER_PIECE_MAX: usize = 4;
/// The ring grows only while its oldest slab is younger than this, so a quiet node's stays small.
const SLAB_AGE_MAX: Duration = Duration::from_secs(10);

pub struct Ring {
    slots: Box<[RwLock<Option<Slab>>]>,
    newest_slot: AtomicUsize,
}

struct Slab {
    /// Twice the size, so that it has an aligned part. The rest is never touched, and takes no memory.
    mapping: MmapMut,
    segment: u64,
    /// The offset in the segment of the slab's first byte.
    start: usize,
    /// The part of the slab that is the same as the segment, and synced.
    synced: Range<usize>,
    begun_at: Instant,
}

/// Synced bytes of a segment.
pub struct Excerpt<'a> {
    pub segment: u64,
    /// The offset in the segment at which `before` ends and `after` begins.
    pub offset: usize,
    pub before: &'a [u8],
    pub after: &'a [u8],
}

impl Ring {
    pub fn new(size_bytes: usize) -> Ring {
        let slots = (0..(size_bytes / SLAB_BYTES).max(SLABS_MIN)).map(|_| RwLock::new(None));
        Ring { slots: slots.collect(), newest_slot: AtomicUsize::new(0) }
    }

    fn slot_at(&self, position: usize) -> &RwLock<Option<Slab>> {
        &self.slots[position / SLAB_BYTES % self.slots.len()]
    }

    /// Assembles the first piece of this range of the segment. Its bytes are taken from the front of `parts`,
    /// and are zeros once those run out. Returns its positions, which wrap around at the ring's size.
    pub fn assemble(
        &self,
        segment: u64,
        range: Range<usize>,
        parts: &mut VecDeque<&[u8]>,
    ) -> io::Result<Range<usize>> {
        let slabs_max = SLABS_PER_PIECE_MAX.min(self.slots.len());
        let (mut first_position, mut size_bytes) = (None, 0);
        for (filled, (start, within)) in by_slab(range).take(slabs_max).enumerate() {
            let slot = self.slot_to_fill(segment, start, within.start, filled)?;
            first_position.get_or_insert(slot * SLAB_BYTES + within.start);
            size_bytes += within.len();
            let mut slab = self.slots[slot].write();
            fill(&mut slab.as_mut().expect("it has a slab").bytes_mut()[within], parts);
        }
        Ok(first_position.map_or(0..0, |first| first..first + size_bytes))
    }

    /// Returns the newest slot if its synced bytes end just there, and otherwise begins the next.
    /// The newest `filled` slabs hold the beginning of the same piece, so they must not expire.
    fn slot_to_fill(
        &self,
        segment: u64,
        start: usize,
        within: usize,
        filled: usize,
    ) -> io::Result<usize> {
        let newest = self.newest_slot.load(Relaxed);
        let end =
            self.slots[newest].read().as_ref().map(|it| (it.segment, it.start, it.synced.end));
        if end == Some((segment, start, within)) {
            return Ok(newest);
        }
        let next = (newest + 1) % self.slots.len();
        let mut old = self.slots[next].write().take();
        let oldest_first = self.slots[next..].iter().chain(&self.slots[..next]);
        for slot in oldest_first.take(self.slots.len() - filled).filter(|it| it.read().is_some()) {
            match slot.write().take_if(|slab| slab.begun_at.elapsed() > SLAB_AGE_MAX) {
                None => break,
                expired => old = expired,
            }
        }
        let mapping = old.map_or_else(map_huge_page, |old| Ok(old.mapping))?;
        let (synced, begun_at) = (within..within, Instant::now());
        *self.slots[next].write() = Some(Slab { mapping, segment, start, synced, begun_at });
        self.newest_slot.store(next, Relaxed);
        Ok(next)
    }

    /// Lends the piece that has just been assembled.
    pub fn with_piece<T>(&self, positions: Range<usize>, use_it: impl FnOnce(&[&[u8]]) -> T) -> T {
        let lock = |(position, within)| (self.slot_at(position).read(), within);
        let slabs: Vec<_> = by_slab(positions).map(lock).collect();
        let parts = (slabs.iter())
            .map(|(slab, within)| &slab.as_ref().expect("it was filled").bytes()[within.clone()]);
        use_it(&parts.collect::<Vec<_>>())
    }

    /// Notes that the frame which was assembled last, at this range of its segment, has been synced.
    pub fn confirm(&self, segment: u64, range: Range<usize>) {
        let (earlier, later) = self.slots.split_at(self.newest_slot.load(Relaxed) + 1);
        for (slot, (start, within)) in later.iter().chain(earlier).rev().zip(by_slab(range).rev()) {
            if let Some(slab) = &mut *slot.write() {
                assert_eq!(
                    (slab.segment, slab.start, slab.synced.end),
                    (segment, start, within.start)
                );
                slab.synced.end = within.end;
            }
        }
    }

    /// Lends the synced bytes of one slab, on both sides of this position.
    pub fn read<T>(&self, position: usize, use_it: impl FnOnce(Excerpt<'_>) -> T) -> Option<T> {
        let (slab, within) = (self.slot_at(position).read(), position % SLAB_BYTES);
        let slab = slab.as_ref().filter(|slab| slab.synced.contains(&within))?;
        let (before, after) =
            slab.bytes()[slab.synced.clone()].split_at(within - slab.synced.start);
        Some(use_it(Excerpt { segment: slab.segment, offset: slab.start + within, before, after }))
    }

    /// Returns its memory to the system.
    pub fn clear(&self) {
        self.slots.iter().for_each(|slot| *slot.write() = None);
    }
}

impl Slab {
    fn aligned(&self) -> Range<usize> {
        let start = self.mapping.as_ptr().align_offset(SLAB_BYTES);
        start..start + SLAB_BYTES
    }

    fn bytes(&self) -> &[u8] {
        &self.mapping[self.aligned()]
    }

    fn bytes_mut(&mut self) -> &mut [u8] {
        let aligned = self.aligned();
        &mut self.mapping[aligned]
    }
}

fn map_huge_page() -> io::Result<MmapMut> {
    let mapping = MmapMut::map_anon(2 * SLAB_BYTES)?;
    // A host may have no huge pages.
    #[cfg(target_os = "linux")]
    let _ = mapping.advise(memmap2::Advice::HugePage);
    Ok(mapping)
}

/// Cuts a range at each multiple of a slab's size. Gives those multiples, and the parts relative to them.
fn by_slab(range: Range<usize>) -> impl DoubleEndedIterator<Item = (usize, Range<usize>)> {
    (range.start / SLAB_BYTES..range.end.div_ceil(SLAB_BYTES)).map(move |index| {
        let start = index * SLAB_BYTES;
        (start, range.start.saturating_sub(start)..(range.end - start).min(SLAB_BYTES))
    })
}

fn fill(mut room: &mut [u8], parts: &mut VecDeque<&[u8]>) {
    while let Some(part) = parts.pop_front() {
        let (taken, left) = part.split_at(part.len().min(room.len()));
        room.split_off_mut(..taken.len()).expect("it fits").copy_from_slice(taken);
        if !left.is_empty() {
            return parts.push_front(left);
        }
    }
    room.fill(0);
}
