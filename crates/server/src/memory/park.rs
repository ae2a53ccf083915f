//! Gives back the small free blocks that lie among blocks in use.
//!
//! A free block holds the allocator's link to the next, so the memory under small ones cannot be
//! discarded while they are free. So a quiet thread takes them all. Where they lie end to end over a
//! page of the system's, it discards that page and keeps them, *parked*, until it next trims or is busy.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::ffi::c_void;

use libmimalloc_sys::{mi_free, mi_good_size, mi_malloc};

use super::trim::{self, discard};

const BLOCK_BYTES_MIN: usize = 16;
/// Of each size, in case that no streak comes.
const BLOCKS_PER_SIZE_MAX: usize = 64 << 10;
/// A new page of the allocator's, of 64 KiB, hands out its blocks in order. So after this much in
/// order, the old pages are taken to have no more.
const STREAK_BYTES: usize = 48 << 10;

thread_local! {
    static PARKED: RefCell<Vec<Run>> = const { RefCell::new(Vec::new()) };
}

/// Blocks from `mi_malloc` that lie end to end, and belong to this alone.
struct Run {
    first: *mut c_void,
    count: usize,
    block_bytes: usize,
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

/// It reaches this thread's pages, and those that no thread has. It takes some milliseconds.
pub fn park_free_blocks() {
    let mut block_bytes = BLOCK_BYTES_MIN;
    while block_bytes < trim::BLOCK_BYTES_MIN {
        let mut runs = take_free_blocks(block_bytes);
        // SAFETY: every byte of a run is in one of its blocks, and they hold nothing.
        runs.retain(|run| unsafe { discard(run.first, run.count * block_bytes) });
        PARKED.with_borrow_mut(|parked| parked.append(&mut runs));
        // SAFETY: it only does arithmetic.
        block_bytes = unsafe { mi_good_size(block_bytes + 1) };
    }
}

fn take_free_blocks(block_bytes: usize) -> Vec<Run> {
    let is_next = |a: &*mut c_void, b: &*mut c_void| a.addr() + block_bytes == b.addr();
    let run = |blocks: &[*mut c_void]| Run { first: blocks[0], count: blocks.len(), block_bytes };
    let (mut blocks, mut streak_start) = (Vec::new(), 0);
    while blocks.len() < BLOCKS_PER_SIZE_MAX {
        // SAFETY: it asks nothing of its caller.
        let block = unsafe { mi_malloc(block_bytes) };
        if block.is_null() {
            break;
        }
        if !blocks.last().is_some_and(|last| is_next(last, &block)) {
            streak_start = blocks.len();
        }
        blocks.push(block);
        if (blocks.len() - streak_start) * block_bytes >= STREAK_BYTES {
            // Freed, they take their whole page with them.
            drop(run(&blocks.split_off(streak_start)));
            break;
        }
    }
    blocks.sort_unstable();
    blocks.chunk_by(is_next).map(run).collect()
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
}
