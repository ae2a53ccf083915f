//! A *pass* stands for a token in the console, which never keeps a token: whoever takes the port of a stopped node
//! gets all that the page sends or has stored.
//!
//! A pass is good at one node, until that node's process or the token ends. It opens only the console's routes, and
//! the node keeps only the token's hash for it. There are three kinds:
//!
//! - A *link's* pass is good for a few minutes, because a browser keeps the link in its history. The page redeems it.
//! - A *session's* pass is what the page gets for that.
//! - An *onward* pass is a link's pass that another node has signed, for a console whose own node stops answering.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::{Duration, UNIX_EPOCH};

use axum::http::HeaderMap;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use waypoint_api::{Bearer, Code, OnwardPass, OnwardPasses, Problem};
use waypoint_config::{NodeSigner, Signed, token_id};
use waypoint_node::{NodeId, TokenHash};

use super::body::{Done, done, json};
use super::gateway::{Call, Gateway};
use super::guard::{Answered, bearer_token};
use super::identify::find_hash;

const PREFIX: &str = "pass-";
const ONWARD_PREFIX: &str = "pass-onward-";
const LINK_LIFETIME: Duration = Duration::from_secs(600);
/// From its last use.
const SESSION_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
const ONWARD_LIFETIME: Duration = Duration::from_secs(3600);
/// For one token. A further pass ends the one of its kind that would end first.
const LINKS_MAX: usize = 16;
const SESSIONS_MAX: usize = 64;
const ONWARD_NODES_MAX: usize = 16;

pub struct Passes {
    signer: NodeSigner,
    started_at: Duration,
    /// By the hash of their token.
    all: Mutex<HashMap<[u8; 32], OfToken>>,
}

#[derive(Default)]
struct OfToken {
    links: VecDeque<Pass>,
    sessions: VecDeque<Pass>,
    /// The latest onward passes that have been redeemed. Once it is full, all that are older count as redeemed.
    redeemed: BTreeSet<Serial>,
}

struct Pass {
    /// Its comparison takes constant time.
    hash: blake3::Hash,
    ends_at: Instant,
}

/// What the signature of an onward pass covers.
#[derive(Serialize, Deserialize)]
struct Onward {
    to: NodeId,
    token_id: [u8; 32],
    serial: Serial,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Serial {
    /// Since 1970, by the signer's clock.
    issued_at: Duration,
    random: u128,
}

pub fn is_pass(offered: &str) -> bool {
    // An owner's name may begin in the same way, but a dot follows it.
    offered.starts_with(PREFIX) && !offered.contains('.')
}

/// The hash of the token for which a pass stands.
pub fn resolve(gateway: &Gateway, pass: &str) -> Result<TokenHash, Problem> {
    let passes = &gateway.trust.passes;
    let found = match open_onward(gateway, pass) {
        Some((token, serial)) => {
            let all = passes.all.lock();
            all.get(&token.0).is_none_or(|own| own.may_redeem(serial)).then_some(token)
        }
        None => passes.find(pass),
    };
    found.ok_or_else(ended)
}

fn ended() -> Problem {
    let message = "the link has been used or is too old, or its session has ended, as all do when their node \
                   restarts. `waypoint console` prints another";
    Problem::new(Code::Unauthorized, message)
}

fn open_onward(gateway: &Gateway, pass: &str) -> Option<(TokenHash, Serial)> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(pass.strip_prefix(ONWARD_PREFIX)?).ok()?;
    let (passes, signed) = (&gateway.trust.passes, postcard::from_bytes::<Signed>(&bytes).ok()?);
    let Onward { to, token_id, serial } =
        postcard::from_bytes(passes.signer.verify(&signed)?).ok()?;
    // One that is older than this process may have gone to whoever had the port meanwhile.
    let earliest = passes.started_at.max(since_1970().saturating_sub(ONWARD_LIFETIME));
    let is_good = to == gateway.me
        && serial.issued_at >= earliest
        && !gateway.node.map().removed().contains(&signed.signer);
    Some((find_hash(gateway, token_id.into()).filter(|_| is_good)?, serial))
}

impl Passes {
    pub fn new(signer: NodeSigner) -> Passes {
        Passes { signer, started_at: since_1970(), all: Mutex::default() }
    }

    fn find(&self, pass: &str) -> Option<TokenHash> {
        let (hash, now) = (blake3::hash(pass.as_bytes()), Instant::now());
        let is_it = |it: &Pass| it.hash == hash && now < it.ends_at;
        self.all.lock().iter_mut().find_map(|(token, own)| {
            let session = own.sessions.iter_mut().find(|it| is_it(it));
            let renewed = session.map(|it| it.ends_at = now + SESSION_LIFETIME);
            (renewed.is_some() || own.links.iter().any(is_it)).then_some(TokenHash(*token))
        })
    }

    fn with<T>(&self, token: TokenHash, action: impl FnOnce(&mut OfToken) -> T) -> T {
        action(self.all.lock().entry(token.0).or_default())
    }
}

impl OfToken {
    fn may_redeem(&self, serial: Serial) -> bool {
        let is_forgotten =
            self.redeemed.len() >= SESSIONS_MAX && self.redeemed.first() > Some(&serial);
        !is_forgotten && !self.redeemed.contains(&serial)
    }

    fn redeem(&mut self, serial: Serial) -> bool {
        let is_new = self.may_redeem(serial) && self.redeemed.insert(serial);
        if self.redeemed.len() > SESSIONS_MAX {
            self.redeemed.pop_first();
        }
        is_new
    }
}

fn add(passes: &mut VecDeque<Pass>, max: usize, lifetime: Duration) -> Result<Bearer, Problem> {
    let pass = format!("{PREFIX}{:032x}", random()?);
    passes.make_contiguous().sort_by_key(|it| it.ends_at);
    passes.drain(..passes.len().saturating_sub(max - 1));
    passes.push_back(Pass {
        hash: blake3::hash(pass.as_bytes()),
        ends_at: Instant::now() + lifetime,
    });
    Ok(Bearer { token: pass })
}

/// Returns whether it was there.
fn remove(passes: &mut VecDeque<Pass>, pass: &str) -> bool {
    let hash = blake3::hash(pass.as_bytes());
    passes.iter().position(|it| it.hash == hash).and_then(|at| passes.remove(at)).is_some()
}

fn random() -> Result<u128, Problem> {
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes).map_err(internal)?;
    Ok(u128::from_le_bytes(bytes))
}

fn internal(error: impl ToString) -> Problem {
    Problem::new(Code::Internal, error.to_string())
}

fn since_1970() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Get a pass for a link to this node's console. It is good for ten minutes.
#[utoipa::path(post, path = "/v1/passes", operation_id = "issue_pass",
    tag = "tokens", responses((status = OK, body = Bearer)))]
pub async fn issue(Call { gateway, caller, .. }: Call) -> Answered {
    let issue = |own: &mut OfToken| add(&mut own.links, LINKS_MAX, LINK_LIFETIME);
    Ok(json(&gateway.trust.passes.with(caller.token, issue)?))
}

/// Get a pass for a session of the console. If the request shows a link's pass, that ends it.
#[utoipa::path(post, path = "/v1/passes/redeem", operation_id = "redeem_pass",
    tag = "tokens", responses((status = OK, body = Bearer)))]
pub async fn redeem(Call { gateway, caller, .. }: Call, headers: HeaderMap) -> Answered {
    let offered = bearer_token(&headers)?;
    let onward = open_onward(&gateway, offered);
    let redeem = |own: &mut OfToken| {
        let is_good = match onward {
            Some((_, serial)) => own.redeem(serial),
            None => !caller.shows_a_pass || remove(&mut own.links, offered),
        };
        is_good.then(|| add(&mut own.sessions, SESSIONS_MAX, SESSION_LIFETIME)).ok_or_else(ended)?
    };
    Ok(json(&gateway.trust.passes.with(caller.token, redeem)?))
}

/// End the session whose pass this request shows.
#[utoipa::path(post, path = "/v1/passes/end", operation_id = "end_session",
    tag = "tokens", responses((status = OK, body = Done)))]
pub async fn end(Call { gateway, caller, .. }: Call, headers: HeaderMap) -> Answered {
    let offered = bearer_token(&headers)?;
    gateway.trust.passes.with(caller.token, |own| remove(&mut own.sessions, offered));
    Ok(done())
}

/// Get passes for links to the consoles of other nodes. Each is good for an hour, unless its node restarts.
#[utoipa::path(post, path = "/v1/passes/onward", operation_id = "issue_onward_passes",
    tag = "tokens", responses((status = OK, body = OnwardPasses)))]
pub async fn onward(Call { gateway, caller, .. }: Call) -> Answered {
    let map = gateway.node.map();
    let removed = map.removed();
    let mut others =
        Vec::from_iter(map.node_ids().filter(|it| *it != gateway.me && !removed.contains(it)));
    let condition = gateway.condition().await;
    let seems_down = |node: &NodeId| {
        let mut unreachable = condition.iter().flat_map(|it| &it.unreachable);
        map.down.contains(node) || unreachable.any(|it| it.node == *node)
    };
    others.sort_by_key(seems_down);
    let issue = |to: NodeId| -> Result<OnwardPass, Problem> {
        let serial = Serial { issued_at: since_1970(), random: random()? };
        let onward = Onward { to, token_id: token_id(caller.token).into(), serial };
        let statement = postcard::to_stdvec(&onward).map_err(internal)?;
        let signed = gateway.trust.passes.signer.sign(statement).map_err(internal)?;
        let text = BASE64_URL_SAFE_NO_PAD.encode(postcard::to_stdvec(&signed).map_err(internal)?);
        let token = format!("{ONWARD_PREFIX}{text}");
        Ok(OnwardPass { node: to.to_string(), token, seems_down: seems_down(&to) })
    };
    let passes = others.into_iter().take(ONWARD_NODES_MAX).map(issue).collect::<Result<_, _>>()?;
    Ok(json(&OnwardPasses { passes }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_onward_pass_stays_redeemed_after_it_is_forgotten() {
        let serial = |seconds| Serial { issued_at: Duration::from_secs(seconds), random: 0 };
        let (mut own, all) = (OfToken::default(), 1..=3 * SESSIONS_MAX as u64);
        assert!(own.redeem(serial(1)) && own.redeem(serial(0)));
        assert!(all.clone().skip(1).all(|it| own.redeem(serial(it))));
        assert_eq!(own.redeemed.len(), SESSIONS_MAX);
        assert!(!all.into_iter().any(|it| own.redeem(serial(it))));
    }
}
