//! `waypoint token rotate`: replaces the token in one directory, and leaves those of other operators alone.
//!
//! The tokens that a directory has had share a label. That finds one which has been lost, or which an interrupted
//! rotation has left. The directory of `cluster init` has [`DIRECTORY_LABEL`]. Any other takes its label from the token
//! that it was first given.

use waypoint_client::Client;
use waypoint_client::api::{Grant, ListedToken, Role, Tokens};
use waypoint_config::{Cluster, Token};
use waypoint_map::{ClusterMap, DIRECTORY_LABEL, OPERATOR};

use super::revoke_all;
use crate::connection::{self, ClusterOption};
use crate::error::Error;
use crate::output;

/// In a label, this comes before the start of the first token's hash.
const JOINT: &str = ", after ";
const HASH_DIGITS: usize = 16;
/// This leaves room for those two.
const LABEL_BYTES_KEPT: usize = 64;

/// Wherever this is interrupted, the directory has a token that is as good as before.
pub async fn rotate(named: &ClusterOption, keeps_old: bool) -> Result<(), Error> {
    let mut cluster = Cluster::open(named.required_directory()?)?;
    let _turn = cluster.lock_credentials()?;
    if cluster.ticket()?.is_some() {
        connection::connect(cluster.dir()).await?.found().await?;
    }
    let old = cluster.token().ok().map(|token| token.halves().1.hash_text());
    let (new, grant, map) = grant_successor(named, &cluster, old.as_deref()).await?;
    // A signed token is shown to any node that the directory's map lists.
    if map.removed() != cluster.map().removed() {
        cluster.record_map(map)?;
    }
    cluster.replace_token(&new)?;
    output::note("the operator's new token is in credentials/operator.token");
    let client = connection::connect(cluster.dir()).await?;
    let Tokens { tokens, revoked } = client.tokens().await?;
    let first = grant.label.as_deref().and_then(first_hash_in);
    let was_here =
        |hash: &str| old.as_deref() == Some(hash) || first.is_some_and(|it| hash.starts_with(it));
    let is_earlier = |it: &ListedToken| {
        let is_of_this_line = it.role == Role::Operator && it.label == grant.label;
        it.hash != new.hash_text() && (is_of_this_line || was_here(&it.hash))
    };
    let mut earlier = Vec::from_iter(tokens.into_iter().filter(is_earlier).map(|it| it.hash));
    if keeps_old {
        for hash in earlier {
            output::note(&format!(
                "once nothing uses the old one, run `waypoint token revoke {hash}`"
            ));
        }
        return Ok(());
    }
    // It may have expired by only one node's clock.
    earlier.extend(revoked.into_iter().map(|it| it.hash).filter(|hash| was_here(hash)));
    if earlier.is_empty() { Ok(()) } else { revoke_all(&client, &earlier, earlier.len()).await }
}

/// Returns the directory's next token, its grant, and the latest map.
///
/// The token's mark depends on the cluster's format, and its label on the old token's. That may be lost, so only a new
/// one can ask for them. If it then proves wrong, it is replaced before anybody has seen it.
async fn grant_successor(
    named: &ClusterOption,
    cluster: &Cluster,
    old: Option<&str>,
) -> Result<(Token, Grant, ClusterMap), Error> {
    let id = cluster.id().to_string();
    let first = Token::draw_for(&id, cluster.map(), None)?;
    let authority = match named.token()? {
        None if cluster.has_authority_key() => Some(cluster.sign(&first)?),
        given => given,
    };
    let usual = operators_grant(OPERATOR, DIRECTORY_LABEL.to_owned());
    connection::connect_as(cluster.dir(), authority).await?.grant_token(&first, &usual).await?;
    let client = connect_with(cluster, &first).await?;
    let (map, tokens) = (client.latest_map().await?, client.tokens().await?.tokens);
    let grant = match tokens.iter().find(|it| Some(&*it.hash) == old && it.role == Role::Operator) {
        Some(old) => operators_grant(&old.owner, next_label(old.label.as_deref(), &old.hash)),
        None if cluster.has_authority_key() => usual.clone(),
        None => operators_grant(OPERATOR, next_label(None, &first.hash_text())),
    };
    if grant == usual && !first.is_outdated_by(&id, &map) {
        return Ok((first, grant, map));
    }
    let second = Token::draw_for(&id, &map, None)?;
    client.grant_token(&second, &grant).await?;
    connect_with(cluster, &second).await?.revoke_tokens(&[first.hash_text()]).await?;
    Ok((second, grant, map))
}

async fn connect_with(cluster: &Cluster, token: &Token) -> Result<Client, Error> {
    connection::connect_as(cluster.dir(), Some(token.clone())).await
}

fn operators_grant(owner: &str, label: String) -> Grant {
    Grant { owner: owner.to_owned(), role: Role::Operator, label: Some(label), ..Grant::default() }
}

fn next_label(label: Option<&str>, hash: &str) -> String {
    match label {
        Some(label) if label == DIRECTORY_LABEL || first_hash_in(label).is_some() => {
            label.to_owned()
        }
        _ => {
            let label = label.unwrap_or(DIRECTORY_LABEL);
            let kept = &label[..label.floor_char_boundary(LABEL_BYTES_KEPT)];
            [kept, JOINT, &hash[..HASH_DIGITS]].concat()
        }
    }
}

fn first_hash_in(label: &str) -> Option<&str> {
    let (_, digits) = label.rsplit_once(JOINT)?;
    (digits.len() == HASH_DIGITS && digits.bytes().all(|it| it.is_ascii_hexdigit()))
        .then_some(digits)
}
