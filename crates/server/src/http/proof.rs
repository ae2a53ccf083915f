//! Shows a client that this node knows its token's hash, before the client sends the token. See [`node_proof`].

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::HeaderMap;
use futures_util::FutureExt;
use serde::Deserialize;
use utoipa::IntoParams;
use waypoint_api::{Code, Problem, Proofs};
use waypoint_config::node_proof;
use waypoint_node::TokenHash;

use super::body::json;
use super::gateway::Gateway;
use super::guard::{Answered, check_cluster, check_not_outgrown};
use super::identify::{find_hash, why_unknown};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Ids {
    /// The token's id.
    #[param(pattern = "^[0-9a-fA-F]{64}$")]
    id: String,
    /// The id of another token, for which a proof will do too.
    #[param(pattern = "^[0-9a-fA-F]{64}$")]
    or: Option<String>,
}

/// Have this node prove that it knows a token's hash.
#[utoipa::path(get, path = "/proof", operation_id = "prove_token", tag = "probes", params(Ids),
    security(()), responses((status = OK, body = Proofs, description = "The proofs, or why there are none.")))]
pub async fn prove(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
    Query(Ids { id, or }): Query<Ids>,
) -> Answered {
    let ids: Result<Vec<_>, _> = [id].into_iter().chain(or).map(blake3::Hash::from_hex).collect();
    let ids = ids.map_err(|_| Problem::new(Code::Invalid, "an id is 64 hexadecimal digits"))?;
    let certificates = gateway.trust.certificates.iter();
    // A refusal's status would be that of release 0.3, which lacks this route.
    Ok(json(&match find(&gateway, &headers, &ids) {
        Ok(hash) => Proofs {
            proofs: certificates.map(|it| node_proof(hash, it).to_string()).collect(),
            error: None,
        },
        Err(problem) => Proofs { proofs: Vec::new(), error: Some(problem) },
    }))
}

/// It fails as a request with an unknown token would.
fn find(
    gateway: &Gateway,
    headers: &HeaderMap,
    ids: &[blake3::Hash],
) -> Result<TokenHash, Problem> {
    check_cluster(gateway, headers)?;
    let find = || ids.iter().find_map(|id| find_hash(gateway, *id));
    if let Some(hash) = find() {
        return Ok(hash);
    }
    check_not_outgrown(gateway, headers)?;
    // It does not wait, because the client has other nodes to ask, or may be about to found this one.
    let is_confirmed = gateway.node.is_map_confirmed().now_or_never() == Some(true);
    find().ok_or_else(|| why_unknown(gateway, is_confirmed, false))
}
