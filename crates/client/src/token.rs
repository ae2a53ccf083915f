//! Granting and revoking owners' tokens. The secret is drawn here, and only its hash is sent, so a
//! grant can be repeated like any other request.

use hyper::Method;
use waypoint_config::Token;

use crate::api::{Grant, Spread, Tokens};
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Result};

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

    /// Returns once every node that can be reached refuses the token.
    pub async fn revoke_token(&self, hash: &str) -> Result<Spread> {
        self.call(&mut Route::anywhere(), &Request::new(Method::DELETE, &["tokens", hash])).await
    }
}
