//! Looking at every replica for the metrics, without waiting for those that are running.

use std::time::Duration;

use waypoint_place::{LaunchCounts, Moment};

use super::Scheduler;
use crate::disk::GroupId;
use crate::metrics::PlaceMetrics;
use crate::replica::View;

pub struct Sighting {
    at: Moment,
    pub has_leader: bool,
    /// Present if the replica leads.
    pub metrics: Option<PlaceMetrics>,
    pub launches: LaunchCounts,
}

impl Scheduler {
    /// A replica that is running is waited for only if its last sighting is `age_max` old, or of another tenure.
    pub fn sightings(
        &mut self,
        view: &View,
        age_max: Duration,
    ) -> impl Iterator<Item = (GroupId, &Sighting)> {
        self.queues.iter_mut().enumerate().filter_map(move |(slot, queue)| {
            let queue = queue.as_deref_mut()?;
            let is_recent = queue.sighting.as_ref().is_some_and(|last| {
                last.has_leader
                    && view.now.since(last.at) < age_max
                    && last.metrics.as_ref().map(|it| it.term) == queue.summary.leading_term
            });
            let replica =
                if is_recent { queue.replica.try_lock() } else { Some(queue.replica.lock()) };
            if let Some(replica) = replica {
                let (at, has_leader) = (view.now, replica.serving_leader(view).is_some());
                let (metrics, launches) = (replica.metrics(at), replica.launch_counts());
                queue.sighting = Some(Sighting { at, has_leader, metrics, launches });
            }
            Some((GroupId::of_slot(slot), queue.sighting.as_ref()?))
        })
    }
}
