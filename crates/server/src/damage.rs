//! Whether a running node may give up its data when it finds damage.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use waypoint_node::{ClusterMap, NodeId};

use crate::data_directory::Copies;

impl Copies {
    pub fn of(node: NodeId, map: &ClusterMap) -> Copies {
        let has_it = |place, other| other != node && !map.is_new_in(place, other);
        let mut places = map.place_ids().filter(|place| map.members(*place).any(|it| it == node));
        let is_alone = places.any(|place| !map.members(place).any(|other| has_it(place, other)));
        if is_alone { Copies::OnlyHere } else { Copies::Elsewhere }
    }
}

/// [`Copies`] by the node's latest map. Clones share it.
#[derive(Clone, Debug)]
pub struct CurrentCopies {
    are_elsewhere: Arc<AtomicBool>,
}

impl CurrentCopies {
    pub fn set(&self, copies: Copies) {
        self.are_elsewhere.store(copies == Copies::Elsewhere, Relaxed);
    }

    pub fn are_elsewhere(&self) -> bool {
        self.are_elsewhere.load(Relaxed)
    }
}

impl From<Copies> for CurrentCopies {
    fn from(copies: Copies) -> CurrentCopies {
        CurrentCopies { are_elsewhere: Arc::new((copies == Copies::Elsewhere).into()) }
    }
}
