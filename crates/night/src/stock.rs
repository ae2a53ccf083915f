//! Loading the depots' stock, and reading it back, a section at a time, so that its size has no limit.

use std::sync::Arc;

use futures_util::stream;
use tokio::task::JoinSet;
use waypoint_client::Client;
use waypoint_client::api::{self, Json, Operation};

use crate::Error;
use crate::batches::join_all;
use crate::checker::Checker;
use crate::tables::{self, STOCK as TABLE};
use crate::workload::stock::{Stock, row_key, section_prefix};

const DELETED_AT_ONCE: usize = 1000;
const TASKS: usize = 8;

struct Section {
    depot: usize,
    place: String,
    number: u32,
}

pub(crate) async fn load(
    client: &Client,
    stock: &Arc<Stock>,
    depots: &[String],
) -> Result<(), Error> {
    tables::create(client, TABLE).await?;
    clear(client, stock, depots).await?;
    let mut tasks = JoinSet::new();
    for share in shares(stock, depots) {
        let (client, stock) = (client.clone(), stock.clone());
        let rows = share.into_iter().flat_map(move |section| opening_rows(&stock, &section));
        let rows: Box<dyn Iterator<Item = api::Row> + Send> = Box::new(rows);
        tasks.spawn(async move { Ok(client.load(TABLE, stream::iter(rows)).await.map(drop)?) });
    }
    join_all(&mut tasks).await
}

pub(crate) async fn inspect(
    client: &Client,
    stock: &Stock,
    depots: &[String],
    checker: &Arc<Checker>,
) -> Result<(), Error> {
    let mut tasks = JoinSet::new();
    for share in shares(stock, depots) {
        let (client, checker) = (client.clone(), checker.clone());
        tasks.spawn(async move {
            for Section { depot, place, number } in share {
                let prefix = section_prefix(number);
                let scan = Operation::Scan { prefix, after: None, limit: None };
                let answer = client.transact(&place, TABLE, vec![scan]).await?.pop();
                // An answer that makes no sense lacks every row.
                let rows = answer.and_then(|it| it.value?.pairs().ok()).unwrap_or_default();
                checker.check_section(depot, number, rows.iter().map(|it| (&*it.0, it.1.text())));
            }
            Ok(())
        });
    }
    join_all(&mut tasks).await
}

fn opening_rows(stock: &Stock, section: &Section) -> Vec<api::Row> {
    let row = |aisle, row| {
        let item = stock.item(section.depot, aisle, row);
        let value = Json::parse(&stock.text(&item, item.qty, 0)).expect("a row is JSON");
        api::Row { place: section.place.clone(), key: row_key(aisle, row), value }
    };
    let rows_of = |aisle| (0..stock.rows_in(section.depot, aisle)).map(move |it| row(aisle, it));
    stock.aisles_in(section.depot, section.number).flat_map(rows_of).collect()
}

/// Deletes what an earlier night has left. Its aisles had other lengths, so a visit would scan their ends.
async fn clear(client: &Client, stock: &Stock, depots: &[String]) -> Result<(), Error> {
    let mut tasks = JoinSet::new();
    for share in shares(stock, depots) {
        let client = client.clone();
        tasks.spawn(async move {
            for Section { place, number, .. } in share {
                let prefix = section_prefix(number);
                let scan = Operation::Scan { prefix, after: None, limit: None };
                let answer = client.transact(&place, TABLE, vec![scan]).await?.pop();
                let rows = answer.and_then(|it| it.value?.pairs().ok()).unwrap_or_default();
                for rows in rows.chunks(DELETED_AT_ONCE) {
                    let deletes = rows.iter().map(|it| Operation::Delete { key: it.0.clone() });
                    client.transact(&place, TABLE, deletes.collect()).await?;
                }
            }
            Ok(())
        });
    }
    join_all(&mut tasks).await
}

/// Each task's sections. All depots advance together, so that the largest does not end alone.
fn shares(stock: &Stock, depots: &[String]) -> [Vec<Section>; TASKS] {
    let mut sections = Vec::new();
    for (depot, place) in depots.iter().enumerate() {
        let count = stock.sections_at(depot);
        let offset = depot as f64 / depots.len() as f64;
        sections.extend((0..count).map(|number| {
            let section = Section { depot, place: place.clone(), number };
            ((f64::from(number) + offset) / f64::from(count), section)
        }));
    }
    sections.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut shares: [Vec<Section>; TASKS] = Default::default();
    for (turn, (_, section)) in sections.into_iter().enumerate() {
        shares[turn % TASKS].push(section);
    }
    shares
}
