//! How encoded values name what is outside their arena: frozen objects, routines, modules, natives.
//!
//! An image belongs to one program, and uses that program's numbers. A module may be linked into
//! many, so it numbers the outside things that it mentions, and lists them for the linker.

use std::sync::LazyLock;

use foldhash::HashMap;
use twox_hash::XxHash3_64;

use crate::library::NativeId;

/// The program's number for each of a module's own.
#[derive(Default)]
pub struct Externals {
    pub objects: Names,
    pub routines: Names,
    pub modules: Names,
}

/// Numbers of the program, in the order in which a module first mentions them.
#[derive(Default)]
pub struct Names {
    listed: Vec<u32>,
    positions: HashMap<u32, u32>,
}

impl Names {
    /// For reading only.
    pub fn from_list(listed: Vec<u32>) -> Names {
        Names { listed, positions: HashMap::default() }
    }

    pub fn list(&self) -> &[u32] {
        &self.listed
    }

    /// Lists the number if it is new.
    pub fn position(&mut self, number: u32) -> u32 {
        *self.positions.entry(number).or_insert_with(|| {
            self.listed.push(number);
            self.listed.len() as u32 - 1
        })
    }
}

/// A hash of its name, which stays the same when natives are added or reordered.
pub fn stable_id(native: NativeId) -> u32 {
    XxHash3_64::oneshot(native.get().name.as_bytes()) as u32
}

pub fn native_with(stable: u32) -> Option<NativeId> {
    static NATIVES: LazyLock<HashMap<u32, NativeId>> = LazyLock::new(|| {
        let natives: HashMap<_, _> = NativeId::all().map(|id| (stable_id(id), id)).collect();
        assert_eq!(natives.len(), NativeId::all().count(), "two natives' names have one hash");
        natives
    });
    NATIVES.get(&stable).copied()
}
