//! Tables. A write is numbered in a session of its place, so that it applies once however many
//! nodes it is sent to.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::future::ready;
use std::pin::pin;
use std::time::Duration;

use futures_util::stream::{self, BoxStream, FuturesUnordered, Stream, StreamExt, TryStreamExt};
use hyper::Method;
use tokio::time::Instant;
use waypoint_place::PlaceId;

use crate::api::{
    Answer, Answers, Code, Json, Once, Operation, Problem, Row, RowPage, Session, Transaction,
    check_name,
};
use crate::request::{Request, Response, RetryReason};
use crate::route::Route;
use crate::{Client, Error, Result};

/// A place forgets its idlest sessions, and the client cannot tell whether a write in a forgotten
/// session was applied. So a session is reused only if it has been idle for less than this.
const SESSION_IDLE_MAX: Duration = Duration::from_secs(1);
/// The most bytes of rows that `load` may have read but not yet made durable.
const LOAD_BYTES_MAX: usize = 64 << 20;
const LOAD_WRITES_MAX: usize = 128;
/// A write is full once it has reached either of these.
const WRITE_ROWS_MAX: usize = 4096;
const WRITE_BYTES_MAX: usize = 1 << 20;
const DUMP_SCANS_MAX: usize = 8;

/// One place's rows.
type Scanned = Box<dyn Iterator<Item = Result<Row>> + Send>;

/// The sessions that have no write under way, by place, with each one's next write.
#[derive(Default)]
pub struct Sessions(HashMap<PlaceId, Vec<(Once, Instant)>>);

/// The rows that wait to be loaded. A place has one write at a time, which keeps its rows in order.
#[derive(Default)]
struct Backlog {
    /// A place has an entry while it has waiting rows or a write in flight.
    queues: BTreeMap<PlaceId, VecDeque<Row>>,
    /// The places that have waiting rows and no write in flight.
    ready: VecDeque<PlaceId>,
    bytes: usize,
}

impl Client {
    pub async fn create_table(&self, table: &str) -> Result<()> {
        check_name("a table's name", table)?;
        self.tell(Route::anywhere(), Request::new(Method::PUT, &["tables", table])).await
    }

    /// Runs the operations as one atomic step, which is applied exactly once. If one of their conditions does
    /// not hold, nothing is applied, and the error's code is `ConditionFailed`.
    pub async fn transact(
        &self,
        place: &str,
        table: &str,
        operations: Vec<Operation>,
    ) -> Result<Vec<Answer>> {
        check_name("a table's name", table)?;
        let id = self.find_place(place).await?;
        let has_scan = operations.iter().any(|each| matches!(each, Operation::Scan { .. }));
        let mut route = if has_scan { Route::to(id).for_a_large_answer() } else { Route::to(id) };
        let once = match operations.iter().any(Operation::is_write) {
            true => Some(self.take_session(id, &mut route).await?),
            false => None,
        };
        let request = Request::new(Method::POST, &["places", place, "tables", table])
            .with(&Transaction { operations, once });
        let answered: Result<Answers> = self.call(&mut route, &request).await;
        // After any other error the session is dropped, since its write might still be under way.
        let is_over =
            answered.as_ref().err().is_none_or(|it| it.code() == Some(Code::ConditionFailed));
        if let Some(once) = once.filter(|_| is_over) {
            let next = Once { number: once.number + 1, ..once };
            self.sessions.lock().0.entry(id).or_default().push((next, Instant::now()));
        }
        Ok(answered?.answers)
    }

    pub async fn get(&self, place: &str, table: &str, key: &str) -> Result<Option<Json>> {
        self.perform(place, table, Operation::Get { key: key.to_owned() }).await
    }

    pub async fn put(&self, place: &str, table: &str, key: &str, value: Json) -> Result<()> {
        self.perform(place, table, Operation::Put { key: key.to_owned(), value }).await.map(drop)
    }

    /// Adds `amount` to a row's value, and returns the sum.
    pub async fn add(&self, place: &str, table: &str, key: &str, amount: Json) -> Result<Json> {
        let sum = self.perform(place, table, Operation::add(key.to_owned(), amount));
        sum.await?.ok_or_else(no_answer)
    }

    pub async fn delete(&self, place: &str, table: &str, key: &str) -> Result<()> {
        self.perform(place, table, Operation::Delete { key: key.to_owned() }).await.map(drop)
    }

    /// Writes the rows, and returns their number once all are durable. If two rows have the same
    /// key, the later one wins. An invalid row gives `BadLine`, after all earlier rows are durable.
    pub async fn load(&self, table: &str, rows: impl Stream<Item = Row>) -> Result<u64> {
        check_name("a table's name", table)?;
        // An old map would show a retired place as open.
        self.refresh_map().await;
        let mut rows = pin!(rows);
        let (mut backlog, mut writes) = (Backlog::default(), FuturesUnordered::new());
        // How the input ended, once it has.
        let (mut number, mut ending) = (0, None);
        loop {
            while writes.len() < LOAD_WRITES_MAX
                && let Some((place, rows)) = backlog.take_write()
            {
                writes.push(self.write_rows(place, table, rows));
            }
            if let Some(ending) = ending.take_if(|_| writes.is_empty()) {
                return ending;
            }
            tokio::select! {
                Some(written) = writes.next() => match written {
                    Ok((place, bytes)) => backlog.end_write(place, bytes),
                    // It has retired meanwhile. The rows that were read for other places still stand.
                    Err(error) if error.code() == Some(Code::PlaceRetired) => {
                        ending = Some(Err(error));
                    }
                    Err(error) => return Err(error),
                },
                row = rows.next(), if ending.is_none() && backlog.bytes < LOAD_BYTES_MAX => {
                    let Some(row) = row else {
                        ending = Some(Ok(number));
                        continue;
                    };
                    number += 1;
                    match row.check().and(self.find_living_place(&row.place).await) {
                        Ok(place) => backlog.push(place, row),
                        Err(problem) => ending = Some(Err(Error::BadLine { number, problem })),
                    }
                }
            }
        }
    }

    async fn find_living_place(&self, name: &str) -> std::result::Result<PlaceId, Problem> {
        let place = self.find_place(name).await?;
        if self.directory().resolve(place) != place {
            return Err(Problem::new(Code::PlaceRetired, format!("{name} has retired or is lost")));
        }
        Ok(place)
    }

    /// Streams a table's rows, place by place and in key order. Each place's rows come from one
    /// snapshot, so they are consistent with each other.
    pub fn dump(&self, table: &str, place: Option<&str>) -> BoxStream<'static, Result<Row>> {
        let (client, table) = (self.clone(), table.to_owned());
        let scans = match place {
            Some(place) => stream::once(client.scan(place.to_owned(), table)).boxed(),
            None => stream::once(client.scan_everywhere(table)).try_flatten().boxed(),
        };
        scans.map_ok(stream::iter).try_flatten().boxed()
    }

    /// Scans every place. A place that retires during the dump is skipped.
    async fn scan_everywhere(self, table: String) -> Result<impl Stream<Item = Result<Scanned>>> {
        let directory = self.current_directory().await?;
        let names = directory.living().map(|place| directory.name(place).to_owned());
        let places = stream::iter(names.collect::<Vec<_>>());
        let scans = places.map(move |place| self.clone().scan(place, table.clone()));
        Ok(scans.buffered(DUMP_SCANS_MAX).filter(|scanned| {
            ready(scanned.as_ref().err().and_then(Error::code) != Some(Code::PlaceRetired))
        }))
    }

    /// No row is given until all have arrived, because a dump that breaks off begins again from a new
    /// snapshot.
    async fn scan(self, place: String, table: String) -> Result<Scanned> {
        check_name("a table's name", &table)?;
        let mut route = Route::to(self.find_place(&place).await?);
        let request = Request::new(Method::GET, &["places", &place, "dumps", &table]);
        let pages = self.call_and_read(&mut route, &request, read_pages).await?;
        Ok(Box::new(pages.into_iter().flat_map(move |page| {
            let row = |(key, value)| Ok(Row { place: place.clone(), key, value });
            let pairs = page.pairs();
            pairs.map_or_else(|_| vec![Err(no_answer())], |it| it.into_iter().map(row).collect())
        })))
    }

    /// Returns the place, and the size of the rows.
    async fn write_rows(
        &self,
        id: PlaceId,
        table: &str,
        rows: Vec<Row>,
    ) -> Result<(PlaceId, usize)> {
        let bytes = rows.iter().map(row_bytes).sum();
        let puts = rows.into_iter().map(|Row { key, value, .. }| Operation::Put { key, value });
        self.transact(self.directory().name(id), table, puts.collect()).await.map(|_| (id, bytes))
    }

    async fn perform(&self, place: &str, table: &str, what: Operation) -> Result<Option<Json>> {
        Ok(self.transact(place, table, vec![what]).await?.pop().ok_or_else(no_answer)?.value)
    }

    async fn take_session(&self, place: PlaceId, route: &mut Route) -> Result<Once> {
        let idle = self.sessions.lock().0.get_mut(&place).and_then(Vec::pop);
        if let Some((once, _)) = idle.filter(|(_, since)| since.elapsed() < SESSION_IDLE_MAX) {
            return Ok(once);
        }
        let directory = self.directory();
        let path = ["places", directory.name(place), "sessions"];
        let Session { session, seal } =
            self.call(route, &Request::new(Method::POST, &path)).await?;
        Ok(Once { session, seal, number: 1 })
    }
}

impl Backlog {
    fn push(&mut self, place: PlaceId, row: Row) {
        self.bytes += row_bytes(&row);
        let queue = self.queues.entry(place).or_insert_with(|| {
            self.ready.push_back(place);
            VecDeque::new()
        });
        queue.push_back(row);
    }

    fn take_write(&mut self) -> Option<(PlaceId, Vec<Row>)> {
        let place = self.ready.pop_front()?;
        let queue = self.queues.get_mut(&place)?;
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while rows.len() < WRITE_ROWS_MAX
            && bytes < WRITE_BYTES_MAX
            && let Some(row) = queue.pop_front()
        {
            bytes += row_bytes(&row);
            rows.push(row);
        }
        Some((place, rows))
    }

    fn end_write(&mut self, place: PlaceId, bytes: usize) {
        self.bytes -= bytes;
        if self.queues.get(&place).is_some_and(VecDeque::is_empty) {
            self.queues.remove(&place);
        } else {
            self.ready.push_back(place);
        }
    }
}

async fn read_pages(mut response: Response) -> std::result::Result<Vec<Json>, RetryReason> {
    let (mut pages, mut is_finished) = (Vec::new(), false);
    loop {
        let lines: Vec<RowPage> = response.lines().await?;
        if lines.is_empty() {
            return if is_finished { Ok(pages) } else { Err(RetryReason::cut_short()) };
        }
        for RowPage { rows, finished, error } in lines {
            error.map_or(Ok(()), |problem| Err(RetryReason::Refused(problem)))?;
            pages.extend(rows);
            is_finished = finished;
        }
    }
}

fn row_bytes(row: &Row) -> usize {
    size_of::<Row>() + row.size_bytes()
}

fn no_answer() -> Error {
    Problem::new(Code::Internal, "a node's answer to a table operation makes no sense").into()
}
