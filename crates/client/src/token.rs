//! Granting and revoking tokens. The secret is drawn here, and only its hash is sent, so a
//! grant can be repeated like any other request.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use hyper::Method;
use tokio::time::{Instant, sleep};
use waypoint_config::Token;

use crate::api::{AuditEntry, AuditLog, Grant, Spread, Tokens};
use crate::request::{Request, RetryReason};
use crate::route::Route;
use crate::{Client, Result};

/// For so long a revocation is repeated, so that a node that is only slow does not count as down.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(4);
const REVOKED_AT_ONCE: usize = 64;
const AUDIT_REQUESTS_MAX: usize = 16;
const AUDIT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Client {
    /// The hash of the token that this client shows.
    pub fn token_hash(&self) -> String {
        self.nodes.token.hash_text()
    }

    /// Generates a token. The cluster does not accept it until it is granted. Its mark depends on the cluster's
    /// format, so call [`Client::latest_map`] first.
    pub fn draw_token(&self, grant: &Grant) -> Result<Token> {
        grant.check()?;
        let owner = grant.role.has_batches().then_some(&*grant.owner);
        Ok(Token::draw_for(self.nodes.cluster(), &self.nodes.map_cache().map, owner)?)
    }

    pub async fn grant_token(&self, token: &Token, grant: &Grant) -> Result<Spread> {
        let hash = token.hash_text();
        let request = Request::new(Method::PUT, &["tokens", &hash]).with(grant);
        self.call(&mut Route::anywhere().for_a_change(), &request).await
    }

    /// Lists the tokens that are currently valid, and those that have been revoked.
    pub async fn tokens(&self) -> Result<Tokens> {
        self.call(&mut Route::anywhere(), &Request::new(Method::GET, &["tokens"])).await
    }

    /// Every node's audit log in the order of time, and the names of the nodes that did not give theirs.
    pub async fn audit_log(&self) -> Result<(Vec<AuditEntry>, Vec<String>)> {
        self.refresh_map().await;
        let (map, request) = (self.nodes.map_cache(), Request::new(Method::GET, &["audit"]));
        let removed = map.map.removed();
        let fetch =
            async |node| self.nodes.send(node, &request, AUDIT_TIMEOUT).await?.whole().await;
        let nodes = stream::iter(map.map.node_ids().filter(|node| !removed.contains(node)));
        let mut logs =
            nodes.map(async |node| (node, fetch(node).await)).buffered(AUDIT_REQUESTS_MAX);
        let (mut all, mut silent) = (Vec::new(), Vec::new());
        while let Some((node, log)) = logs.next().await {
            match log {
                Ok(AuditLog { entries }) => all.extend(entries),
                Err(RetryReason::Refused(it)) if !it.code.is_transient() => return Err(it.into()),
                Err(_) => silent.push(node.to_string()),
            }
        }
        all.sort_by(|a, b| a.time.cmp(&b.time));
        Ok((all, silent))
    }

    /// Revokes the tokens, and returns once every node refuses them. If some nodes do not confirm
    /// that, the answer has an `error`.
    pub async fn revoke_tokens(&self, hashes: &[String]) -> Result<Spread> {
        let revoke = async |hash: &str| -> Result<Spread> {
            let request = Request::new(Method::DELETE, &["tokens", hash]);
            self.call(&mut Route::anywhere().for_a_change(), &request).await
        };
        let mut spread = Spread::default();
        // A node that has a version of the map has every change before it, so the last answer counts.
        for some in hashes.chunks(REVOKED_AT_ONCE) {
            match revoke(&some.join(",")).await {
                // A node of release 0.4 takes one at a time.
                Err(_) if some.len() > 1 => {
                    for hash in some {
                        spread = revoke(hash).await?;
                    }
                }
                answer => spread = answer?,
            }
        }
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
        while spread.error.is_some() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            spread = revoke(&hashes[0]).await?;
        }
        Ok(spread)
    }
}
