//! `waypoint table`: depot data, in and out as lines of JSON.

use waypoint_client::Client;
use waypoint_client::api::Row;

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::input::Input;
use crate::output;

#[derive(clap::Subcommand)]
pub enum Table {
    /// Create a table at every place
    Create {
        /// The table's name
        name: String,
    },
    /// Write the rows on standard input, a line each: {"place": …, "key": …, "value": …}
    Load {
        /// The table's name
        name: String,
    },
    /// Print a table's rows, as `load` takes them
    Dump {
        /// The table's name
        name: String,
        /// Only this place's rows
        #[arg(long)]
        place: Option<String>,
    },
}

impl Table {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| match self {
            Table::Create { name } => Ok(client.create_table(&name).await?),
            Table::Load { name } => load(&client, &name).await,
            Table::Dump { name, place } => {
                output::json_lines(client.dump(&name, place.as_deref())).await
            }
        })
    }
}

async fn load(client: &Client, table: &str) -> Result<(), Error> {
    let (input, rows) = Input::read(Row::parse);
    client.load(table, rows).await.map_err(|error| input.locate(error))?;
    input.finish()
}
