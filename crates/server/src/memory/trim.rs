//! Trimming, which returns to the system the free blocks that lie between blocks in use.
//!
//! `mimalloc` returns one of its pages, of up to 4 MiB, only when all of the page's blocks are
//! free. After hours of work the few long-lived blocks are scattered, and each one keeps a page in
//! memory. `mimalloc` cannot list its free blocks, so a trim allocates them all, and then tells the
//! kernel to discard their memory.
//!
//! Freeing such a block again would write the allocator's link into it, which would make its memory
//! resident again. So the thread keeps these blocks *parked* until it next trims or becomes busy.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::ffi::c_void;

use libmimalloc_sys::{mi_free, mi_good_size, mi_malloc};
use rustix::mm::{Advice, madvise};

const BLOCK_BYTES_MIN: usize = 16;
/// A larger block has a page to itself.
const BLOCK_BYTES_MAX: usize = 512 << 10;
/// The most blocks of each size that a trim takes, in case it never detects a new page
/// (`streak_bytes`).
const BLOCKS_PER_SIZE_MAX: usize = 64 << 10;
const BYTES_PER_SIZE_MAX: usize = 32 << 20;
/// The smallest size of reserved huge page. `mimalloc` uses such pages if its environment tells it
/// to.
const HUGE_PAGE_BYTES: usize = 2 << 20;

thread_local! {
    static PARKED: RefCell<Vec<Run>> = const { RefCell::new(Vec::new()) };
}

/// Adjacent blocks from `mi_malloc`. The run owns them, and frees them when it is dropped.
struct Run {
    first: *mut c_void,
    count: usize,
    block_bytes: usize,
}

impl Run {
    /// Discards the run's memory. Returns whether the run was long enough to release any.
    fn discard(&self) -> bool {
        // SAFETY: every byte is in one of its blocks, and they hold nothing. `mimalloc` keeps nothing
        // of its own in the bytes that were asked for, and expects nothing of them.
        unsafe { discard(self.first, self.count * self.block_bytes) }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        for at in 0..self.count {
            // SAFETY: each is the address of a block that is ours, and a run is dropped once.
            unsafe { mi_free(self.first.wrapping_byte_add(at * self.block_bytes)) };
        }
    }
}

pub fn release_parked_blocks() {
    drop(PARKED.take());
}

/// Trims this thread's pages, and the pages that belong to no thread. This takes some milliseconds.
pub fn park_free_blocks() {
    let mut block_bytes = BLOCK_BYTES_MIN;
    while block_bytes <= BLOCK_BYTES_MAX {
        let mut runs = take_free_blocks(block_bytes);
        runs.retain(Run::discard);
        PARKED.with_borrow_mut(|parked| parked.append(&mut runs));
        // SAFETY: it only does arithmetic.
        block_bytes = unsafe { mi_good_size(block_bytes + 1) };
    }
}

fn take_free_blocks(block_bytes: usize) -> Vec<Run> {
    let is_next = |a: &*mut c_void, b: &*mut c_void| a.addr() + block_bytes == b.addr();
    let run = |blocks: &[*mut c_void]| Run { first: blocks[0], count: blocks.len(), block_bytes };
    let (mut blocks, mut streak_start) = (Vec::new(), 0);
    while blocks.len() < BLOCKS_PER_SIZE_MAX.min(BYTES_PER_SIZE_MAX / block_bytes) {
        // SAFETY: it asks nothing of its caller.
        let block = unsafe { mi_malloc(block_bytes) };
        if block.is_null() {
            break;
        }
        if !blocks.last().is_some_and(|last| is_next(last, &block)) {
            streak_start = blocks.len();
        }
        blocks.push(block);
        if (blocks.len() - streak_start) * block_bytes >= streak_bytes(block_bytes) {
            // These blocks are not parked, because freeing them releases their whole page.
            run(&blocks.split_off(streak_start)).discard();
            break;
        }
    }
    blocks.sort_unstable();
    blocks.chunk_by(is_next).map(run).collect()
}

/// How many bytes of consecutive blocks show that the allocator has started a new page.
///
/// A new page hands out its blocks in order. So after nearly a page of consecutive blocks, the old
/// pages are assumed to have no free blocks left. If these page sizes were wrong, a trim would only
/// be less effective.
fn streak_bytes(block_bytes: usize) -> usize {
    let page_bytes = match block_bytes >> 10 {
        ..=10 => 64 << 10,
        11..=84 => 512 << 10,
        _ => 4 << 20,
    };
    page_bytes / 8 * 7
}

/// Releases the whole system pages within a block, which read as zeros afterwards. Returns whether
/// there were any. The caller must own the block, and must not need its contents.
unsafe fn discard(block: *mut c_void, size_bytes: usize) -> bool {
    let page_bytes = rustix::param::page_size();
    let mut start = (block.addr() + size_of::<usize>()).next_multiple_of(page_bytes);
    // Given the start of a reserved huge page, Linux 5.18 to 6.0 discards all of it, with the blocks
    // of others. Any other address in one is refused.
    if start.is_multiple_of(HUGE_PAGE_BYTES) {
        start += page_bytes;
    }
    let end = (block.addr() + size_bytes) / page_bytes * page_bytes;
    if start < end {
        // SAFETY: the range is whole pages within the block, so the kernel rounds nothing. The mapping
        // is private and anonymous, so this is as if we wrote zeros. If it fails, the memory stays.
        let _ = unsafe { madvise(block.with_addr(start), end - start, Advice::LinuxDontNeed) };
    }
    start < end
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_are_parked_and_blocks_in_use_keep_their_contents() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut kept = Vec::new();
        for _ in 0..3 {
            let sizes = (0..20_000).map(|_| 1 + (random.usize(..8 << 10) >> random.u32(..8)));
            let blocks: Vec<_> = sizes.map(|size| (unsafe { mi_malloc(size) }, size)).collect();
            for (block, size) in blocks {
                unsafe { block.cast::<u8>().write_bytes(7, size) };
                match random.u8(..30) {
                    0 => kept.push((block, size)),
                    _ => unsafe { mi_free(block) },
                }
            }
            release_parked_blocks();
            park_free_blocks();
            assert!(PARKED.with_borrow(Vec::len) > 100);
        }
        for (block, size) in kept {
            let bytes = unsafe { std::slice::from_raw_parts(block.cast::<u8>(), size) };
            assert!(bytes.iter().all(|byte| *byte == 7));
            unsafe { mi_free(block) };
        }
    }

    #[test]
    fn blocks_in_use_keep_their_contents() {
        let sizes = (0..400).map(|step| (8 << 10) + step / 8 * 3001);
        let blocks: Vec<_> = sizes.map(|size| (unsafe { mi_malloc(size) }, size)).collect();
        for (block, size) in &blocks {
            unsafe { block.cast::<u8>().write_bytes(7, *size) };
        }
        blocks.iter().step_by(2).for_each(|(block, _)| unsafe { mi_free(*block) });
        park_free_blocks();
        release_parked_blocks();
        for (block, size) in blocks.into_iter().skip(1).step_by(2) {
            let kept = unsafe { std::slice::from_raw_parts(block.cast::<u8>(), size) };
            assert!(kept.iter().all(|byte| *byte == 7));
            unsafe { mi_free(block) };
        }
    }
}
