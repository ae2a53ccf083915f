//! The memory allocator, `jemalloc`, and its settings.
//!
//! A node's heap is far larger than the processor's cache, and many of its buffers are allocated on
//! one thread and freed on another. `jemalloc` reuses the block that a thread freed last, which is
//! still in the cache. It can also return the free pages that lie between blocks in use, which
//! matters to a host that runs hundreds of nodes.

use std::alloc::{GlobalAlloc, Layout};

use tikv_jemallocator::Jemalloc;

/// `jemalloc` keeps blocks up to this size for each thread.
const CACHED_BYTES_MAX: usize = 32 << 10;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// `jemalloc`, except that a small block is resized by copying. Its own `realloc` is not told the old size, and
/// looking that up misses the processor's cache twice (journal/decisions/1150-the-allocator.md).
struct Allocator;

#[allow(unsafe_code)]
// SAFETY: every block comes from `Jemalloc`, and goes back to it with the layout that the caller vouches for.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new size is valid with the old alignment. The two blocks are
        // distinct, and each has at least the bytes that are copied. If there is no new one, the old one stays.
        unsafe {
            if layout.size().max(size_bytes) > CACHED_BYTES_MAX {
                return Jemalloc.realloc(block, layout, size_bytes);
            }
            let new = Jemalloc.alloc(Layout::from_size_align_unchecked(size_bytes, layout.align()));
            if !new.is_null() {
                new.copy_from_nonoverlapping(block, layout.size().min(size_bytes));
                Jemalloc.dealloc(block, layout);
            }
            new
        }
    }
}

// Huge pages are off. They saved between nothing and 7% of a short night's CPU. But a page of which `jemalloc` has
// returned a part stays charged in full, which hid over a quarter of a node's memory in a long night
// (journal/decisions/1000-no-huge-pages-in-the-heap.md). Try `_RJEM_MALLOC_CONF=thp:always` only on a machine that is
// short of CPU and has memory to spare.
/// Without a background thread, free memory is returned only while the process allocates, so an
/// idle node would keep its peak. Transparent huge pages would keep 2 MiB resident for one block.
/// Free pages are kept for 2 s and not 10, in which a node that moves large values frees a gigabyte.
/// With an arena for each thread, one would return pages to the system while another took new ones. A thread's cache is
/// trimmed after each 2 MiB that it allocates, and not after every few images.
/// Pages are returned up to 64 runs at a time, because each system call interrupts every core that the process is on.
/// The environment variable `_RJEM_MALLOC_CONF` overrides these settings.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
// SAFETY: `jemalloc` declares this symbol weakly, so that a program can define it. It expects a
// pointer to a string that ends with a zero byte.
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &u8 =
    &b"background_thread:true,max_background_threads:1,thp:never,dirty_decay_ms:2000,\
       narenas:4,tcache_gc_incr_bytes:2097152,process_madvise_max_batch:64\0"[0];
