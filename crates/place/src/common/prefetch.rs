//! Asking the processor for memory before it is needed.
//!
//! A node has hundreds of places, so each has left the caches by its next turn. Code that finds its fields one after
//! another waits for memory each time. Requests that are made together take about as long as one.

const LINE_BYTES: usize = 64;

/// Begins to load the value itself, and not what it points to.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    for _line in (0..size_of_val(value)).step_by(LINE_BYTES).map(|at| start.wrapping_add(at)) {
        #[cfg(target_arch = "x86_64")]
        #[allow(unsafe_code)]
        // SAFETY: every x86-64 processor has this instruction, which cannot fault and changes no value.
        unsafe {
            std::arch::x86_64::_mm_prefetch(_line, std::arch::x86_64::_MM_HINT_T0)
        };
    }
}
