//! Running a transaction block again because it has outrun its ticket (`step/rehearsal.rs`).

use super::Stage;
use crate::ids::Moment;
use crate::leader::Leader;
use crate::leader::fair::Tenant;
use crate::leader::reruns::{Runner, UNPLANNED};
use crate::outside::CallId;

impl Leader {
    pub(super) fn widen_block(&mut self, now: Moment, id: CallId, needed_micros: u64) {
        let (width_micros, is_wide) = self.clock.spans.widen_for_block(needed_micros);
        self.dispatcher.calls.entry(id).and_modify(|it| it.width_micros = width_micros);
        let tenant = Tenant::of(&self.pending(id).call.launch);
        let at = match self.clock.end_of_taken_times().or(is_wide.then_some(now)) {
            Some(earliest) => {
                self.clock.reruns.plan(now, tenant, Runner::Block(id), earliest, width_micros)
            }
            None => now,
        };
        self.run_block_again(id, at);
    }

    pub(in crate::leader) fn awaits_turn(&self, id: CallId) -> bool {
        self.dispatcher.calls.get(&id).is_some_and(|it| it.stage == Stage::BackingOff(UNPLANNED))
    }

    pub(in crate::leader) fn run_block_again(&mut self, id: CallId, at: Moment) {
        self.dispatcher.set_stage(id, Stage::BackingOff(at));
    }
}
