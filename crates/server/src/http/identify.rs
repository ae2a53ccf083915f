//! Finds out whose a token is.

use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use waypoint_api::{COUNTERSIGNATURE_HEADER, Code, Problem, Role};
use waypoint_config::{Authorities, Cluster, Token, token_id};
use waypoint_node::{AccessEdit, Edit, MapTrust, NodeId, Owner, Request, SealKey, TokenHash};

use super::caller::{Caller, revoked};
use super::founding::{self, WITHOUT_A_MAP};
use super::gateway::Gateway;
use super::passes::{self, Passes};

const ADOPTION_INTERVAL: Duration = Duration::from_millis(200);
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(2);

/// What a node trusts besides the map.
pub struct Trust {
    authorities: Authorities,
    /// Of `operator.token`, if the directory still has it. It counts only while the map has no operator.
    old_token: Option<TokenHash>,
    pub passes: Passes,
    /// This node's own, of which a client sees one.
    pub certificates: Vec<Vec<u8>>,
}

impl Trust {
    pub fn read(cluster: &Cluster, me: NodeId) -> Result<Trust, waypoint_config::Error> {
        let old_token = cluster.token().ok().map(|token| token.hash());
        let passes = Passes::new(cluster.node_signer(me)?);
        let certificates = cluster.certificates_of(me)?;
        Ok(Trust { authorities: cluster.authorities()?, old_token, passes, certificates })
    }
}

pub async fn identify(
    gateway: &Gateway,
    offered: &str,
    headers: &HeaderMap,
    path: &str,
) -> Result<Caller, Problem> {
    if passes::is_pass(offered) {
        let hash = passes::resolve(gateway, offered)?;
        let caller = admit(gateway, || look_up(gateway, &[hash]), || false, || false).await?;
        return Ok(Caller { shows_a_pass: true, ..caller });
    }
    let token = Token::parse(offered).ok_or_else(wrong)?;
    let (old, new) = token.halves();
    let hashes = [new.hash(), old.hash()];
    let find = || Ok(look_up(gateway, &hashes)?.or_else(|| admit_signed(gateway, &token, path)));
    let is_backed_by_the_authority = || {
        let authorities = &gateway.trust.authorities;
        let signature = headers.get(COUNTERSIGNATURE_HEADER).and_then(|it| it.to_str().ok());
        authorities.verify(&token).is_some()
            || signature.is_some_and(|it| authorities.have_countersigned(&token, gateway.me, it))
    };
    admit(gateway, find, is_backed_by_the_authority, || token.was_drawn_for(&gateway.cluster)).await
}

/// A node that has just started may have an old map, in which a revoked token is still valid. So it admits an owner only
/// once the map is confirmed. An operator may have to repair the cluster before that, but needs some evidence that is not
/// from this node's disk: the node's own, or that of `ca.key`.
async fn admit(
    gateway: &Gateway,
    find: impl Fn() -> Result<Option<Caller>, Problem>,
    is_backed_by_the_authority: impl Fn() -> bool,
    has_our_mark: impl Fn() -> bool,
) -> Result<Caller, Problem> {
    let needs = |caller: &Caller| match caller.owner() {
        Some(_) => MapTrust::Confirmed,
        None => MapTrust::Corroborated,
    };
    // The trust is read before the map, so that it is never that of a later one.
    let admit_with = |trust| {
        find().map(|found| match found {
            Some(it) if needs(&it) <= trust => Ok(it),
            Some(it) if it.owner().is_none() && is_backed_by_the_authority() => Ok(it),
            found => Err(found.as_ref().map_or(MapTrust::Confirmed, needs)),
        })
    };
    let needed = match admit_with(gateway.node.map_trust())? {
        Ok(caller) => return Ok(caller),
        Err(needed) => needed,
    };
    let trust = gateway.node.await_map_trust(needed).await;
    admit_with(trust)?.map_err(|needed| match needed {
        MapTrust::Corroborated => may_be_revoked(gateway),
        _ => why_unknown(gateway, trust == MapTrust::Confirmed, has_our_mark()),
    })
}

fn may_be_revoked(gateway: &Gateway) -> Problem {
    let message = format!(
        "{} waits for other nodes to confirm the cluster map, and cannot tell whether this token has been revoked",
        gateway.me
    );
    let remedy = "start the other nodes, or give the command with the operator.token of the directory that has ca.key";
    Problem { code: Code::Unavailable, message, remedy: remedy.to_owned() }
}

pub fn why_unknown(gateway: &Gateway, is_confirmed: bool, has_our_mark: bool) -> Problem {
    let not_yet = |what| Problem::new(Code::Unavailable, format!("{} {what}", gateway.me));
    if gateway.node.map().is_placeholder() {
        lacks_a_map(gateway)
    } else if !is_confirmed {
        not_yet("waits for other nodes to confirm the cluster map")
    } else if has_our_mark || !gateway.node.map().access.has_an_operator() {
        not_yet("has not heard of this token yet")
    } else {
        wrong()
    }
}

fn wrong() -> Problem {
    Problem::new(Code::Unauthorized, "the token is wrong")
}

/// The hash of the token with this id, even if that is no longer good.
pub fn find_hash(gateway: &Gateway, id: blake3::Hash) -> Option<TokenHash> {
    let (awaited, map) = (awaited_token(gateway), gateway.node.map());
    let granted = map.access.grants.iter().map(|grant| grant.hash);
    granted.chain(awaited).find(|hash| token_id(*hash) == id)
}

fn awaited_token(gateway: &Gateway) -> Option<TokenHash> {
    let (hash, map) = (gateway.trust.old_token?, gateway.node.map());
    (!map.is_placeholder() && !map.access.has_an_operator()).then_some(hash)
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

/// The first of these that is known counts.
fn look_up(gateway: &Gateway, hashes: &[TokenHash]) -> Result<Option<Caller>, Problem> {
    // Adoption moves a token from the one to the other, so they are read in this order.
    let awaited = awaited_token(gateway);
    let map = gateway.node.map();
    let Some(grant) = hashes.iter().find_map(|hash| map.access.find(*hash)) else {
        let awaited = awaited.filter(|hash| hashes.contains(hash));
        return Ok(awaited.map(|hash| ungranted_operator("operator.token", hash)));
    };
    let holder = Arc::new(grant.owner.clone().ok_or_else(revoked)?);
    let caller = Caller {
        holder,
        token: grant.hash,
        seal_key: grant.seal_key,
        version: map.version,
        shows_a_pass: false,
    };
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
        .then(|| ungranted_operator("ca.key", token.hash()))
}

fn ungranted_operator(name: &str, token: TokenHash) -> Caller {
    let holder = Arc::new(Owner::new(name, Role::Operator));
    Caller { holder, token, seal_key: SealKey([0; 32]), version: 0, shows_a_pass: false }
}

fn lacks_a_map(gateway: &Gateway) -> Problem {
    let message = format!(
        "{} waits to be founded, or has an empty or old disk, and no other node has sent it the cluster map",
        gateway.me
    );
    Problem { code: Code::Unavailable, message, remedy: WITHOUT_A_MAP.to_owned() }
}
