//! Ending a rolling upgrade.

use waypoint_api::{Code, Finalized, Problem, name_some};
use waypoint_node::{ClusterMap, Edit, NodeId, Status};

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
