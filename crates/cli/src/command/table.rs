//! `waypoint table`: depot data, in and out as lines of JSON or as CSV.

use std::io::{self, IsTerminal};

use bytesize::ByteSize;
use futures_util::TryStreamExt;
use waypoint_client::Client;
use waypoint_client::api::{Row, TableSize};

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::input::Input;
use crate::progress::count_rows;
use crate::spreadsheet::rows::{Columns, RowReader, print_rows};
use crate::spreadsheet::{Apostrophes, Reading, WithoutRepeats};
use crate::{output, table};

#[derive(clap::Subcommand)]
pub enum Table {
    /// Create a table at every place
    Create {
        /// The table's name
        name: String,
    },
    /// Show each table, with how many rows it has at all places together
    List {
        /// Print a line of JSON for each
        #[arg(long)]
        json: bool,
    },
    /// Print one row's value
    Get {
        /// The table's name
        name: String,
        /// The row's key
        key: String,
        /// The place that has the row
        #[arg(long)]
        place: String,
    },
    /// Write the rows on standard input, a line each: {"place": …, "key": …, "value": …}
    Load(Load),
    /// Print a table's rows, as `load` takes them
    Dump(Dump),
    /// Drop a table at every place
    Drop {
        /// The table's name
        name: String,
        /// Delete its rows too. Without this, it must be empty
        #[arg(long)]
        force: bool,
    },
}

#[derive(clap::Args)]
pub struct Load {
    /// The table's name
    name: String,
    /// Read CSV with a header. The columns other than the place and the key are the row's fields
    #[arg(long)]
    csv: bool,
    #[command(flatten)]
    columns: Columns,
    /// The columns that have numbers. The others are text, so 007 stays 007
    #[arg(long, value_name = "C,…", value_delimiter = ',', requires = "csv")]
    numbers: Vec<String>,
    /// Numbers have a comma before their fraction, as in 19,90, so 1.500 is 1500
    #[arg(long, requires = "numbers")]
    decimal_comma: bool,
    /// Numbers have a point before their fraction, as in 19.90, so 1,500 is 1500
    #[arg(long, requires = "numbers", conflicts_with = "decimal_comma")]
    decimal_point: bool,
    /// What to do with an apostrophe before text that is like a formula, as in '+44 [default: refuse it]
    #[arg(long, value_name = "ACTION", requires = "csv")]
    apostrophes: Option<Apostrophes>,
    /// The line that has the header. Whatever is above it is skipped
    #[arg(long, value_name = "N", requires = "csv")]
    header_line: Option<u64>,
    /// Of two rows with the same place and key, keep the later [default: refuse it]
    #[arg(long, requires = "csv")]
    later_wins: bool,
}

#[derive(clap::Args)]
pub struct Dump {
    /// The table's name
    name: String,
    /// Only this place's rows
    #[arg(long)]
    place: Option<String>,
    /// Print CSV, with a column for each field
    #[arg(long)]
    csv: bool,
    #[command(flatten)]
    columns: Columns,
}

impl Table {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        let reads = matches!(self, Table::List { .. } | Table::Get { .. } | Table::Dump(_));
        let work = async |client: Client| match self {
            Table::Create { name } => Ok(client.create_table(&name).await?),
            Table::List { json } => list(&client.tables().await?, json),
            Table::Get { name, key, place } => match client.get(&place, &name, &key).await? {
                Some(value) => output::write(&output::json_line(&value)?),
                None => Err(Error::Work(format!("{place} has no `{key}` in `{name}`"))),
            },
            Table::Load(load) => load.run(&client).await,
            Table::Dump(dump) => dump.run(&client).await,
            Table::Drop { name, force } => Ok(client.drop_table(&name, force).await?),
        };
        if reads { named.with_reading_client(work) } else { named.with_client(work) }
    }
}

fn list(sizes: &[TableSize], is_json: bool) -> Result<(), Error> {
    if is_json {
        return sizes.iter().try_for_each(|size| output::write(&output::json_line(size)?));
    }
    let row =
        |it: &TableSize| [it.name.clone(), it.rows.to_string(), ByteSize(it.bytes).to_string()];
    output::write(&table::table(["TABLE", "ROWS", "SIZE"], 1, sizes.iter().map(row), usize::MAX))
}

impl Load {
    async fn run(self, client: &Client) -> Result<(), Error> {
        let (input, rows) = if self.csv {
            let mark = self.decimal_comma.then_some(',').or(self.decimal_point.then_some('.'));
            let reading = Reading { header_line: self.header_line, apostrophes: self.apostrophes };
            let places = client.open_places().await.into_iter().collect();
            let rows = RowReader::open(&self.columns, &self.numbers, mark, reading, places);
            let rows = rows.map_err(Error::Input)?;
            match self.later_wins {
                true => Input::read_from(rows),
                false => Input::read_from(WithoutRepeats::new(rows)),
            }
        } else {
            Input::read(Row::parse)
        };
        let rows = count_rows("loading", rows, !io::stdin().is_terminal());
        client.load(&self.name, rows).await.map_err(|error| input.locate(error))?;
        input.finish()
    }
}

impl Dump {
    async fn run(self, client: &Client) -> Result<(), Error> {
        let rows = client.dump(&self.name, self.place.as_deref()).err_into();
        let rows = count_rows("dumping", rows, !io::stdout().is_terminal());
        if self.csv {
            print_rows(&self.columns, rows).await
        } else {
            output::json_lines(rows).await
        }
    }
}
