//! Finds out whose a token is.

use std::sync::Arc;
use std::time::Duration;

use waypoint_api::{Code, Problem, Role};
use waypoint_config::{Authorities, Cluster, Token};
use waypoint_node::{AccessEdit, Edit, Owner, Request, SealKey, TokenHash};

use super::caller::{Caller, revoked};
use super::founding::{self, WITHOUT_A_MAP};
use super::gateway::Gateway;
use super::passes::Passes;

const ADOPTION_INTERVAL: Duration = Duration::from_millis(200);
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(2);

/// What a node trusts besides the map.
pub struct Trust {
    authorities: Authorities,
    /// Of `operator.token`, if the directory still has it. It counts only while the map has no operator.
    old_token: Option<TokenHash>,
    pub passes: Passes,
}

impl Trust {
    pub fn read(cluster: &Cluster) -> Result<Trust, waypoint_config::Error> {
        let old_token = cluster.token().ok().map(|token| token.hash());
        Ok(Trust { authorities: cluster.authorities()?, old_token, passes: Passes::default() })
    }
}

/// A node that has just started may have an old map, so it admits nobody but an operator until that is
/// confirmed. An operator may have to repair the cluster first.
pub async fn identify(gateway: &Gateway, offered: &str, path: &str) -> Result<Caller, Problem> {
    let wrong = || Problem::new(Code::Unauthorized, "the token is wrong");
    let not_yet = |what| Problem::new(Code::Unavailable, format!("{} {what}", gateway.me));
    let token = gateway.trust.passes.resolve(offered)?;
    let known = look_up(gateway, &token)?.or_else(|| admit_signed(gateway, &token, path));
    if let Some(operator) = known.filter(|caller| caller.owner().is_none()) {
        return Ok(operator);
    }
    let is_confirmed = gateway.node.is_map_confirmed().await;
    match look_up(gateway, &token)? {
        Some(caller) if is_confirmed || caller.owner().is_none() => Ok(caller),
        _ if gateway.node.map().is_placeholder() => Err(lacks_a_map(gateway)),
        _ if !is_confirmed => Err(not_yet("waits for other nodes to confirm the cluster map")),
        _ if token.was_drawn_for(&gateway.cluster)
            || !gateway.node.map().access.has_an_operator() =>
        {
            Err(not_yet("has not heard of this token yet"))
        }
        _ => Err(wrong()),
    }
}

/// Commits the hash of the operator's token in a cluster that has just been upgraded.
pub async fn adopt_old_token(gateway: Arc<Gateway>) {
    let Some(hash) = gateway.trust.old_token else { return };
    while !gateway.node.map().access.has_an_operator() {
        if !gateway.node.map().is_placeholder() {
            let edit = Request::EditMap(Edit::Access(AccessEdit::Adopt(hash)));
            let _ = tokio::time::timeout(ADOPTION_TIMEOUT, gateway.node.request(edit)).await;
        }
        tokio::time::sleep(ADOPTION_INTERVAL).await;
    }
}

fn look_up(gateway: &Gateway, token: &Token) -> Result<Option<Caller>, Problem> {
    let (map, (old, new)) = (gateway.node.map(), token.halves());
    let Some(grant) = map.access.find(new.hash()).or_else(|| map.access.find(old.hash())) else {
        let is_awaited = gateway.trust.old_token == Some(token.hash())
            && !map.is_placeholder()
            && !map.access.has_an_operator();
        return Ok(is_awaited.then(|| ungranted_operator("operator.token", token)));
    };
    let holder = Arc::new(grant.owner.clone().ok_or_else(revoked)?);
    let caller =
        Caller { holder, token: grant.hash, seal_key: grant.seal_key, version: map.version };
    caller.check_not_revoked(&map).map(|()| Some(caller))
}

/// A signature cannot be revoked, so it opens only routes at which its repetition is harmless.
fn admit_signed(gateway: &Gateway, signed: &Token, path: &str) -> Option<Caller> {
    let token = gateway.trust.authorities.verify(signed)?;
    let own_grant = format!("/v1/tokens/{}", token.hash_text());
    let grant = gateway.node.map().access.find(token.hash()).cloned();
    // A client probes a node that is slow to answer.
    let is_open = [founding::ROUTE, &own_grant, "/v1/health"].contains(&path);
    (is_open && grant.is_none_or(|it| it.owner.is_some()))
        .then(|| ungranted_operator("ca.key", &token))
}

fn ungranted_operator(name: &str, token: &Token) -> Caller {
    let holder = Arc::new(Owner::new(name, Role::Operator));
    Caller { holder, token: token.hash(), seal_key: SealKey([0; 32]), version: 0 }
}

fn lacks_a_map(gateway: &Gateway) -> Problem {
    let message = format!(
        "{} waits to be founded, or has an empty or old disk, and no other node has sent it the cluster map",
        gateway.me
    );
    Problem { code: Code::Unavailable, message, remedy: WITHOUT_A_MAP.to_owned() }
}
