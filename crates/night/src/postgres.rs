//! A night whose inventories are in PostgreSQL: filling and binding the databases, and inspecting them afterwards.
//!
//! The depots are dealt out to the databases in turn. The night replaces the schema `waypoint_night` in each.

use futures_util::future::try_join_all;
use tokio_postgres::Client as Connection;
use waypoint_client::Client;
use waypoint_client::api::Binding;
use waypoint_local::Postgres;

use crate::Error;
use crate::checker::{Checker, Violation};
use crate::workload::{Workload, sku_key};

const RESOURCE: &str = "night_db";
const CORES_PER_SERVER: usize = 4;
const SERVERS_MAX: usize = 8;

const CREATE: &str = "drop schema if exists waypoint_night cascade; create schema waypoint_night; \
    create table waypoint_night.stock (depot text, sku text, qty bigint, rev bigint, primary key (depot, sku)); \
    create table waypoint_night.ledger (depot text, sku text, rev bigint, correction bigint)";
const FILL: &str =
    "insert into waypoint_night.stock select $1, unnest($2::text[]), unnest($3::bigint[]), 0";
const DUMP: &str = "select sku, json_build_object('qty', qty, 'rev', rev)::text from waypoint_night.stock where depot = $1";
/// The checker shows that a row's `rev` is the number of its visits.
const WRONG_LEDGERS: &str = "select depot, sku from waypoint_night.stock full join \
    (select depot, sku, count(*) as lines, count(distinct rev) as revs from waypoint_night.ledger group by 1, 2) as counted \
    using (depot, sku) where rev is distinct from coalesce(lines, 0) or lines <> revs";

pub struct Databases {
    urls: Vec<String>,
    _servers: Vec<Postgres>,
}

impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Error {
        Error::Database(error.as_db_error().map_or(error.to_string(), ToString::to_string))
    }
}

impl Databases {
    /// The databases with these URLs, or if there is none, servers on this machine that last as long as the value.
    pub fn new(urls: Vec<String>, depots: usize) -> Result<Databases, Error> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let count = if urls.is_empty() {
            cores.div_ceil(CORES_PER_SERVER).min(SERVERS_MAX).min(depots)
        } else {
            0
        };
        let servers: Result<Vec<_>, _> = (0..count).map(|_| Postgres::start()).collect();
        let servers = servers.map_err(|error| Error::Database(error.to_string()))?;
        Ok(Databases {
            urls: urls.into_iter().chain(servers.iter().map(Postgres::url)).collect(),
            _servers: servers,
        })
    }

    pub(crate) async fn stock(&self, client: &Client, workload: &Workload) -> Result<(), Error> {
        self.for_each(workload, async |url, connection, depots| {
            connection.batch_execute(CREATE).await?;
            let binding = Binding { postgres: Some(url.to_owned()), ..Binding::default() };
            for (depot, name) in depots {
                let skus = 0..workload.skus_at(depot);
                let quantities =
                    Vec::from_iter(skus.clone().map(|sku| workload.opening_quantity(depot, sku)));
                connection
                    .execute(FILL, &[name, &Vec::from_iter(skus.map(sku_key)), &quantities])
                    .await?;
                // An earlier night's database would pass for one that has been restored.
                client.unbind(name, RESOURCE).await?;
                client.bind(name, RESOURCE, &binding, true).await?;
            }
            Ok(connection.batch_execute("analyze waypoint_night.stock").await?)
        })
        .await
    }

    pub(crate) async fn inspect(
        &self,
        workload: &Workload,
        checker: &Checker,
    ) -> Result<(), Error> {
        self.for_each(workload, async |_, connection, depots| {
            for (depot, name) in depots {
                let rows = connection.query(DUMP, &[name]).await?;
                checker.check_table(depot, rows.iter().map(|row| (row.get(0), row.get(1))));
            }
            for row in connection.query(WRONG_LEDGERS, &[]).await? {
                checker.note(Violation::WrongLedger { depot: row.get(0), key: row.get(1) });
            }
            Ok(())
        })
        .await
    }

    /// Calls `work` with each database and its depots, all at once.
    async fn for_each(
        &self,
        workload: &Workload,
        work: impl AsyncFn(&str, Connection, Vec<(usize, &String)>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let one = async |(first, url): (usize, &String)| {
            let connection =
                waypoint_outside::connect_to_database(url).await.map_err(Error::Database)?;
            let depots = workload.depots().iter().enumerate().skip(first).step_by(self.urls.len());
            work(url, connection, depots.collect()).await
        };
        try_join_all(self.urls.iter().enumerate().map(one)).await.map(drop)
    }
}
