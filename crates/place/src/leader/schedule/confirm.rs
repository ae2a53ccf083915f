//! Steps that must wait because the node's cluster map may lack a place that has been added.
//!
//! The map is never older than any that the agent has seen before, since the node takes in nothing from
//! a peer before it has that peer's map. But an agent can also learn a name from its owner, or have it in
//! its source. So two kinds of step are dropped and run again later:
//!
//! - One that would be told that a place is `unknown` waits until the metadata group has confirmed the map,
//!   or until its agent is cancelled.
//! - One that calls `places()` waits only if the node has just started or been paused, and only briefly.
//!   Ordinary tours call it, and they must go on while the metadata group is down.

use crate::host::MapFreshness;
use crate::ids::Moment;
use crate::step::MapUse;

#[derive(Clone)]
pub struct MapWait {
    pub used: MapUse,
    /// The step may run once the map is known to have been current at this moment or later.
    since: Moment,
    /// At this moment the step may run even without a confirmation.
    pub deadline: Option<Moment>,
}

impl MapWait {
    /// What a step that has used the map in this way must wait for, if anything.
    pub fn new(now: Moment, map: MapFreshness, used: MapUse) -> Option<MapWait> {
        let (since, deadline) = match used {
            MapUse::None => return None,
            MapUse::Listed => (map.suspect_since, Some(map.suspect_until)),
            MapUse::NotFound => (now, None),
        };
        Some(MapWait { used, since, deadline }).filter(|wait| !wait.is_over(now, map))
    }

    pub fn is_over(&self, now: Moment, map: MapFreshness) -> bool {
        map.confirmed_at >= Some(self.since) || self.deadline.is_some_and(|due| due <= now)
    }
}
