//! The natives under the module `waypoint`: each checks its arguments, and stops the machine.

use bytes::Bytes;

use super::exact_sum::EXACTLY;
use super::{Ending, Request, TableOperation, report};
use crate::error::{Cause, Result, type_error, unsupported, value_error};
use crate::heap::{Id, Object, Region, View};
use crate::library::modules::json;
use crate::library::{Args, Native};
use crate::machine::{Machine, Stop};
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::function("waypoint.here", |machine, args| {
        without_arguments(machine, args, Request::Here)
    }),
    Native::function("waypoint.places", |machine, args| {
        without_arguments(machine, args, Request::Places)
    }),
    Native::function("waypoint.now", |machine, args| {
        without_arguments(machine, args, Request::Now)
    }),
    Native::function("agent.steady_clock", |machine, args| {
        without_arguments(machine, args, Request::SteadyClock)
    }),
    Native::function("waypoint.randbytes", randbytes),
    Native::function("waypoint.sleep", sleep),
    Native::function("agent.sleep_until", |machine, args| {
        let seconds_since_1970 = machine.seconds(args.exactly::<1>()?[0])?;
        machine.request(Request::SleepUntil { seconds_since_1970 })
    }),
    Native::function("waypoint.copy", copy),
    Native::function("agent.new_handle", |machine, args| {
        // The host counts the boundary from now on, so there must be room to enter it.
        machine.check_room_for_frame(0)?;
        without_arguments(machine, args, Request::NewHandle)
    }),
    Native::function("agent.take_call", |machine, args| {
        without_arguments(machine, args, Request::TakeCall)
    }),
    Native::function("agent.move", mark_to_move),
    Native::function("agent.go", go::<false>),
    Native::function("agent.go_patiently", go::<true>),
    Native::function("agent.me", me),
    Native::function("agent.enter", enter),
    Native::function("agent.handles", |machine, _| {
        let handles = machine.boundaries()?.into_iter().map(|it| machine.anchor(it)).collect();
        machine.heap.new_list(handles)
    }),
    Native::function("agent.books", super::lending::books),
    Native::function("agent.own_book", super::lending::own_book),
    Native::function("agent.digest", super::lending::digest),
    Native::function("agent.imports_ahead", super::departure::imports_ahead),
    Native::function("agent.spawn", spawn),
    Native::function("agent.serve", serve),
    Native::function("agent.send", send),
    Native::function("agent.receive", receive),
    Native::function("agent.join", join),
    Native::function("agent.call", call),
    Native::function("agent.reply", reply),
    Native::function("agent.table", table),
    Native::function("agent.size", super::rows::size),
    Native::function("agent.unpack", unpack),
    Native::function("agent.from_json", from_json),
    Native::function("agent.to_json", |machine, args| {
        let text = json::encode(machine, args.exactly::<1>()?[0])?;
        machine.heap.new_str(text)
    }),
    Native::function("agent.pack", |machine, args| {
        let parcel = machine.pack(args.exactly::<1>()?[0])?;
        machine.heap.new_bytes(parcel)
    }),
    Native::function("agent.end", end),
    Native::function("agent.end_with_parcel", end_with_parcel),
    Native::function("agent.end_with_json", end_with_json),
    Native::function("agent.end_with_text", end_with_text),
    Native::function("agent.fail", report::fail),
    super::outside::IS_BOUND,
    super::outside::HTTP,
    super::outside::SQL,
    super::outside::BEGIN,
    super::outside::END,
];

impl Machine {
    pub(super) fn request(&mut self, request: Request) -> Result<Value> {
        use Request::{Here, Now, Random, Sleep, SteadyClock};
        // CPython has these at a top level, so the program must not take their absence for an answer.
        if self.at_top_level()
            && matches!(request, Now | SteadyClock | Random { .. } | Sleep { .. })
        {
            return Err(unsupported("using the clock or chance at a top level"));
        }
        self.require_agent()?;
        if !matches!(request, Here | Now | SteadyClock | Random { .. }) {
            self.check_resting_generators()?;
        }
        if request.is_wait() {
            self.check_no_generator_is_overdue()?;
            self.check_no_callback_is_overdue()?;
        }
        self.note_for_pages(&request);
        Err(Cause::Stop(Stop::Request(request)).into())
    }

    /// Captures a value that is certain to leave, so what goes by `move` becomes a tombstone now.
    pub(super) fn pack(&mut self, value: Value) -> Result<Bytes> {
        self.require_agent()?;
        let captured = self.capture_value(value)?;
        self.let_go_of(&captured);
        Ok(captured.bytes)
    }

    /// The same for the task of a new agent or server, which starts with a copy of the module state.
    fn pack_task(&mut self, task: Value) -> Result<Bytes> {
        self.require_agent()?;
        self.note_fork()?;
        let captured = self.capture_task(task)?;
        self.let_go_of(&captured);
        Ok(captured.bytes)
    }

    /// For when another agent is about to get a copy of the module state, which is the outermost boundary's.
    fn note_fork(&mut self) -> Result<()> {
        let handle = self.bytes(self.anchor(self.frames[0]))?;
        self.heap.note_fork(&handle)
    }

    pub(super) fn bytes(&self, value: Value) -> Result<Bytes> {
        match self.heap.object(value)? {
            Some(Object::Bytes(bytes)) => Ok(bytes.clone()),
            _ => Err(self.heap.expected("bytes", value)),
        }
    }

    pub(super) fn string(&self, value: Value) -> Result<String> {
        let text = self.heap.str(&value)?;
        self.heap.charge_bytes(text.len())?;
        Ok(text.to_owned())
    }

    pub(super) fn seconds(&mut self, value: Value) -> Result<f64> {
        let seconds = self.real(value)?;
        if seconds.is_nan() || seconds < 0.0 {
            return Err(value_error("a time to wait must be a number of seconds, 0 or more"));
        }
        Ok(seconds)
    }

    /// The address of an object that could leave a tombstone.
    fn movable(&mut self, value: Value) -> Result<Id> {
        let is_mutable = match self.heap.view(&value)? {
            View::List(_) | View::Dict(_) | View::Set(_) => true,
            View::Bytes(_) => self.heap.is_byte_array(value),
            View::Instance(instance) => {
                use Type::{ByteArray, Dict, List, Set};
                let is_plain = self.heap.plain(value)? == value;
                let has_mutable_payload =
                    matches!(self.heap.builtin_type_of(value)?, List | Dict | Set | ByteArray);
                let is_by_value =
                    self.heap.class_attribute(instance.class, "__hash_fields__")?.is_some();
                (is_plain || has_mutable_payload) && !is_by_value
            }
            View::Other(object) => {
                matches!(object, Object::Generator(_) | Object::Iterator(_) | Object::Function(_))
            }
            _ => false,
        };
        if is_mutable && let Some(id) = value.as_object() {
            let own = if id.region() == Region::Frozen { self.thaw_twin(id)? } else { Some(id) };
            if let Some(own) = own {
                return Ok(own);
            }
        }
        let class = self.heap.type_name(value);
        let reason = if is_mutable { "was made by a module's top level" } else { "is immutable" };
        Err(type_error(format!("this '{class}' {reason}, so it can only be copied")))
    }
}

fn without_arguments(machine: &mut Machine, args: Args<'_>, request: Request) -> Result<Value> {
    let [] = args.exactly()?;
    machine.request(request)
}

fn randbytes(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([count], []) = args.bind(["n"], [])?;
    let bytes =
        usize::try_from(machine.index_i64(count)?).map_err(|_| value_error("negative count"))?;
    machine.heap.reserve(bytes)?;
    machine.heap.charge_bytes(bytes)?;
    machine.request(Request::Random { bytes })
}

fn sleep(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([seconds], []) = args.bind(["seconds"], [])?;
    let seconds = machine.seconds(seconds)?;
    machine.request(Request::Sleep { seconds })
}

fn copy(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([value], []) = args.bind(["v"], [])?;
    machine.require_agent()?;
    machine.heap.view(&value)?;
    if let Some(id) = value.as_object() {
        machine.heap.marked_to_move.remove(&id);
    }
    Ok(value)
}

fn mark_to_move(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [value] = args.exactly()?;
    machine.require_agent()?;
    let id = machine.movable(value)?;
    machine.heap.marked_to_move.insert(id);
    Ok(Value::object(id))
}

fn go<const IS_PATIENT: bool>(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [place] = args.exactly()?;
    if !matches!(machine.heap.plain_view(&place)?, View::Str(_)) {
        return Err(machine.heap.expected("the name of a place, as a str", place));
    }
    if machine.has_caller() {
        machine.note_fork()?;
    }
    machine.request(Request::Go { place: machine.string(place)?, is_patient: IS_PATIENT })
}

fn me(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [] = args.exactly()?;
    machine.require_agent()?;
    Ok(machine.anchor(machine.frames[machine.innermost_boundary()]))
}

/// `enter(handle, function, arguments, book)`: runs the call inside a new boundary, and gives `handle` when it
/// has ended. If it hops away instead, this gives what it had yet to do: see `departure.rs`.
pub(super) fn enter(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [handle, ref arguments @ ..] = *args.any_number()? else {
        return Err(args.error("got too few arguments"));
    };
    machine.require_agent()?;
    let arguments = arguments.to_vec();
    Err(Cause::Boundary { function: machine.helper("_enclose")?, arguments, handle }.into())
}

fn spawn(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [task] = args.exactly()?;
    let task = machine.pack_task(task)?;
    machine.request(Request::Spawn { task, is_server: false })
}

/// `serve(task, target)`: like `spawn`, but the target, which the task holds, is left as a tombstone.
fn serve(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [task, target] = args.exactly()?;
    machine.require_agent()?;
    let target = machine.movable(target)?;
    let task = machine.pack_task(task)?;
    machine.heap.entomb(&[target]);
    machine.request(Request::Spawn { task, is_server: true })
}

/// `send(to, message)`. With no message, it cancels that agent: older nodes could not link a program with a new native.
fn send(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    if let [agent] = *args.any_number()? {
        return machine.request(Request::Cancel { agent: machine.bytes(agent)? });
    }
    let [to, message] = args.exactly()?;
    let (to, message) = (machine.bytes(to)?, machine.pack(message)?);
    machine.request(Request::Send { to, message })
}

fn receive(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [timeout] = args.exactly()?;
    let timeout_seconds = if timeout.is_none() { None } else { Some(machine.seconds(timeout)?) };
    machine.request(Request::Receive { timeout_seconds })
}

fn join(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([agent], [timeout]) = args.bind([""], [""])?;
    let timeout_seconds = timeout.map(|it| machine.seconds(it)).transpose()?;
    machine.request(Request::Join { agent: machine.bytes(agent)?, timeout_seconds })
}

fn call(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [server, call] = args.exactly()?;
    let (server, call) = (machine.bytes(server)?, machine.pack_call(call)?);
    machine.request(Request::Call { server, call })
}

fn reply(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [reply] = args.exactly()?;
    let reply = machine.pack(reply)?;
    machine.request(Request::Reply { reply })
}

/// `table(place, name, operation, argument…)`, where the place is `None` for a `rebind` handle.
fn table(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [place, name, operation, ref arguments @ ..] = *args.any_number()? else {
        return Err(args.error("got too few arguments"));
    };
    machine.require_agent()?;
    let operation = match (operation.as_short_str(), arguments) {
        (Some("check"), []) => TableOperation::Check,
        (Some("get"), &[key]) => TableOperation::Get { key: machine.string(key)? },
        (Some("delete"), &[key]) => TableOperation::Delete { key: machine.string(key)? },
        (Some("put"), &[key, value]) => {
            let (key, value) = (machine.string(key)?, json::encode(machine, value)?);
            check_row(&key, &value)?;
            TableOperation::Put { key, value }
        }
        (Some("put_decimals"), &[key, value]) => {
            let key = machine.string(key)?;
            let Some(value) = json::encode_with_decimals(machine, value)? else {
                return Ok(Value::NOT_IMPLEMENTED);
            };
            check_row(&key, &value)?;
            TableOperation::Put { key, value }
        }
        (Some(how @ ("add" | "add_exactly")), &[key, amount]) => TableOperation::Add {
            key: machine.string(key).and_then(|key| check_row(&key, "0").map(|()| key))?,
            amount: [if how == "add" { "" } else { EXACTLY }, &json::encode(machine, amount)?]
                .concat(),
        },
        (Some("scan"), &[prefix, after, limit]) => {
            let (prefix, after, limit) = range(machine, prefix, after, limit)?;
            TableOperation::Scan { prefix, after, limit }
        }
        (Some("page"), &[prefix, after, limit]) => {
            let (prefix, after, limit) = range(machine, prefix, after, limit)?;
            TableOperation::Page { prefix, after, limit }
        }
        (Some("needs_upgrade"), []) => {
            return machine.request(Request::NeedUpgrade { feature: machine.string(name)? });
        }
        (Some("other_pages"), &[token]) => return machine.other_pages(token),
        (Some("watch_page"), &[page, token, is_here, others]) => {
            return machine.watch_page(
                page,
                token,
                (is_here == Value::TRUE).then_some(name),
                others,
            );
        }
        (Some("check_page"), &[page, token, after, last]) => {
            return machine.check_page(page, token, [name, after, last]).map(Value::bool);
        }
        _ => return Err(args.error("got no operation that it knows")),
    };
    let name = machine.string(name)?;
    machine.request(match place.is_none() {
        true => Request::Table { name, operation },
        false => Request::RemoteTable { place: machine.string(place)?, name, operation },
    })
}

/// Refuses a row that could not be scanned, or dumped and loaded again.
fn check_row(key: &str, json: &str) -> Result<()> {
    /// JSON may be nested 1,000 deep, and a scan adds two levels.
    const NESTING_MAX: usize = 998;
    // No byte counts for more than six, so a small row need not be measured.
    let may_be_large = 6 * (key.len() + json.len()) > super::ROW_BYTES_MAX;
    if may_be_large && super::row_bytes(key, json) > super::ROW_BYTES_MAX {
        return Err(value_error("a row may have 33 MiB at most: split it into several"));
    }
    let (mut depth, mut is_in_string, mut bytes) = (0, false, json.bytes());
    while json.len() > 2 * NESTING_MAX
        && let Some(byte) = bytes.next()
    {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_in_string = !is_in_string,
            b'[' | b'{' if !is_in_string && depth == NESTING_MAX => {
                return Err(value_error(format!("a row may be nested {NESTING_MAX} deep at most")));
            }
            b'[' | b'{' if !is_in_string => depth += 1,
            b']' | b'}' if !is_in_string => depth -= 1,
            _ => {}
        }
    }
    Ok(())
}

fn range(
    machine: &mut Machine,
    prefix: Value,
    after: Value,
    limit: Value,
) -> Result<(String, Option<String>, Option<u64>)> {
    let limit = if limit.is_none() { None } else { Some(machine.clamped_index(limit)?) };
    Ok((
        machine.string(prefix)?,
        if after.is_none() { None } else { Some(machine.string(after)?) },
        limit.map(u64::try_from).transpose().map_err(|_| value_error("negative limit"))?,
    ))
}

fn unpack(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [parcel] = args.exactly()?;
    machine.unpack_task(&machine.bytes(parcel)?)
}

fn from_json(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [text] = args.exactly()?;
    json::decode(machine, &machine.string(text)?)
}

fn end(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [value] = args.exactly()?;
    machine.check_no_generator_was_dropped()?;
    Err(Cause::Stop(Stop::Ended(Ending::Parcel(machine.pack(value)?))).into())
}

/// Ends the agent with what `agent.pack` gave.
fn end_with_parcel(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [parcel] = args.exactly()?;
    machine.check_no_generator_was_dropped()?;
    Err(Cause::Stop(Stop::Ended(Ending::Parcel(machine.bytes(parcel)?))).into())
}

/// Ends the agent with what `agent.to_json` gave.
fn end_with_text(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [text] = args.exactly()?;
    machine.check_no_generator_was_dropped()?;
    Err(Cause::Stop(Stop::Ended(Ending::Json(json::encoded_earlier(machine, text)?))).into())
}

fn end_with_json(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [value] = args.exactly()?;
    machine.check_no_generator_was_dropped()?;
    Err(Cause::Stop(Stop::Ended(Ending::Json(json::encode(machine, value)?))).into())
}
