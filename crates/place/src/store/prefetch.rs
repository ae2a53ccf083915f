//! Fetching memory into the processor's cache ahead of its use.

const CACHE_LINE_BYTES: usize = 64;

/// Has the processor fetch all of these bytes at once. A search would wait for one part after another.
#[inline]
pub fn prefetch(bytes: &[u8]) {
    std::hint::black_box(bytes.iter().step_by(CACHE_LINE_BYTES).fold(0, |all, byte| all | byte));
}
