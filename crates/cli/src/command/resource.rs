//! `waypoint resource`: the names by which agents reach what is outside the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use waypoint_client::Client;
use waypoint_client::api::{Binding, Code, Problem};

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::input::Input;
use crate::output;

const PLACES_AT_ONCE_MAX: usize = 16;
const BLANKS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Subcommand)]
pub enum Resource {
    /// Bind a name at each place on standard input, a line each: {"place": …, "postgres": URL}, or
    /// {"place": …, "http": URL, "headers": {…}, "idempotent": false}
    Bind {
        /// The name that agents give to `rebind`
        name: String,
        /// Do not try to connect first
        #[arg(long)]
        no_check: bool,
    },
    /// Print each place's resources without their secrets, and what is wrong with them
    List {
        /// Only the resources of this name
        name: Option<String>,
    },
    /// Unbind a name. Calls that wait for it raise `NoSuchResource`, or `InDoubt`
    Unbind {
        /// The resource's name
        name: String,
        /// Only at this place [default: all]
        #[arg(long)]
        place: Option<String>,
    },
    /// Accept a database that was restored, and print how many transactions are lost, or will be repeated
    Resume {
        /// The resource's name
        name: String,
        /// The place whose agents wait for it
        #[arg(long)]
        place: String,
    },
}

impl Resource {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| match self {
            Resource::Bind { name, no_check } => bind(&client, &name, !no_check).await,
            Resource::Resume { name, place } => {
                output::write(&output::json_line(&client.resume_resource(&place, &name).await?)?)
            }
            Resource::List { name } => {
                let all = client.resources().await?;
                let mut named =
                    all.resources.iter().filter(|it| name.iter().all(|name| *name == it.name));
                named.try_for_each(|it| output::write(&output::json_line(it)?))?;
                Error::unless_whole(all.error)
            }
            Resource::Unbind { name, place: Some(place) } => {
                Ok(client.unbind(&place, &name).await?)
            }
            Resource::Unbind { name, place: None } => unbind_everywhere(&client, &name).await,
        })
    }
}

/// Says which resources a restored cluster lacks the secrets of, if its places answer soon.
pub async fn name_blanks(client: &Client) {
    let why = waypoint_place::outside::Binding::WHY_BLANK;
    let Ok(Ok(all)) = tokio::time::timeout(BLANKS_TIMEOUT, client.resources()).await else {
        return;
    };
    let blanks = all.resources.iter().filter(|it| it.trouble.as_deref() == Some(why));
    for name in BTreeSet::from_iter(blanks.map(|it| &it.name)) {
        output::note(&format!("calls on `{name}` wait: {why}"));
    }
}

/// Reads all lines first, so that a malformed one binds nothing. Of two for one place, the later stands.
async fn bind(client: &Client, name: &str, check: bool) -> Result<(), Error> {
    let (input, lines) = Input::read(parse_line);
    let lines: Vec<(String, Binding)> = lines.collect().await;
    input.clone().finish()?;
    let at_line =
        |number, problem| input.locate(waypoint_client::Error::BadLine { number, problem });
    let mut by_place = BTreeMap::new();
    for (number, (place, binding)) in (1..).zip(lines) {
        client.check_place(&place).await.map_err(|problem| at_line(number, problem))?;
        by_place.insert(place, binding);
    }
    if by_place.is_empty() {
        return Err(Error::Input("standard input has no binding: see --help".to_owned()));
    }
    let binding = stream::iter(&by_place).map(|(place, it)| client.bind(place, name, it, check));
    Ok(binding.buffer_unordered(PLACES_AT_ONCE_MAX).try_collect().await?)
}

fn parse_line(line: &[u8]) -> Result<(String, Binding), Problem> {
    let binding = Binding::parse(line)?;
    let invalid = |message| Problem::new(Code::Invalid, message);
    waypoint_outside::address_of(&binding.clone().lower()?).map_err(invalid)?;
    Ok((
        binding.place.clone().ok_or_else(|| invalid("a binding needs `place`".to_owned()))?,
        binding,
    ))
}

async fn unbind_everywhere(client: &Client, name: &str) -> Result<(), Error> {
    let all = client.resources().await?;
    let bound = Vec::from_iter(all.resources.iter().filter(|it| it.name == name));
    if bound.is_empty() && all.error.is_none() {
        output::note("no place has a resource of that name");
    }
    let unbinding = stream::iter(bound).map(|it| client.unbind(&it.place, name));
    unbinding.buffer_unordered(PLACES_AT_ONCE_MAX).try_collect::<()>().await?;
    Error::unless_whole(all.error)
}
