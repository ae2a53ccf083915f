//! The one route that a node serves before it has a map.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use waypoint_api::{Code, Found, Founding, Problem};
use waypoint_node::{ClusterMap, Request, Response};

use super::body::{Payload, json};
use super::gateway::{Call, unexpected};
use super::guard::Answered;

pub const ROUTE: &str = "/v1/founding";

/// What an operator does about a node that has no map.
pub const WITHOUT_A_MAP: &str = "if the cluster is new, start its nodes and run `waypoint cluster found` \
    with the very directory that `cluster init` made, and not a copy. Otherwise start the other nodes, on \
    their right disks. If every disk is gone, so are all tables, agents and tokens: make a new cluster with \
    `waypoint cluster init` or `cluster restore`";

/// Ask this node for the id of its disk, or give it a new cluster's first map.
///
/// It takes the map only if it has none, and the map names its disk.
#[utoipa::path(post, path = ROUTE, operation_id = "found",
    tag = "members", request_body = Found, responses((status = OK, body = Founding)))]
pub async fn found(call: Call, mut body: Payload) -> Answered {
    let Found { map } = body.parse().await?;
    let decode = |text| {
        let map = BASE64_STANDARD.decode(text).ok().and_then(|bytes| ClusterMap::decode(&bytes));
        map.map(Arc::new).ok_or_else(|| Problem::new(Code::Invalid, "`map` is no encoded map"))
    };
    match call.gateway.node.request(Request::Found(map.map(decode).transpose()?)).await {
        Response::Founding { disk, is_founded } => {
            Ok(json(&Founding { disk, founded: is_founded }))
        }
        _ => Err(unexpected().into()),
    }
}
