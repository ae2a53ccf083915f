//! `waypoint token`: the operator's commands for letting users in, and shutting them out.

mod rotate;

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use waypoint_client::Client;
use waypoint_client::api::{Grant, Role, Tokens};

use crate::budget::Ceilings;
use crate::connection::{self, ClusterOption};
use crate::error::Error;
use crate::local_path::local_path;
use crate::output;

#[derive(clap::Subcommand)]
pub enum Token {
    /// Make a token, and print it. It cannot be shown again
    Create {
        /// The owner's name: letters, digits, `-` and `_`. The roles metrics and operator need none
        owner: Option<String>,
        /// What it may do. A reader sees its owner's batches and tables, and changes nothing
        #[arg(long, value_name = "owner|reader|metrics|operator", default_value = "owner")]
        #[arg(value_parser = |text: &str| serde_json::from_value::<Role>(text.into()))]
        role: Role,
        /// How long it lasts, such as 90d [default: until it is revoked]
        #[arg(long, value_name = "TIME", value_parser = lifetime)]
        expires: Option<Duration>,
        /// What it is for, to be shown by `token list` and `audit`
        #[arg(long, value_name = "TEXT")]
        label: Option<String>,
        // This keeps an owner and its agents out of all other tables. Use it when owners must not
        // see each other's rows. The entry journal/decisions/28-owners-and-fuzzing.md covers owners but not
        // this limit, so no gain was measured, and no reason for its being off is recorded.
        /// The only tables that the owner and its agents may use
        #[arg(long, value_name = "A,B", value_delimiter = ',', num_args = 0..=1)]
        tables: Option<Vec<String>>,
        /// Write it to this new file, with mode 0600, instead of printing it
        #[arg(long, value_name = "FILE", value_parser = local_path())]
        out: Option<PathBuf>,
        #[command(flatten)]
        ceilings: Ceilings,
    },
    /// Put a new operator's token in the cluster's directory, and revoke the one that was there
    ///
    /// With ca.key in the directory, this works even if the token has been lost or revoked.
    Rotate {
        // It lets commands that are running go on. It is off because a token is often replaced for having
        // leaked. Use it for a routine change during a night (journal/decisions/167-credentials.md).
        /// Leave the old token valid, and say how to revoke it later
        #[arg(long)]
        keep_old: bool,
    },
    /// Print the hash, owner, role and limits of each token that is good
    List,
    /// Revoke tokens, and wait until every node refuses them. Exit 1 if some do not confirm it
    Revoke {
        /// A hash from `token list`, or an owner's name for all of its tokens
        #[arg(value_name = "HASH|OWNER")]
        which: String,
    },
}

impl Token {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        match self {
            Token::Create { owner, role, expires, label, tables, out, ceilings } => {
                let (owner, ceilings) = (name_for(role, owner)?, ceilings.limits());
                let now = UNIX_EPOCH.elapsed().unwrap_or_default();
                let expires_at =
                    expires.map(|it| now.saturating_add(it).as_secs_f64().ceil() as u64);
                let grant = Grant { owner, tables, ceilings, role, expires_at, label };
                named.with_client(async |client| create(&client, grant, out).await)
            }
            Token::Rotate { keep_old } => connection::block_on(rotate::rotate(named, keep_old)),
            Token::List => named.with_client(async |client| {
                let tokens = client.tokens().await?.tokens;
                tokens.iter().try_for_each(|token| output::write(&output::json_line(token)?))
            }),
            Token::Revoke { which } => {
                named.with_client(async |client| revoke(&client, which).await)
            }
        }
    }
}

fn name_for(role: Role, given: Option<String>) -> Result<String, Error> {
    match (given, role) {
        (Some(name), _) => Ok(name),
        (None, Role::Operator) => Ok(waypoint_map::OPERATOR.to_owned()),
        (None, Role::Metrics) => Ok("metrics".to_owned()),
        (None, _) => Err(Error::Input("give the name of the token's owner".to_owned())),
    }
}

/// The file comes first, so that a bad path does not leave a token that nobody has.
async fn create(client: &Client, grant: Grant, out: Option<PathBuf>) -> Result<(), Error> {
    grant.check().map_err(waypoint_client::Error::from)?;
    client.latest_map().await?;
    let token = client.draw_token(&grant)?;
    out.iter().try_for_each(|path| token.write(path))?;
    if let Err(error) = client.grant_token(&token, &grant).await {
        // The refusal says more than a failure to tidy up would.
        let _ = out.map(std::fs::remove_file);
        return Err(error.into());
    }
    if out.is_some() { Ok(()) } else { output::write(&format!("{}\n", token.expose())) }
}

/// No message quotes `which`, for someone will give the token itself.
async fn revoke(client: &Client, which: String) -> Result<(), Error> {
    let is_hash = which.len() == 64 && which.bytes().all(|byte| byte.is_ascii_hexdigit());
    if is_hash {
        return revoke_all(client, &[which], 1).await;
    }
    let Tokens { tokens, revoked } = client.tokens().await?;
    let valid = tokens.into_iter().filter(|token| token.owner == which);
    let mut hashes: Vec<String> = valid.map(|token| token.hash).collect();
    if hashes.extract_if(.., |hash| *hash == client.token_hash()).count() > 0 {
        let message =
            "the token that this command uses stays valid: revoke it by its hash, with another";
        if hashes.is_empty() {
            return Err(Error::Input(message.to_owned()));
        }
        output::note(message);
    }
    let valid_count = hashes.len();
    // Some of these have only expired, by one node's clock. For the rest, this finds out how far the revocation has spread.
    let ended = revoked.into_iter().filter(|token| token.owner == which).map(|token| token.hash);
    hashes.extend(ended.filter(|hash| *hash != client.token_hash()));
    if hashes.is_empty() {
        let message = match which == waypoint_map::OPERATOR {
            true => &waypoint_map::AccessError::LastOperator.to_string(),
            false => "no token has that hash or owner: `waypoint token list` shows them",
        };
        return Err(Error::Input(message.to_owned()));
    }
    revoke_all(client, &hashes, if valid_count > 0 { valid_count } else { hashes.len() }).await
}

async fn revoke_all(client: &Client, hashes: &[String], count: usize) -> Result<(), Error> {
    Error::unless_whole(client.revoke_tokens(hashes).await?.error)?;
    output::note(&format!("revoked {}, and every node knows", output::count(count, "token")));
    Ok(())
}

fn lifetime(text: &str) -> std::result::Result<Duration, String> {
    match humantime::parse_duration(text).map_err(|error| error.to_string())? {
        Duration::ZERO => {
            Err("it would expire at once. For a token that lasts, leave this out".into())
        }
        time => Ok(time),
    }
}
