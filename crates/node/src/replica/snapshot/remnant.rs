//! What a follower has stored of a snapshot that was cut short. The next transfer sends only what differs from it.

use waypoint_place::Moment;

use super::ABANDON_AFTER;
use crate::disk::Room;
use crate::flush::Generation;
use crate::replica::Replica;
use crate::replica::interface::Output;
use crate::replica::view::View;

/// A remnant waits this many times as long for the next transfer as a transfer does for a silent leader.
const PATIENCE: u32 = 4;

pub struct Remnant {
    pub generation: Generation,
    /// Whether the outcome of a flush to it has yet to come.
    pub is_flushing: bool,
    /// A replica whose log has grown since then needs no snapshot.
    last_index: u64,
    ends_at: Moment,
}

impl Replica {
    pub fn keep_remnant(&mut self, view: &View, generation: Generation, is_flushing: bool) {
        let ends_at = view.now + view.settings.stall_after * ABANDON_AFTER * PATIENCE;
        let last_index = self.raft.last_index();
        self.drop_remnant();
        self.remnant = Some(Box::new(Remnant { generation, is_flushing, last_index, ends_at }));
    }

    /// Returns when to call it again.
    pub(super) fn advance_remnant(&mut self, view: &View) -> Option<Moment> {
        let Remnant { last_index, ends_at, .. } = **self.remnant.as_ref()?;
        let is_of_use = last_index == self.raft.last_index() && view.now < ends_at;
        if is_of_use && view.pressure.disk == Room::Plenty {
            return Some(ends_at);
        }
        self.drop_remnant();
        None
    }

    fn drop_remnant(&mut self) {
        if let Some(remnant) = self.remnant.take() {
            self.outputs.push(Output::Forget(remnant.generation));
        }
    }
}
