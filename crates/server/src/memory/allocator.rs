//! The global allocator: `mimalloc`, with a per-thread stack of recently freed blocks for each size
//! class.
//!
//! `mimalloc` hands out a page's blocks in turn, and returns each block to the page that it came
//! from. A node's heap is far larger than the processor's cache, so nearly every allocation is then
//! a cache miss. The most recently freed block is still in the cache, whichever thread allocated
//! it, so this allocator reuses that block first.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// Every block that is kept has this alignment, and a size that is a multiple of it.
const GRAIN_BYTES: usize = 16;
/// Size classes are `GRAIN_BYTES` apart up to this size. Above it, there are four classes for each
/// doubling, as in `mimalloc`.
const FINE_BYTES_MAX: usize = 128;
const BLOCK_BYTES_MAX: usize = 32 << 10;
const CLASSES: usize = class_of(BLOCK_BYTES_MAX) + 1;
/// A deeper stack would hold blocks that have left the cache anyway.
const STACK_BYTES_MAX: usize = 128 << 10;

const CLASS_BYTES: [usize; CLASSES] = {
    let (mut sizes, mut bytes) = ([0; CLASSES], GRAIN_BYTES);
    while bytes <= BLOCK_BYTES_MAX {
        sizes[class_of(bytes)] = bytes;
        bytes += GRAIN_BYTES;
    }
    sizes
};

/// The global allocator for a program that runs nodes.
pub struct Allocator;

/// A linked stack of free blocks. Each block begins with the address of the one below it.
struct Stack {
    top: Cell<*mut u8>,
    /// How many more bytes the stack may hold. It is 0 on a thread that keeps no blocks, so such a
    /// thread can end without leaking any.
    room_bytes: Cell<usize>,
}

thread_local! {
    static STACKS: [Stack; CLASSES] =
        const { [const { Stack { top: Cell::new(ptr::null_mut()), room_bytes: Cell::new(0) } }; CLASSES] };
}

/// The size must be from 1 to [`BLOCK_BYTES_MAX`].
const fn class_of(size_bytes: usize) -> usize {
    let last = size_bytes - 1;
    if size_bytes <= FINE_BYTES_MAX {
        return last / GRAIN_BYTES;
    }
    let doublings = (last.ilog2() - FINE_BYTES_MAX.ilog2()) as usize;
    let step = (last >> (last.ilog2() - 2)) % 4;
    FINE_BYTES_MAX / GRAIN_BYTES + 4 * doublings + step
}

fn class_for(layout: Layout) -> Option<usize> {
    let is_kept = (1..=BLOCK_BYTES_MAX).contains(&layout.size()) && layout.align() <= GRAIN_BYTES;
    is_kept.then(|| class_of(layout.size()))
}

fn layout_of(class: usize) -> Layout {
    // SAFETY: the grain is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked(CLASS_BYTES[class], GRAIN_BYTES) }
}

fn pop(class: usize) -> Option<*mut u8> {
    STACKS.with(|stacks| {
        let Stack { top, room_bytes } = &stacks[class];
        let block = Some(top.get()).filter(|block| !block.is_null())?;
        // SAFETY: `push` wrote an address there, and nobody else has had the block since.
        top.set(unsafe { block.cast::<*mut u8>().read() });
        room_bytes.set(room_bytes.get() + CLASS_BYTES[class]);
        Some(block)
    })
}

/// Pushes a block if the stack has room, and returns whether it did. The block must be of this
/// class, and the caller must own it.
unsafe fn push(class: usize, block: *mut u8) -> bool {
    STACKS.with(|stacks| {
        let Stack { top, room_bytes } = &stacks[class];
        let Some(left) = room_bytes.get().checked_sub(CLASS_BYTES[class]) else { return false };
        // SAFETY: it is ours, and a grain has the size and the alignment for an address.
        unsafe { block.cast::<*mut u8>().write(top.replace(block)) };
        room_bytes.set(left);
        true
    })
}

/// Empties this thread's stacks, and sets whether they are used from now on.
pub fn keep_blocks(is_keeping: bool) {
    for class in 0..CLASSES {
        while let Some(block) = pop(class) {
            // SAFETY: every block of a class came from `mimalloc` with this layout.
            unsafe { MiMalloc.dealloc(block, layout_of(class)) };
        }
        let room_bytes = if is_keeping { STACK_BYTES_MAX } else { 0 };
        STACKS.with(|stacks| stacks[class].room_bytes.set(room_bytes));
    }
}

// SAFETY: a layout that has a class is always served by a block with that class's layout, which is at
// least as large and as aligned, so blocks of one class can stand in for each other. Callers give back
// the layout that they asked for, so a block returns to its own class. A block is in at most one stack,
// and only while nobody owns it. Other layouts go straight to `mimalloc`. Nothing here allocates.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match class_for(layout) {
            Some(class) => {
                pop(class).unwrap_or_else(|| unsafe { MiMalloc.alloc(layout_of(class)) })
            }
            None => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(class_for(layout).map_or(layout, layout_of)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match class_for(layout) {
            Some(class) if unsafe { push(class, block) } => {}
            class => unsafe { MiMalloc.dealloc(block, class.map_or(layout, layout_of)) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        let wanted = unsafe { Layout::from_size_align_unchecked(size_bytes, layout.align()) };
        match (class_for(layout), class_for(wanted)) {
            (None, None) => unsafe { MiMalloc.realloc(block, layout, size_bytes) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(wanted);
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, layout.size().min(size_bytes));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_size_has_the_smallest_class_that_holds_it() {
        for size in 1..=BLOCK_BYTES_MAX {
            assert_eq!(class_of(size), CLASS_BYTES.partition_point(|bytes| *bytes < size));
        }
    }

    #[test]
    fn blocks_keep_their_contents_and_never_overlap() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut blocks: Vec<(*mut u8, Layout, u8)> = Vec::new();
        for round in 0..100_000 {
            if round % 10_000 == 0 {
                keep_blocks(round % 30_000 != 20_000);
            }
            let size = 1 + (random.usize(..1 << 16) >> random.u32(..16));
            let mut layout = Layout::from_size_align(size, 1 << random.u32(..7)).unwrap();
            let block = if blocks.len() < random.usize(1..200) {
                unsafe { Allocator.alloc(layout) }
            } else {
                let (block, old, mark) = blocks.swap_remove(random.usize(..blocks.len()));
                layout = Layout::from_size_align(size, old.align()).unwrap();
                let block = unsafe { Allocator.realloc(block, old, size) };
                let kept = unsafe { std::slice::from_raw_parts(block, size.min(old.size())) };
                assert!(kept.iter().all(|byte| *byte == mark));
                block
            };
            assert!(block.addr().is_multiple_of(layout.align()));
            unsafe { block.write_bytes(round as u8, size) };
            match random.bool() {
                true => blocks.push((block, layout, round as u8)),
                false => unsafe { Allocator.dealloc(block, layout) },
            }
        }
    }
}
