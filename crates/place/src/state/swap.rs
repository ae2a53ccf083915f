//! *Swapping* an agent whose step waits for memory: it is parked, so that it takes none itself.
//!
//! Nothing else of the resident changes, so its program cannot tell. `leader/swap.rs` chooses whom to swap.

use std::sync::Arc;

use super::{Event, State};
use crate::agent::resident::Wait;
use crate::common::version::VERSION_16;
use crate::ids::ResidentId;

impl State {
    pub fn has_swapped_agents(&self) -> bool {
        !self.swapped.is_empty()
    }

    pub(super) fn swap_out(&mut self, id: ResidentId, needed_bytes: u64) {
        let mut resident = Arc::unwrap_or_clone(self.take(id).expect("only a resident is swapped"));
        let Wait::Over(wakeup) = resident.wait else { panic!("an agent that waits is swapped") };
        resident.wait = Wait::Swapped(Box::new(wakeup));
        let launch = &resident.terms.launch;
        self.swapped.insert((launch.owner().into(), id), (needed_bytes, launch.clone()));
        self.residents.insert(id, resident.into());
    }

    pub(super) fn swap_in(&mut self, id: ResidentId, events: &mut Vec<Event>) {
        let mut resident = Arc::unwrap_or_clone(self.take(id).expect("only a resident is swapped"));
        let Wait::Swapped(wakeup) = resident.wait else { panic!("an agent is swapped in twice") };
        resident.wait = Wait::Over(*wakeup);
        let listed = self.swapped.remove(&(resident.terms.launch.owner().into(), id));
        // The wait of one that was woken in the store has yet to be ended, and may be a hold.
        if let Some((0, _)) = listed {
            return self.put_woken(id, resident.into(), events);
        }
        if self.version >= VERSION_16 {
            self.loss_recovery.notice_parked(&resident);
        }
        self.residents.insert(id, resident.into());
        events.push(Event::Runnable(id));
    }
}
