//! What an agent asks of a resource outside the cluster, and the natives under `outside.py`.
//!
//! A program brings its own library, so the host must check all of this again.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Request;
use crate::error::{Result, value_error};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::stack::Role;
use crate::value::Value;

/// Each says what answers it. `Text` can answer any, and raises `InDoubt`. `Missing` makes the agent ask a database again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
// The pinned formats know this name as that of the enum in which a place stores one.
#[serde(rename = "BareRequest")]
pub enum OutsideRequest {
    /// `Bytes`: a line of JSON, which is `[status, [[name, value], …]]`, and then the body.
    Http(HttpRequest),
    /// `Json`: the number of rows affected, or `{"rows": […], "kinds": {…}}`, or for an error `[sqlstate, message]`.
    /// `kinds` says how `sql.py` is to convert each column that JSON has no type for. `originals`, if present, has what Python's types cannot hold.
    Sql(Statement),
    /// `Done`. The statements from here to [`Request::EndTransaction`] are one transaction, and none of them is a wait.
    Transaction(Isolation),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HttpRequest {
    pub method: String,
    /// The path below the bound URL, and any query.
    pub target: String,
    pub headers: Vec<(String, String)>,
    pub body: Bytes,
    pub timeout_seconds: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    pub sql: String,
    /// Each is the OID of its type, and its text unless it is null.
    pub parameters: Vec<(u32, Option<String>)>,
    pub wants_rows: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Isolation {
    Serializable,
    RepeatableRead,
    ReadCommitted,
}

impl Isolation {
    /// In programs and in SQL.
    pub fn name(self) -> &'static str {
        match self {
            Isolation::Serializable => "serializable",
            Isolation::RepeatableRead => "repeatable read",
            Isolation::ReadCommitted => "read committed",
        }
    }
}

impl Machine {
    /// While a transaction block is open, the generators that were running at its start cannot yield. This is not
    /// saved, because such a block ends within its step.
    pub fn set_in_transaction(&mut self, is_open: bool) {
        let generators = self.frames.iter().filter(|it| is_open && it.role == Role::Generator);
        self.heap.unyielding = generators.filter_map(|it| self.anchor(*it).as_object()).collect();
    }
}

pub(super) const IS_BOUND: Native = Native::function("agent.is_bound", |machine, args| {
    machine.request(Request::IsBound { name: machine.string(args.exactly::<1>()?[0])? })
});
pub(super) const HTTP: Native = Native::function("agent.http", http);
pub(super) const SQL: Native = Native::function("agent.sql", sql);
pub(super) const BEGIN: Native = Native::function("agent.begin", begin);
pub(super) const END: Native = Native::function("agent.end_transaction", |machine, args| {
    machine.request(Request::EndTransaction { commits: args.exactly::<1>()?[0] == Value::TRUE })
});

fn sql(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [place, name, sql, parameters, wants_rows] = args.exactly()?;
    let parameters = machine.heap.items(parameters)?.as_chunks().0.iter();
    let parameter = |&[oid, text]: &[Value; 2]| {
        let oid = oid.as_int().and_then(|it| u32::try_from(it).ok()).unwrap_or_default();
        Ok((oid, if text.is_none() { None } else { Some(machine.string(text)?) }))
    };
    let statement = Statement {
        sql: machine.string(sql)?,
        parameters: parameters.map(parameter).collect::<Result<_>>()?,
        wants_rows: wants_rows == Value::TRUE,
    };
    ask(machine, place, name, OutsideRequest::Sql(statement))
}

fn begin(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [place, name, isolation] = args.exactly()?;
    let asked = machine.string(isolation)?;
    let all = [Isolation::Serializable, Isolation::RepeatableRead, Isolation::ReadCommitted];
    let isolation =
        all.into_iter().find(|it| it.name().eq_ignore_ascii_case(&asked)).ok_or_else(|| {
            value_error("`isolation` must be 'serializable', 'repeatable read' or 'read committed'")
        })?;
    ask(machine, place, name, OutsideRequest::Transaction(isolation))
}

fn http(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let request = http_request(machine, args.exactly()?)?;
    machine.request(request)
}

pub(super) fn http_request(machine: &mut Machine, arguments: [Value; 7]) -> Result<Request> {
    let [place, name, method, target, headers, body, timeout] = arguments;
    let headers = machine.heap.items(headers)?.as_chunks().0.iter();
    let header = |&[name, value]: &[Value; 2]| Ok((machine.string(name)?, machine.string(value)?));
    let request = HttpRequest {
        method: machine.string(method)?,
        target: machine.string(target)?,
        headers: headers.map(header).collect::<Result<_>>()?,
        body: machine.bytes(body)?,
        timeout_seconds: if timeout.is_none() { None } else { Some(machine.seconds(timeout)?) },
    };
    address(machine, place, name, OutsideRequest::Http(request))
}

fn ask(machine: &mut Machine, place: Value, name: Value, request: OutsideRequest) -> Result<Value> {
    let request = address(machine, place, name, request)?;
    machine.request(request)
}

/// The place is `None` for a `rebind` handle. The name may come in a pair with a deadline.
fn address(
    machine: &mut Machine,
    place: Value,
    name: Value,
    request: OutsideRequest,
) -> Result<Request> {
    let place = if place.is_none() { None } else { Some(machine.string(place)?) };
    let (name, deadline_seconds) = match machine.heap.items(name) {
        Ok(&[name, deadline]) => (name, Some(machine.seconds(deadline)?)),
        _ => (name, None),
    };
    let (name, request) = (machine.string(name)?, Box::new(request));
    Ok(Request::Outside { place, name, request, deadline_seconds })
}
