//! Waiting until any one node can safely be stopped, as a rolling restart must.
//!
//! It is not enough that every place serves, because a place also serves with two replicas of
//! three. A replica that has restarted takes no part until both of the others have answered it. So
//! if a node is stopped before the previous one has recovered, the places that the two share stop
//! serving until the node is back.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use waypoint_map::{ClusterMap, Membership};
use waypoint_place::VERSION_14;

use crate::api::{NodeStatus, Status, name_some};
use crate::{Client, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The wait is reported only after this time, by which an ordinary restart has finished.
const REPORT_AFTER: Duration = Duration::from_secs(2);

impl Client {
    /// Returns once any one node could be stopped, with the status that showed it.
    pub async fn wait_until_healthy(&self) -> Result<Status> {
        let started = Instant::now();
        loop {
            let status = self.status().await?;
            let (mut problem, map) = (describe_problem(&status), self.map().await);
            if problem.is_none() {
                problem = unfinished_change(&self.map_if_put_back().await.unwrap_or(map));
            }
            match problem {
                Some(_) if started.elapsed() < REPORT_AFTER => {}
                Some(awaited) => self.report_waiting(&awaited),
                None => return self.wait_for_service().await.map(|()| status),
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Describes what the cluster is waiting for, if anything. Causes are checked before their effects.
fn describe_problem(status: &Status) -> Option<String> {
    let Status { nodes, places, registries, format, next_format, .. } = status;
    let is_raising = *format < VERSION_14 && *next_format > Some(VERSION_14);
    let of_nodes = |is_ill: fn(&NodeStatus) -> bool, cure| {
        awaited(nodes.iter().filter(|node| is_ill(node)).map(|node| &node.name), cure)
    };
    let idle = places.iter().chain(registries).filter(|place| place.leader.is_none());
    let halted =
        places.iter().chain(registries).filter(|place| place.halted).map(|place| &place.name);
    of_nodes(|node| !node.up, "to be up or removed")
        .or_else(|| of_nodes(|node| node.stopping, "to stop and come back"))
        .or_else(|| of_nodes(|node| node.disk_full || node.disk_short, "to have room on disk"))
        .or_else(|| of_nodes(|node| node.disk_hung, "to have a disk that responds"))
        .or_else(|| of_nodes(|node| !node.cut_off_from.is_empty(), "to reach every peer"))
        .or_else(|| awaited(halted, "to be mended, as `waypoint status` says"))
        .or_else(|| of_nodes(|node| node.recovering != Some(0), "to recover"))
        .or_else(|| awaited(idle.map(|place| &place.name), "to serve"))
        .or_else(|| is_raising.then(|| "the cluster to raise its format".to_owned()))
}

/// Describes an unfinished membership change. A slot whose node was removed counts as a replica
/// that is down, and a restarted replica must hear from a newcomer too.
fn unfinished_change(map: &ClusterMap) -> Option<String> {
    if map.audit.is_some() {
        return Some("the audit after `place accept-loss`, which needs every place".to_owned());
    }
    let assigned = map.groups().flat_map(|group| map.replicas(group));
    let mut memberships = assigned.map(|node| map.membership(*node));
    let is_joining = map.nodes.iter().any(|node| node.membership == Membership::Joining);
    let is_changing = is_joining
        || map.arrivals().next().is_some()
        || memberships.any(|membership| membership != Membership::Member);
    is_changing.then(|| "replicas to move, after a node was added or removed".to_owned())
}

fn awaited<'a>(names: impl Iterator<Item = &'a String>, cure: &str) -> Option<String> {
    let names: Vec<&str> = names.map(String::as_str).collect();
    (!names.is_empty()).then(|| format!("{} {cure}", name_some(&names)))
}
