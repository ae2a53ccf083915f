//! What an agent asks of a resource outside the cluster, and the natives under `outside.py`.
//!
//! A program brings its own library, so the host must check all of this again.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Request;
use crate::error::Result;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

/// Each says what answers it. `Text` can answer any, and raises `InDoubt`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OutsideRequest {
    /// `Bytes`: a line of JSON, which is `[status, [[name, value], …]]`, and then the body.
    Http(HttpRequest),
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

pub(super) const IS_BOUND: Native = Native::function("agent.is_bound", |machine, args| {
    machine.request(Request::IsBound { name: machine.string(args.exactly::<1>()?[0])? })
});
pub(super) const HTTP: Native = Native::function("agent.http", http);

fn http(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [place, name, method, target, headers, body, timeout] = args.exactly()?;
    let headers = machine.heap.items(headers)?.as_chunks().0.iter();
    let header = |&[name, value]: &[Value; 2]| Ok((machine.string(name)?, machine.string(value)?));
    let request = HttpRequest {
        method: machine.string(method)?,
        target: machine.string(target)?,
        headers: headers.map(header).collect::<Result<_>>()?,
        body: machine.bytes(body)?,
        timeout_seconds: if timeout.is_none() { None } else { Some(machine.seconds(timeout)?) },
    };
    ask(machine, place, name, OutsideRequest::Http(request))
}

/// The place is `None` for a `rebind` handle.
fn ask(machine: &mut Machine, place: Value, name: Value, request: OutsideRequest) -> Result<Value> {
    let place = if place.is_none() { None } else { Some(machine.string(place)?) };
    machine.request(Request::Outside {
        place,
        name: machine.string(name)?,
        request: Box::new(request),
    })
}
