//! What follows a map's own fields and its milestones when it is encoded. It is left out if it is empty, and is
//! empty before format 15.

use serde::{Deserialize, Serialize};

use crate::ClusterMap;

#[derive(Debug, Serialize, Deserialize)]
pub enum Appended {
    /// By node.
    Zones(Vec<Option<String>>),
}

impl ClusterMap {
    pub(crate) fn appendix(&self) -> Vec<Appended> {
        let zones = || Appended::Zones(self.nodes.iter().map(|node| node.zone.clone()).collect());
        Vec::from_iter(self.has_zones().then(zones))
    }

    pub(crate) fn with_appendix(mut self, appendix: Vec<Appended>) -> ClusterMap {
        for Appended::Zones(zones) in appendix {
            self.nodes.iter_mut().zip(zones).for_each(|(node, zone)| node.zone = zone);
        }
        self
    }
}
