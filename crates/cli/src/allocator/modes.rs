//! Switches `jemalloc` between the two [`HeapMode`]s while the process runs.
//!
//! `jemalloc` can be told to use huge pages only when it starts, and then for all of its memory. So we wrap the hook through
//! which an arena maps more memory, remember those *regions*, and advise the kernel ourselves. An arena's regions
//! grow in size, it prefers the oldest, and it never unmaps one. The first few always have ordinary pages, so a
//! small heap stays small.
//!
//! The fast mode saves up to 7% of the real night's CPU (journal/decisions/941-huge-pages-while-busy.md).
#![allow(unsafe_code)]

use std::ffi::{CString, c_uint, c_void};
use std::ptr::null_mut;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use tikv_jemalloc_sys::{extent_hooks_t, mallctl};
use waypoint_server::HeapMode;

/// The smaller regions of an arena add up to 33 MiB.
const HUGE_REGION_BYTES_MIN: usize = 8 << 20;
/// Each region of an arena is about a fifth larger than the last, so these cover terabytes.
const REGIONS_MAX: usize = 512;
/// To return a page splits the huge page that it is in.
const FAST_DECAY_MILLIS: isize = 10_000;

static REGIONS: Mutex<Regions> =
    Mutex::new(Regions { mode: HeapMode::Frugal, count: 0, spans: [(0, 0); REGIONS_MAX] });
/// `jemalloc`'s own hooks.
static USUAL_HOOKS: OnceLock<extent_hooks_t> = OnceLock::new();
static OUR_HOOKS: OnceLock<extent_hooks_t> = OnceLock::new();

struct Regions {
    mode: HeapMode,
    count: usize,
    /// The address and the size of each.
    spans: [(usize, usize); REGIONS_MAX],
}

/// Where `jemalloc` or the kernel refuses something, the heap only stays as it was.
pub fn set_mode(mode: HeapMode) {
    // SAFETY: these are the types that `jemalloc`'s manual gives for the names.
    let (arenas, usual_decay_millis) =
        unsafe { (read::<c_uint>("opt.narenas"), read::<isize>("opt.dirty_decay_ms")) };
    let (Some(arenas), Some(usual_decay_millis)) = (arenas, usual_decay_millis) else { return };
    if USUAL_HOOKS.get().is_none() {
        wrap_hooks(arenas);
    }
    let decay_millis = match mode {
        HeapMode::Fast => FAST_DECAY_MILLIS,
        HeapMode::Frugal => usual_decay_millis,
    };
    for arena in 0..arenas {
        // SAFETY: the manual gives this type.
        unsafe { write(&format!("arena.{arena}.dirty_decay_ms"), decay_millis) };
    }
    let mut regions = regions();
    regions.mode = mode;
    regions.spans[..regions.count].iter().for_each(|span| advise(*span, mode));
}

fn regions() -> MutexGuard<'static, Regions> {
    REGIONS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn wrap_hooks(arenas: c_uint) {
    // SAFETY: the manual gives this type, and says that the hooks live as long as their arena, which is for ever.
    let usual = unsafe { read::<*const extent_hooks_t>("arena.0.extent_hooks").map(|it| *it) };
    let Some(usual) = usual else { return };
    USUAL_HOOKS.get_or_init(|| usual);
    let ours = OUR_HOOKS.get_or_init(|| extent_hooks_t { alloc: Some(map_region), ..usual });
    for arena in 0..arenas {
        // SAFETY: the hooks are static, and do all that the usual ones do, so they can take over an arena's memory.
        unsafe { write(&format!("arena.{arena}.extent_hooks"), std::ptr::from_ref(ours)) };
    }
}

unsafe extern "C" fn map_region(
    hooks: *mut extent_hooks_t,
    wanted_address: *mut c_void,
    size_bytes: usize,
    alignment: usize,
    is_zeroed: *mut bool,
    is_committed: *mut bool,
    arena: c_uint,
) -> *mut c_void {
    let Some(map) = USUAL_HOOKS.get().and_then(|it| it.alloc) else { return null_mut() };
    // SAFETY: the arguments are those that `jemalloc` would have given this function itself.
    let address = unsafe {
        map(hooks, wanted_address, size_bytes, alignment, is_zeroed, is_committed, arena)
    };
    // A child that was forked while the lock was held would wait for ever. A region that is missed keeps ordinary pages.
    if !address.is_null()
        && size_bytes >= HUGE_REGION_BYTES_MIN
        && let Ok(mut regions) = REGIONS.try_lock()
    {
        let Regions { mode, count, spans } = &mut *regions;
        if let Some(span) = spans.get_mut(*count) {
            (*span, *count) = ((address.expose_provenance(), size_bytes), *count + 1);
            advise(*span, *mode);
        }
    }
    address
}

fn advise((address, size_bytes): (usize, usize), mode: HeapMode) {
    let advice = match mode {
        HeapMode::Fast => libc::MADV_HUGEPAGE,
        HeapMode::Frugal => libc::MADV_NOHUGEPAGE,
    };
    // SAFETY: neither advice changes what any memory holds, or whether it is mapped.
    unsafe { libc::madvise(std::ptr::with_exposed_provenance_mut(address), size_bytes, advice) };
}

/// # Safety
/// `T` must be the type of the setting.
unsafe fn read<T>(name: &str) -> Option<T> {
    let (name, mut size_bytes) = (CString::new(name).ok()?, size_of::<T>());
    let mut value = std::mem::MaybeUninit::<T>::uninit();
    // SAFETY: `jemalloc` writes at most `size_bytes`, and a whole `T` if it succeeds.
    unsafe {
        let error =
            mallctl(name.as_ptr(), value.as_mut_ptr().cast(), &raw mut size_bytes, null_mut(), 0);
        (error == 0).then(|| value.assume_init())
    }
}

/// # Safety
/// The value must be one that the setting may have.
unsafe fn write<T>(name: &str, mut value: T) {
    let Ok(name) = CString::new(name) else { return };
    // SAFETY: `jemalloc` reads only as many bytes as it is told, and only during the call.
    unsafe {
        mallctl(name.as_ptr(), null_mut(), null_mut(), (&raw mut value).cast(), size_of::<T>())
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The flags of the mapping that has this address, in which `hg` asks for huge pages and `nh` forbids them.
    fn flags_at(address: usize) -> String {
        let mappings = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let covers = |line: &str| {
            let (start, end) = line.split(' ').next()?.split_once('-')?;
            let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).ok());
            Some((start?..end?).contains(&address))
        };
        let mut lines = mappings.lines().skip_while(|line| covers(line) != Some(true));
        lines.find(|line| line.starts_with("VmFlags:")).unwrap().to_owned()
    }

    #[test]
    fn a_large_heap_asks_for_huge_pages_and_keeps_free_ones_only_in_the_fast_mode() {
        set_mode(HeapMode::Fast);
        // Their pages are never touched.
        let blocks = Vec::from_iter((0..256).map(|_| Vec::<u8>::with_capacity(1 << 20)));
        let spans = regions().spans;
        let is_noted =
            |at: &usize| spans.iter().any(|(start, size)| (*start..start + size).contains(at));
        let noted = Vec::from_iter(blocks.iter().map(|it| it.as_ptr().addr()).filter(is_noted));
        assert!(noted.len() > blocks.len() / 2);
        let has_huge_pages = std::fs::exists("/sys/kernel/mm/transparent_hugepage").unwrap();
        for (mode, flag, decay_millis) in [
            (HeapMode::Fast, " hg", 10_000),
            (HeapMode::Frugal, " nh", 2000),
            (HeapMode::Fast, " hg", 10_000),
        ] {
            set_mode(mode);
            assert_eq!(flags_at(noted[0]).contains(flag), has_huge_pages);
            // SAFETY: the manual gives this type.
            assert_eq!(unsafe { read::<isize>("arena.3.dirty_decay_ms") }, Some(decay_millis));
        }
        set_mode(HeapMode::Frugal);
        drop(std::hint::black_box(blocks));
    }
}
