//! Gives back the free blocks that lie among blocks in use.
//!
//! `mimalloc` returns one of its pages, of up to 4 MiB, only when all of its blocks are free. After
//! hours of work the few buffers that last are scattered, and each pins a page. It cannot be asked
//! for the free blocks, but it can be made to hand them out, and their memory is then ours to discard.

#![allow(unsafe_code)]

use std::ffi::c_void;

use libmimalloc_sys::{mi_free, mi_good_size, mi_malloc};
use rustix::mm::{Advice, madvise};

/// A smaller block has no whole page of the system's beside its link to the next free one.
pub const BLOCK_BYTES_MIN: usize = 8 << 10;
/// A larger block has a page to itself.
const BLOCK_BYTES_MAX: usize = 512 << 10;
/// Of each size, several pages' worth are taken.
const BLOCKS_PER_SIZE_MAX: usize = 256;
const BYTES_PER_SIZE_MAX: usize = 16 << 20;
/// The least of the reserved huge pages that `mimalloc` uses if its environment tells it to.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// It reaches this thread's pages, and those that no thread has. It takes some milliseconds.
pub fn discard_free_blocks() {
    let mut size_bytes = BLOCK_BYTES_MIN;
    while size_bytes <= BLOCK_BYTES_MAX {
        let count = BLOCKS_PER_SIZE_MAX.min(BYTES_PER_SIZE_MAX / size_bytes);
        // SAFETY: each block is ours from `mi_malloc` until `mi_free`, and is freed once. `mimalloc`
        // keeps nothing of its own in the bytes that were asked for, and expects nothing of them.
        unsafe {
            let blocks: Vec<_> = (0..count).map(|_| mi_malloc(size_bytes)).collect();
            for block in blocks.into_iter().filter(|block| !block.is_null()) {
                discard(block, size_bytes);
                mi_free(block);
            }
            size_bytes = mi_good_size(size_bytes + 1);
        }
    }
}

/// The block must be the caller's, and hold nothing. Its whole pages read as zeros afterwards.
/// Says whether it has any.
pub unsafe fn discard(block: *mut c_void, size_bytes: usize) -> bool {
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
    fn blocks_in_use_keep_their_contents() {
        let sizes = (0..400).map(|step| BLOCK_BYTES_MIN + step / 8 * 3001);
        let blocks: Vec<_> = sizes.map(|size| (unsafe { mi_malloc(size) }, size)).collect();
        for (block, size) in &blocks {
            unsafe { block.cast::<u8>().write_bytes(7, *size) };
        }
        blocks.iter().step_by(2).for_each(|(block, _)| unsafe { mi_free(*block) });
        discard_free_blocks();
        for (block, size) in blocks.into_iter().skip(1).step_by(2) {
            let kept = unsafe { std::slice::from_raw_parts(block.cast::<u8>(), size) };
            assert!(kept.iter().all(|byte| *byte == 7));
            unsafe { mi_free(block) };
        }
    }
}
