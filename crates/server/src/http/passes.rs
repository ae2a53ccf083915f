//! A *pass* stands for a token in a link to the console, because a browser keeps that link in its history.
//!
//! It is a random number, which one node remembers for a few minutes. The page exchanges it for the token, and
//! that ends it.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use axum::http::HeaderMap;
use parking_lot::Mutex;
use tokio::time::Instant;
use waypoint_api::{Bearer, Code, Problem};
use waypoint_config::Token;

use super::body::json;
use super::gateway::Call;
use super::guard::{Answered, bearer_token};

const PREFIX: &str = "pass-";
const LIFETIME: Duration = Duration::from_secs(600);
/// For one token. A further one ends the oldest.
const PASSES_MAX: usize = 16;

/// By the hash of their token, oldest first.
#[derive(Default)]
pub struct Passes(Mutex<HashMap<[u8; 32], VecDeque<Pass>>>);

struct Pass {
    /// Its comparison takes constant time.
    hash: blake3::Hash,
    token: String,
    ends_at: Instant,
}

impl Passes {
    /// The token for which a pass stands. A token stands for itself.
    pub fn resolve(&self, offered: &str) -> Result<Token, Problem> {
        let refusal = |message| Problem::new(Code::Unauthorized, message);
        // An owner's name may begin in the same way, but a dot follows it.
        if !offered.starts_with(PREFIX) || offered.contains('.') {
            return Token::parse(offered).ok_or_else(|| refusal("the token is wrong"));
        }
        let (all, hash) = (self.0.lock(), blake3::hash(offered.as_bytes()));
        let pass = all.values().flatten().find(|it| it.hash == hash && Instant::now() < it.ends_at);
        pass.and_then(|it| Token::parse(&it.token)).ok_or_else(|| {
            refusal("the link has been used, or is too old. `waypoint console` prints another")
        })
    }

    fn add(&self, pass: &str, holder: [u8; 32], token: &Token) {
        let (mut all, now) = (self.0.lock(), Instant::now());
        all.retain(|_, own| own.back().is_some_and(|it| now < it.ends_at));
        let own = all.entry(holder).or_default();
        own.drain(..own.len().saturating_sub(PASSES_MAX - 1));
        let (hash, token) = (blake3::hash(pass.as_bytes()), token.expose().to_owned());
        own.push_back(Pass { hash, token, ends_at: now + LIFETIME });
    }

    fn end(&self, pass: &str, holder: [u8; 32]) {
        let hash = blake3::hash(pass.as_bytes());
        self.0.lock().entry(holder).and_modify(|own| own.retain(|it| it.hash != hash));
    }
}

/// Get a pass, which this node accepts in place of the caller's token for ten minutes.
#[utoipa::path(post, path = "/v1/passes", operation_id = "issue_pass",
    tag = "tokens", responses((status = OK, body = Bearer)))]
pub async fn issue(call: Call, headers: HeaderMap) -> Answered {
    let passes = &call.gateway.trust.passes;
    // The other half of a pair could be any text, of any length.
    let (old, new) = passes.resolve(bearer_token(&headers)?)?.halves();
    let token = if new.hash() == call.caller.token { new } else { old };
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes).map_err(|error| Problem::new(Code::Internal, error.to_string()))?;
    let pass = format!("{PREFIX}{:032x}", u128::from_le_bytes(bytes));
    passes.add(&pass, call.caller.token.0, &token);
    Ok(json(&Bearer { token: pass }))
}

/// Exchange the pass that this request shows for its token, which ends the pass.
#[utoipa::path(post, path = "/v1/passes/redeem", operation_id = "redeem_pass",
    tag = "tokens", responses((status = OK, body = Bearer)))]
pub async fn redeem(call: Call, headers: HeaderMap) -> Answered {
    let (passes, offered) = (&call.gateway.trust.passes, bearer_token(&headers)?);
    let token = passes.resolve(offered)?.expose().to_owned();
    passes.end(offered, call.caller.token.0);
    Ok(json(&Bearer { token }))
}
