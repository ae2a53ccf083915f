//! A simulated store. A flush takes some time, and is lost if its node stops meanwhile. The node hears of it
//! later still, so it may also stop with a flush that its log knows nothing of.

use std::time::Duration;

use waypoint_node::{Flush, NodeId, Room, Store};
use waypoint_place::VersionedState;

use super::{Input, Local, World};
use crate::check::Checked;

/// How often a flush looks whether its disk still hangs.
const HUNG_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl World {
    pub(super) fn begin_flush(&mut self, node: NodeId, flush: Flush) {
        let slowness = self.host(node).disk.slowness + self.host(node).job_slowness;
        let time = self.random.micros(100..=self.pace.job_us) + slowness;
        self.schedule_at(node, time, Local::Flush(flush));
    }

    pub(super) fn flush(&mut self, node: NodeId, flush: Flush) -> Checked {
        let disk = &mut self.hosts[node.0 as usize].disk;
        if disk.hangs > 0 {
            self.schedule_at(node, HUNG_POLL_INTERVAL, Local::Flush(flush));
            return Ok(());
        }
        if disk.room == Room::Full {
            self.log.count("store: flush refused", 1);
            self.give(node, Input::Flushed(flush.refuse()));
            return Ok(());
        }
        let (positions, store) = (flush.positions(), &mut disk.durable.store);
        let done = flush.run(store);
        if self.forger.is_none() && self.is_observed {
            for (space, position) in positions {
                let state = VersionedState::open(&store.base(space)).map(|(state, _)| state);
                self.elision.note_checkpoint(space.group.place(), position.index, state);
            }
            self.elision.check(node, &mut self.replicas, &mut self.log)?;
        }
        let time = self.random.micros(1..=self.pace.sync_us);
        self.schedule_at(node, time, Local::Input(Input::Flushed(done)));
        Ok(())
    }
}
