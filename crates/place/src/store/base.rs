//! The base: what a place's last flush left in its host's store.

use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use imbl::OrdMap;

use super::stretch::{Found, Stretch};

pub const SMALL_TABLES_BYTES_MAX: u64 = 256 << 10;

/// Is given each key and its value.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;
/// Is given one entry at a time, or many.
pub type Finder<'a> = dyn FnMut(Found<'_>) -> ControlFlow<()> + 'a;
/// Is given each key that has changed, with `None` if it has been deleted.
pub type Setter<'a> = dyn FnMut(&[u8], Option<&[u8]>) + 'a;

/// An ordered map of bytes that never changes. Reads cannot fail: a host that cannot read its disk must
/// stop, and must not panic, which would only fail the agent whose step was reading.
pub trait Base: Send + Sync {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>>;

    /// Visits in order the keys that begin with `prefix`, and are not less than `from`.
    fn scan(&self, prefix: &[u8], from: &[u8], visit: &mut Visitor<'_>);

    /// Like `scan`, for a reader of many entries. Each key lacks its first `omitted` bytes, which are part of the prefix.
    fn scan_stretches(&self, prefix: &[u8], from: &[u8], omitted: usize, visit: &mut Finder<'_>) {
        self.scan(prefix, from, &mut |key, value| visit(Found::One(&key[omitted..], value)));
    }

    /// Like `scan`, for keys that are not worth caching.
    fn scan_once(&self, prefix: &[u8], from: &[u8], visit: &mut Visitor<'_>) {
        self.scan(prefix, from, visit);
    }

    /// Is called if what the base has given is not what any flush wrote. The host treats that as a failed read.
    fn damaged(&self, reason: &str) -> ! {
        panic!("the base is damaged: {reason}")
    }

    /// Tables of this size in all stay in memory after a flush.
    fn small_tables_bytes(&self) -> u64 {
        SMALL_TABLES_BYTES_MAX
    }
}

/// A base for hosts that have no disk. A copy is cheap, and does not see later changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryBase(OrdMap<Arc<[u8]>, Arc<[u8]>>);

impl MemoryBase {
    /// Deletes every key with this prefix.
    pub fn clear(&mut self, prefix: &[u8]) {
        self.clone().scan(prefix, prefix, &mut |key, _| {
            self.set(key, None);
            ControlFlow::Continue(())
        });
    }

    /// With `None` it deletes the key.
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        match value {
            Some(value) => self.0.insert(key.into(), value.into()),
            None => self.0.remove(key),
        };
    }
}

impl Base for MemoryBase {
    /// So few that the tables of tests and simulations are of both kinds.
    fn small_tables_bytes(&self) -> u64 {
        256
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(key).map(|value| value.to_vec())
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: &mut Visitor<'_>) {
        let later = self.0.range::<_, [u8]>((Bound::Included(from.max(prefix)), Bound::Unbounded));
        let mut found = later.take_while(|(key, _)| key.starts_with(prefix));
        let _ = found.try_for_each(|(key, value)| visit(key, value));
    }

    /// They are so short that the tables of tests and simulations have several.
    fn scan_stretches(&self, prefix: &[u8], from: &[u8], omitted: usize, visit: &mut Finder<'_>) {
        const ENTRIES: usize = 5;
        let (mut stretch, mut flow) = (Stretch::default(), ControlFlow::Continue(()));
        self.scan(prefix, from, &mut |key, value| {
            if stretch.len() < ENTRIES {
                stretch.push(&key[omitted..], value);
            } else {
                flow = visit(Found::Many(&std::mem::take(&mut stretch), 0..ENTRIES));
                flow?;
                flow = visit(Found::One(&key[omitted..], value));
            }
            flow
        });
        if flow.is_continue() {
            let _ = visit(Found::Many(&stretch, 0..stretch.len()));
        }
    }
}
