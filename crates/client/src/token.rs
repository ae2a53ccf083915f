//! Granting and revoking owners' tokens. The secret is drawn here, and only its hash is sent, so a
//! grant can be repeated like any other request.

use std::time::Duration;

use hyper::Method;
use tokio::time::{Instant, sleep};
use waypoint_config::Token;

use crate::api::{Grant, Spread, Tokens};
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Result};

/// For so long a revocation is repeated, so that a node that is only slow does not count as down.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Client {
    /// Generates an owner's token. The cluster does not accept it until it is granted.
    pub fn draw_token(&self, grant: &Grant) -> Result<Token> {
        grant.check()?;
        Ok(self.token.issue(&grant.owner)?)
    }

    pub async fn grant_token(&self, token: &Token, grant: &Grant) -> Result<Spread> {
        let hash = blake3::Hash::from(token.hash().0).to_hex();
        let request = Request::new(Method::PUT, &["tokens", &hash]).with(grant);
        self.call(&mut Route::anywhere(), &request).await
    }

    /// Lists the tokens that are currently valid, and those that have been revoked.
    pub async fn tokens(&self) -> Result<Tokens> {
        self.call(&mut Route::anywhere(), &Request::new(Method::GET, &["tokens"])).await
    }

    /// Revokes the tokens, and returns once every node refuses them. If some nodes do not confirm
    /// that, the answer has an `error`.
    pub async fn revoke_tokens(&self, hashes: &[String]) -> Result<Spread> {
        let revoke = async |hash: &str| -> Result<Spread> {
            let request = Request::new(Method::DELETE, &["tokens", hash]);
            self.call(&mut Route::anywhere(), &request).await
        };
        let mut spread = Spread::default();
        for hash in hashes {
            // A node that has a version of the map has every change before it.
            spread = revoke(hash).await?;
        }
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
        while spread.error.is_some() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            spread = revoke(&hashes[0]).await?;
        }
        Ok(spread)
    }
}
