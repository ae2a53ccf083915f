//! Tables. A write is numbered in a session of its place, so that it applies once however many
//! nodes it is sent to.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use hyper::Method;
use serde::Deserialize;
use tokio::time::Instant;
use waypoint_place::PlaceId;

use crate::api::{
    Answer, Answers, Code, GENERATION_HEADER, Json, Once, Operation, Problem, Session,
    TableGeneration, TableSize, Tables, Transaction, check_name,
};
use crate::request::{Request, Response, RetryReason};
use crate::route::Route;
use crate::{Client, Error, Result};

/// A place forgets its idlest sessions, and the client cannot tell whether a write in a forgotten
/// session was applied. So a session is reused only if it has been idle for less than this. A new one costs a
/// commit, and the old one stays in the memory of every replica.
const SESSION_IDLE_MAX: Duration = Duration::from_secs(10);

/// The sessions that have no write under way, by place, with each one's next write. They take turns, so that
/// those which a burst has needed are still there for the next. To open one takes a commit.
#[derive(Default)]
pub struct Sessions(HashMap<PlaceId, VecDeque<(Once, Instant)>>);

#[derive(Deserialize)]
struct Dropped {
    error: Option<Problem>,
}

impl Client {
    pub async fn create_table(&self, table: &str) -> Result<()> {
        let request = self.table_change(Method::PUT, table).await?;
        self.tell(Route::anywhere().for_a_change(), request).await
    }

    /// The request names the table's generation, so that a late try cannot undo a later change.
    async fn table_change(&self, method: Method, table: &str) -> Result<Request> {
        check_name("a table's name", table)?;
        let read = Request::new(Method::GET, &["tables", table, "generation"]);
        let seen: TableGeneration = self.call(&mut Route::anywhere(), &read).await?;
        let header = Some((GENERATION_HEADER, seen.generation.to_string()));
        Ok(Request { header, ..Request::new(method, &["tables", table]) })
    }

    pub async fn tables(&self) -> Result<Vec<TableSize>> {
        let request = Request::new(Method::GET, &["tables"]);
        Ok(self.call::<Tables>(&mut Route::anywhere(), &request).await?.tables)
    }

    /// Fails with `HoldsRows` if the table has rows, unless `force` is set.
    pub async fn drop_table(&self, table: &str, force: bool) -> Result<()> {
        // The request itself cannot say this, since it may be a repeat.
        if self.tables().await?.iter().all(|it| it.name != table) {
            let missing = Problem::new(Code::NoSuchTable, format!("there is no table `{table}`"));
            return Err(Problem {
                remedy: "`waypoint table list` names them".to_owned(),
                ..missing
            }
            .into());
        }
        let mut request = self.table_change(Method::DELETE, table).await?;
        request.path += &format!("?force={force}");
        let read = async |response: Response| {
            let Dropped { error } = response.whole().await?;
            error.map_or(Ok(()), |problem| Err(RetryReason::Refused(problem)))
        };
        self.call_and_read(&mut Route::anywhere().for_a_change(), &request, read).await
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
            self.sessions.lock().0.entry(id).or_default().push_back((next, Instant::now()));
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

    async fn perform(&self, place: &str, table: &str, what: Operation) -> Result<Option<Json>> {
        Ok(self.transact(place, table, vec![what]).await?.pop().ok_or_else(no_answer)?.value)
    }

    async fn take_session(&self, place: PlaceId, route: &mut Route) -> Result<Once> {
        let idle = self.sessions.lock().0.get_mut(&place).and_then(|idle| {
            std::iter::from_fn(|| idle.pop_front()).find(|it| it.1.elapsed() < SESSION_IDLE_MAX)
        });
        if let Some((once, _)) = idle {
            return Ok(once);
        }
        let directory = self.directory();
        let path = ["places", directory.name(place), "sessions"];
        let Session { session, seal } =
            self.call(route, &Request::new(Method::POST, &path)).await?;
        Ok(Once { session, seal, number: 1 })
    }
}

pub(crate) fn no_answer() -> Error {
    Problem::new(Code::Internal, "a node's answer to a table operation makes no sense").into()
}
