//! Ending a rolling upgrade.

use waypoint_api::{Code, Finalized, Problem, name_some};
use waypoint_node::{ClusterMap, Edit, NodeId, Status};
use waypoint_place::VERSION_15;

use super::body::json;
use super::gateway::Call;
use super::guard::Answered;
use super::status::views;

/// Switch the cluster to the newest format of the release that its nodes run.
///
/// Every node must be up, and run such a release. Afterwards none can go back to an earlier one.
#[utoipa::path(post, path = "/v1/upgrade/finalize", operation_id = "finalize_upgrade",
    tag = "members", responses((status = OK, body = Finalized)))]
pub async fn finalize(call: Call) -> Answered {
    let map = call.edit_map(Edit::Nothing).await?;
    let views = views(&call.gateway, &map).await;
    let format = supported(&map, &views).filter_map(|it| it.1).fold(map.cluster_version, u8::max);
    let behind = supported(&map, &views).filter(|it| it.1 != Some(format));
    let behind: Vec<String> = behind.map(|it| it.0.to_string()).collect();
    if !behind.is_empty() {
        let names = name_some(&behind);
        let message = format!("these nodes are down, or do not support format {format}: {names}");
        return Err(call
            .refuse_for_good(&map, Problem::new(Code::NodesBehind, message))
            .await
            .into());
    }
    call.check_not_paused()?;
    Ok(json(&Finalized {
        format: call.edit_map(Edit::RaiseVersion(format)).await?.cluster_version,
    }))
}

impl Call {
    /// Whether every node knows what format 15 has added. It is false for a moment longer than it need be.
    pub fn is_finalized(&self) -> bool {
        self.directory().cluster_version >= VERSION_15
    }

    /// Refuses a feature of format 15, unless the cluster has that format.
    pub async fn check_finalized(&self, feature: &str) -> Result<(), Problem> {
        if self.is_finalized() || self.current_directory().await?.cluster_version >= VERSION_15 {
            return Ok(());
        }
        let message = format!("{feature} cannot be used until the cluster's upgrade is finalized");
        let remedy = "run `waypoint upgrade finalize` once every node has this release".to_owned();
        Err(Problem { remedy, ..Problem::new(Code::Invalid, message) })
    }
}

pub fn next_format(map: &ClusterMap, views: &[Option<Status>]) -> Option<u8> {
    supported(map, views).map(|it| it.1).min()?.filter(|it| *it > map.cluster_version)
}

/// Each node's newest format, if it has answered.
fn supported(
    map: &ClusterMap,
    views: &[Option<Status>],
) -> impl Iterator<Item = (NodeId, Option<u8>)> {
    let removed = map.removed();
    let all = map.node_ids().zip(views).filter(move |(node, _)| !removed.contains(node));
    all.map(|(node, view)| (node, view.as_ref().map(|view| view.newest_version)))
}
