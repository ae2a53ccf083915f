//! Bounds the programs that a caller can make a node keep without using them.
//!
//! A few bytes of source can build a large program, and a node keeps each upload for a minute. So
//! there is a limit on one program, and on what one caller has uploaded lately.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use waypoint_api::{Code, PROGRAM_BYTES_MAX, Problem};
use waypoint_machine::{Module, ModuleHash};

use super::caller::Caller;
use crate::memory_limit::build_bytes_max;

const RECENT_TIME: Duration = Duration::from_secs(60);
const OWNERS_RECENT_BYTES_MAX: usize = 128 << 20;
const OPERATORS_RECENT_BYTES_MAX: usize = 256 << 20;
/// A module takes memory beyond its own bytes.
const MODULE_BYTES_MIN: usize = 64 << 10;

/// The size of each module, and when it was last uploaded.
type Recent = HashMap<ModuleHash, (usize, Instant)>;

/// Whether a build has the default budget, or more. Each size has a compiler of its own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Size {
    Ordinary,
    Large,
}

impl Size {
    /// The most memory that such a build may take. An owner's large build runs beside an ordinary one, and the
    /// two must leave the node half of its host.
    pub fn bytes_max(self, is_owners: bool) -> u64 {
        build_bytes_max() / if is_owners && self == Size::Large { 2 } else { 1 }
    }
}

/// Both are by owner.
#[derive(Default)]
pub struct Uploads {
    recent: Mutex<HashMap<Option<String>, Recent>>,
    turns: Mutex<HashMap<Option<String>, [Arc<Semaphore>; 2]>>,
}

impl Uploads {
    /// Lets one of a caller's programs at a time wait for the compiler, so that callers take turns.
    pub async fn take_turn(&self, caller: &Caller, size: Size) -> impl Send + use<> {
        let owner = caller.owner().map(|owner| owner.name.to_string());
        let new = || [(); 2].map(|()| Arc::new(Semaphore::new(1)));
        let turn = self.turns.lock().entry(owner).or_insert_with(new)[size as usize].clone();
        turn.acquire_owned().await
    }

    pub fn admit(&self, caller: &Caller, modules: &[Module]) -> Result<(), Problem> {
        let bytes: usize = modules.iter().map(|module| module.bytes().len()).sum();
        if bytes > PROGRAM_BYTES_MAX {
            let message =
                format!("a built program may have {PROGRAM_BYTES_MAX} bytes, not {bytes}");
            let remedy = "keep large data in a table, or make it in `main`".to_owned();
            return Err(Problem { remedy, ..Problem::new(Code::TooLarge, message) });
        }
        let owner = caller.owner().map(|owner| owner.name.to_string());
        let most =
            if owner.is_some() { OWNERS_RECENT_BYTES_MAX } else { OPERATORS_RECENT_BYTES_MAX };
        let mut all = self.recent.lock();
        let recent = all.entry(owner).or_default();
        recent.retain(|_, (_, at)| at.elapsed() < RECENT_TIME);
        let is_full = recent.values().map(|(bytes, _)| bytes).sum::<usize>() >= most;
        if is_full && modules.iter().any(|module| !recent.contains_key(&module.hash())) {
            return Err(Problem::new(
                Code::Busy,
                "too much code has been uploaded in the last minute",
            ));
        }
        for module in modules {
            recent.insert(
                module.hash(),
                (module.bytes().len().max(MODULE_BYTES_MIN), Instant::now()),
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_owners_two_builds_take_at_most_half_as_much_again_as_one() {
        let both = Size::Ordinary.bytes_max(true) + Size::Large.bytes_max(true);
        assert!(both <= build_bytes_max() * 3 / 2);
        assert_eq!(Size::Large.bytes_max(false), build_bytes_max());
    }
}
