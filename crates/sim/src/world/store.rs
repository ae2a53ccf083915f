//! A simulated store. A flush takes some time, and is lost if its node stops meanwhile. The node hears of it
//! later still, so it may also stop with a flush that its log knows nothing of.

use std::time::Duration;

use waypoint_node::{Flush, NodeId, Room, StartError, Store, Stored};
use waypoint_place::VersionedState;

use super::disk::Disk;
use super::{Input, Local, Log, World};
use crate::check::Checked;

/// How often a flush looks whether its disk still hangs.
const HUNG_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Disk {
    /// What a node starts from. As on a real host, a log and a store that do not belong together are set aside.
    pub(super) fn open(&mut self, log: &mut Log) -> Result<Stored, StartError> {
        let mut stored = self.durable.clone();
        match stored.open_states(&self.durable.store) {
            Err(StartError::Mismatch { .. }) if self.is_bad => {
                log.count("store: set aside with a log that it does not match", 1);
                self.watermark.get_or_insert_default();
                (stored, self.durable) = Default::default();
            }
            opened => opened?,
        }
        let groups = stored.groups.values();
        let ahead = groups.filter(|it| it.opened.iter().any(|state| state.position != it.base()));
        log.count("store: ahead of the log's record at a start", ahead.count() as u64);
        Ok(stored)
    }
}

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
        if disk.room == Room::Full || disk.store_fillers > 0 {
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
