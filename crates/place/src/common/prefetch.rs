//! A node runs hundreds of replicas in turn, each on any core. So a run begins with nothing of its replica in the caches, and
//! would wait for one line after another. Asking for them all at once lets those waits overlap.

const LINE_BYTES: usize = 64;

/// Begins to fetch the value's own bytes, but nothing that it points to.
#[inline]
pub fn prefetch<T>(value: &T) {
    if crate::xv!("X_PREFETCH", 1) == 0 { return; } // X
    let first = std::ptr::from_ref(value).cast::<i8>();
    (0..size_of::<T>()).step_by(LINE_BYTES).for_each(|at| prefetch_line(first.wrapping_add(at)));
}

#[cfg(target_arch = "x86_64")]
#[inline]
#[allow(unsafe_code)]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: Every such processor has the instruction. It is only a hint, so it neither faults nor reads anything.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}
