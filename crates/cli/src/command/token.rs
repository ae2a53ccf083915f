//! `waypoint token`: the operator's commands for letting owners in, and shutting them out.

use std::path::PathBuf;

use waypoint_client::Client;
use waypoint_client::api::{Grant, Tokens};

use crate::budget::Ceilings;
use crate::connection::ClusterOption;
use crate::error::Error;
use crate::output;

#[derive(clap::Subcommand)]
pub enum Token {
    /// Make a token for an owner, and print it. It cannot be shown again
    Create {
        /// The owner's name: letters, digits, `-` and `_`
        owner: String,
        // This keeps an owner and its agents out of all other tables. Use it when owners must not
        // see each other's rows. The entry journal/decisions/28-owners-and-fuzzing.md covers owners but not
        // this limit, so no gain was measured, and no reason for its being off is recorded.
        /// The only tables that the owner and its agents may use
        #[arg(long, value_name = "A,B", value_delimiter = ',', num_args = 0..=1)]
        tables: Option<Vec<String>>,
        /// Write it to this new file, with mode 0600, instead of printing it
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
        #[command(flatten)]
        ceilings: Ceilings,
    },
    /// Print the hash, owner, tables and ceilings of each token that is good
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
        named.with_client(async |client| match self {
            Token::Create { owner, tables, out, ceilings } => {
                create(&client, Grant { owner, tables, ceilings: ceilings.limits() }, out).await
            }
            Token::List => {
                let tokens = client.tokens().await?.tokens;
                tokens.iter().try_for_each(|token| output::write(&output::json_line(token)?))
            }
            Token::Revoke { which } => revoke(&client, which).await,
        })
    }
}

/// The file comes first, so that a bad path does not leave a token that nobody has.
async fn create(client: &Client, grant: Grant, out: Option<PathBuf>) -> Result<(), Error> {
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
    let hashes = if is_hash {
        vec![which]
    } else {
        let Tokens { tokens, revoked } = client.tokens().await?;
        let valid = tokens.into_iter().filter(|token| token.owner == which);
        let valid: Vec<String> = valid.map(|token| token.hash).collect();
        // With none left, this is a repeat, which finds out how far the revocation has spread.
        let revoked = revoked.into_iter().filter(|token| token.owner == which);
        if valid.is_empty() { revoked.map(|token| token.hash).collect() } else { valid }
    };
    if hashes.is_empty() {
        let message = "no token has that hash or owner: `waypoint token list` shows them";
        return Err(Error::Input(message.to_owned()));
    }
    Error::unless_whole(client.revoke_tokens(&hashes).await?.error)?;
    output::note(&format!(
        "revoked {}, and every node knows",
        output::count(hashes.len(), "token")
    ));
    Ok(())
}
