//! Granting, listing and revoking tokens. Each change is an edit of the map, and is answered
//! once every node that can be reached has shown that it has the new version.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::Path;
use tokio::time::{Instant, sleep};
use waypoint_api::{Code, Grant, ListedToken, Problem, RevokedToken, Role, Spread, Tokens};
use waypoint_node::{
    AccessEdit, ClusterMap, Edit, METADATA_GROUP, Membership, NodeId, Owner, SealKey, TokenHash,
    TokenTerms,
};
use waypoint_place::Name;

use super::body::{Payload, json};
use super::budgets;
use super::caller::{has_expired, now};
use super::gateway::Call;
use super::guard::Answered;
use super::status::views;

/// How long to wait for all nodes to have the new map. A status request tells a node that its map
/// is old, so a node that answers gets the new map soon afterwards.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// List the tokens that are good now, except an operator's only one, and those that have been revoked or have expired.
#[utoipa::path(get, path = "/v1/tokens", operation_id = "list_tokens",
    tag = "tokens", responses((status = OK, body = Tokens)))]
pub async fn list(call: Call) -> Answered {
    let map = call.edit_map(Edit::Nothing).await?;
    let listed = map.access.grants.iter().filter_map(|grant| {
        let Owner { name, tables, ceilings, terms } =
            grant.owner.as_ref().filter(|it| !has_expired(it))?;
        Some(ListedToken {
            hash: blake3::Hash::from(grant.hash.0).to_string(),
            owner: name.to_string(),
            role: terms.role,
            expires_at: terms.expires_at,
            label: terms.label.clone(),
            ceilings: if terms.role.has_batches() {
                budgets::publish(*ceilings)
            } else {
                Default::default()
            },
            tables: tables.as_ref().map(|tables| tables.iter().map(Name::to_string).collect()),
        })
    });
    let revoked =
        map.access.grants.iter().filter(|grant| grant.owner.as_ref().is_none_or(has_expired));
    let revoked = revoked.map(|grant| RevokedToken {
        hash: blake3::Hash::from(grant.hash.0).to_string(),
        owner: grant.holder.to_string(),
    });
    let mut tokens: Vec<_> = listed.collect();
    if tokens.iter().filter(|token| token.role == Role::Operator).count() == 1 {
        tokens.retain(|token| token.role != Role::Operator);
    }
    Ok(json(&Tokens { tokens, revoked: revoked.collect() }))
}

/// Grant the token that has this hash.
#[utoipa::path(put, path = "/v1/tokens/{hash}", operation_id = "grant_token",
    tag = "tokens", request_body = Grant, responses((status = OK, body = Spread)))]
pub async fn grant(call: Call, Path(hash): Path<String>, mut body: Payload) -> Answered {
    let grant: Grant = body.parse().await?;
    grant.check()?;
    let tables = grant.tables.map(|mut tables| {
        tables.sort();
        tables.dedup();
        tables.into_iter().map(Name::from).collect()
    });
    let map = call.edit_map(Edit::Nothing).await?;
    let owners_tables = || map.access.tables_for_reader(&grant.owner, now());
    let owner = Owner {
        tables: match tables {
            None if grant.role == Role::Reader => {
                owners_tables().map_err(|it| Problem::new(Code::Invalid, it.to_string()))?
            }
            tables => tables,
        },
        name: grant.owner.into(),
        ceilings: budgets::ceilings(grant.ceilings),
        terms: TokenTerms { role: grant.role, expires_at: grant.expires_at, label: grant.label },
    };
    let mut key = SealKey([0; 32]);
    getrandom::fill(&mut key.0).map_err(|error| Problem::new(Code::Internal, error.to_string()))?;
    let edit = AccessEdit::Grant(parse_hash(&hash)?, owner, key, now());
    let map = call.edit_map(Edit::Access(edit)).await?;
    Ok(json(&Spread { unconfirmed: names(&spread(&call, &map).await), error: None }))
}

/// Revoke a token for good.
#[utoipa::path(delete, path = "/v1/tokens/{hash}", operation_id = "revoke_token",
    tag = "tokens", responses((status = OK, body = Spread)))]
pub async fn revoke(call: Call, Path(hash): Path<String>) -> Answered {
    // An owner may have thousands.
    let hashes = hash.split(',').map(parse_hash).collect::<Result<Vec<_>, _>>()?;
    let edit = match hashes[..] {
        [only] => AccessEdit::Revoke(only, now()),
        _ => AccessEdit::RevokeAll(hashes, now()),
    };
    let map = call.edit_map(Edit::Access(edit)).await?;
    let unconfirmed = spread(&call, &map).await;
    let error = (!unconfirmed.is_empty()).then(|| {
        let state = match survives_refounding(&map, &unconfirmed) {
            true => "the token is revoked, but",
            false => "too few nodes have confirmed the revocation to be sure that it lasts:",
        };
        let message = format!(
            "{state} these nodes did not confirm it, and may go on accepting it until they hear \
             from another: {}",
            names(&unconfirmed).join(", ")
        );
        let remedy = "start or remove those nodes, and then revoke it again".to_owned();
        Problem { code: Code::Unavailable, message, remedy }
    });
    Ok(json(&Spread { unconfirmed: names(&unconfirmed), error }))
}

/// Waits for the nodes to have this map, and returns those that have not shown that they do.
async fn spread(call: &Call, map: &Arc<ClusterMap>) -> Vec<NodeId> {
    let deadline = Instant::now() + SPREAD_TIMEOUT;
    loop {
        let views = views(&call.gateway, map).await;
        let is_behind = |view: &waypoint_node::Status| view.map_version < map.version;
        if !views.iter().flatten().any(is_behind) || Instant::now() >= deadline {
            let is_unconfirmed = |node: &NodeId| {
                map.membership(*node) != Membership::Removed
                    && views[node.0 as usize].as_ref().is_none_or(is_behind)
            };
            return map.node_ids().filter(is_unconfirmed).collect();
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn names(nodes: &[NodeId]) -> Vec<String> {
    nodes.iter().map(NodeId::to_string).collect()
}

/// If most of the metadata group's nodes are destroyed, the other nodes found it again from their own maps.
/// A change outlasts that if one of those has it, or the whole group has, or is the cluster.
fn survives_refounding(map: &ClusterMap, unconfirmed: &[NodeId]) -> bool {
    let (group, removed) = (map.replicas(METADATA_GROUP), map.removed());
    let others = || map.node_ids().filter(|it| !group.contains(it) && !removed.contains(it));
    let has_it = |node: NodeId| !unconfirmed.contains(&node);
    others().next().is_none() || others().any(has_it) || group.iter().copied().all(has_it)
}

/// The error does not include the text, because the caller may have given the token itself by
/// mistake.
pub fn parse_hash(text: &str) -> Result<TokenHash, Problem> {
    let invalid = |_| Problem::new(Code::Invalid, "a token's hash is 64 hexadecimal digits");
    Ok(TokenHash(blake3::Hash::from_hex(text).map_err(invalid)?.into()))
}
