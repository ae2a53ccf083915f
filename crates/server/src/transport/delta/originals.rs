//! The originals that this node has lately used, on any connection.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use waypoint_node::NodeId;

use crate::anchors::{Anchor, Anchors, STRIDE_BYTES};

/// An anchor's position is its original's slot, followed by an offset of this many bits.
const OFFSET_BITS: u32 = 24;
const COUNT_MAX: usize = 1 << 15;
/// No original takes more than one part in this many of the room.
const LARGEST_FRACTION: usize = 8;
/// An original is dropped after one to two of these without use.
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);

/// Never used for other bytes. It is a checksum, seeded with a number that the process drew at its start, and a count.
/// The count tells one process's originals apart. The checksum does so for different processes, even for two
/// copies of one whose machine was restored with its memory.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OriginalId(#[serde(with = "postcard::fixint::le")] u64, u64);

/// A set of nodes. Two may share a bit, which costs only a request.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Holders(u64);

pub struct Original {
    pub id: OriginalId,
    pub bytes: Bytes,
    holders: AtomicU64,
    /// By the table's clock.
    used_at: AtomicU64,
}

impl Holders {
    pub fn only(node: NodeId) -> Holders {
        Holders(1 << (node.0 % u64::BITS))
    }
}

impl Original {
    pub fn holders(&self) -> Holders {
        Holders(self.holders.load(Relaxed))
    }

    /// Returns whether any of them is new.
    pub fn add_holders(&self, Holders(added): Holders) -> bool {
        added & !self.holders.fetch_or(added, Relaxed) != 0
    }
}

pub struct Originals {
    me: NodeId,
    run: u64,
    created: AtomicU64,
    bytes_max: usize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    anchors: Arc<Anchors>,
    by_id: HashMap<OriginalId, Arc<Original>>,
    slots: Vec<Option<Arc<Original>>>,
    free_slots: Vec<usize>,
    /// The slots, and when each was queued. One that has been used since goes to the back instead of being evicted.
    queue: VecDeque<(usize, u64)>,
    clock: u64,
    bytes: usize,
    is_swept: bool,
}

impl Originals {
    /// `run` must be random.
    pub fn new(me: NodeId, run: u64, bytes_max: usize) -> Originals {
        Originals { me, run, created: AtomicU64::new(0), bytes_max, table: Mutex::default() }
    }

    /// Makes an original of the image, unless that is too large.
    pub(super) fn create(self: &Arc<Self>, image: &[u8]) -> Option<Arc<Original>> {
        let fits = image.len() <= (self.bytes_max / LARGEST_FRACTION).min(1 << OFFSET_BITS);
        fits.then(|| {
            let checksum = XxHash3_64::oneshot_with_seed(self.run, image);
            let id = OriginalId(checksum, self.created.fetch_add(1, Relaxed));
            // The image may be a part of a much larger buffer.
            self.keep(id, Bytes::copy_from_slice(image))
        })
    }

    pub(super) fn keep(self: &Arc<Self>, id: OriginalId, bytes: Bytes) -> Arc<Original> {
        let mut table = self.table.lock();
        if let Some(known) = table.by_id.get(&id) {
            return table.touch(known);
        }
        let holders = Holders::only(self.me).0.into();
        let original = Arc::new(Original { id, bytes, holders, used_at: table.clock.into() });
        let slot = table.insert(original.clone());
        // They are freed after the lock is released.
        let _evicted = table.evict(self.bytes_max);
        let (anchors, was_swept) =
            (table.anchors.clone(), std::mem::replace(&mut table.is_swept, true));
        drop(table);
        let blocks = (0..).step_by(STRIDE_BYTES);
        anchors.note(
            blocks.map_while(|at| Anchor::of_block(&original.bytes, at)),
            slot << OFFSET_BITS,
        );
        if !was_swept {
            tokio::spawn(self.clone().sweep_until_empty());
        }
        original
    }

    pub(super) fn get(&self, id: OriginalId) -> Option<Arc<Original>> {
        let table = self.table.lock();
        Some(table.touch(table.by_id.get(&id)?))
    }

    pub(super) fn anchors(&self) -> Arc<Anchors> {
        self.table.lock().anchors.clone()
    }

    /// The original that an anchor's position is in, and the offset there. The slot may have been reused since.
    pub(super) fn at(&self, position: usize) -> Option<(Arc<Original>, usize)> {
        let table = self.table.lock();
        let original = table.slots.get(position >> OFFSET_BITS)?.as_ref()?;
        Some((table.touch(original), position % (1 << OFFSET_BITS)))
    }

    async fn sweep_until_empty(self: Arc<Self>) {
        loop {
            let since = self.table.lock().tick();
            tokio::time::sleep(SWEEP_INTERVAL * crate::x!("X_SWEEP", 1) as u32).await;
            let (mut unused, mut table) = (Vec::new(), self.table.lock());
            for (slot, queued_at) in std::mem::take(&mut table.queue) {
                match table.used_at(slot) >= since {
                    true => table.queue.push_back((slot, queued_at)),
                    false => unused.push(table.remove(slot)),
                }
            }
            if table.queue.is_empty() {
                return *table = Table::default();
            }
        }
    }
}

impl Table {
    fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    fn touch(&self, original: &Arc<Original>) -> Arc<Original> {
        original.used_at.store(self.clock, Relaxed);
        original.clone()
    }

    fn used_at(&self, slot: usize) -> u64 {
        self.slots[slot].as_ref().expect("a queued slot is in use").used_at.load(Relaxed)
    }

    fn enqueue(&mut self, slot: usize) {
        let now = self.tick();
        self.queue.push_back((slot, now));
    }

    fn insert(&mut self, original: Arc<Original>) -> usize {
        let slot = self.free_slots.pop().unwrap_or(self.slots.len());
        self.slots.resize(self.slots.len().max(slot + 1), None);
        self.bytes += original.bytes.len();
        self.by_id.insert(original.id, original.clone());
        self.slots[slot] = Some(original);
        self.enqueue(slot);
        slot
    }

    fn evict(&mut self, bytes_max: usize) -> Vec<Arc<Original>> {
        let mut evicted = Vec::new();
        while (self.bytes > bytes_max || self.queue.len() > COUNT_MAX)
            && let Some((slot, queued_at)) = self.queue.pop_front()
        {
            match self.used_at(slot) >= queued_at {
                true => self.enqueue(slot),
                false => evicted.push(self.remove(slot)),
            }
        }
        evicted
    }

    fn remove(&mut self, slot: usize) -> Arc<Original> {
        let original = self.slots[slot].take().expect("a queued slot is in use");
        self.free_slots.push(slot);
        self.by_id.remove(&original.id);
        self.bytes -= original.bytes.len();
        original
    }
}
