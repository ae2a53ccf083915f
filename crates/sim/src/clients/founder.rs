//! The simulated operator's first command, which founds the cluster as `crates/client` does. It runs beside every
//! script, so faults may strike at any point of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use waypoint_node::{METADATA_GROUP, Request, Response};

use crate::sim::Sim;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const NODE_TIMEOUT: Duration = Duration::from_millis(500);
const LATE_NODES_WAIT: Duration = Duration::from_secs(2);

pub async fn found(sim: &Sim) {
    let (described, mut late_at) = (&sim.scenario.map, None);
    loop {
        let ask = async |node| {
            let request = Request::Found(sim.used_ticket.get().cloned());
            match sim.ask(node, request, NODE_TIMEOUT).await? {
                Response::Founding { disk, is_founded } => Some((node, (disk?, is_founded))),
                response => panic!("founding was answered with {response:?}"),
            }
        };
        let answers = join_all(described.node_ids().map(ask)).await;
        let answers = BTreeMap::from_iter(answers.into_iter().flatten());
        let has_map = |node| answers.get(&node).is_some_and(|(_, is_founded)| *is_founded);
        if described.configuration(METADATA_GROUP).is_quorum(has_map)
            || sim.map().version > described.version
        {
            return;
        }
        let disks = answers.iter().map(|(node, (disk, _))| (*node, *disk)).collect();
        if let Some(map) = described.founded_on(&disks).filter(|_| sim.used_ticket.get().is_none())
        {
            let are_some_late = *late_at.get_or_insert(sim.now() + LATE_NODES_WAIT) <= sim.now();
            if are_some_late {
                sim.reach("founding: without some nodes");
            }
            if are_some_late || disks.len() == map.nodes.len() {
                sim.used_ticket.get_or_init(|| Arc::new(map));
                continue;
            }
        }
        sim.sleep(POLL_INTERVAL).await;
    }
}
