//! `repr`, by a walk with a stack of its own.
//!
//! The walk cannot call the program. When it meets an instance whose class defines `__repr__` it
//! gives up, and the outermost container goes to a twin in the prelude, which calls `repr` on each
//! item. The parts that hold no such instance are then still written natively.

use std::fmt::Write;

use foldhash::{HashMap, HashSet};

use super::layout::{Contents, Layout, class_path, label, layout};
use super::quote;
use crate::error::{Cause, Interrupt, Resource, Result, raise};
use crate::heap::{BYTES_PER_FUEL, DictPart, Fuel, Heap, Id, Object, View};
use crate::library::number;
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

const TOKEN_BYTES_SHOWN: usize = 4;

/// CPython's default limit on recursion.
pub const NESTING_MAX: usize = 1000;
/// About what writing one value costs, in instructions.
const FUEL_PER_VALUE: usize = 4;
/// The same for one byte that may need an escape.
const FUEL_PER_ESCAPE: usize = 2;
/// A larger integer is written in hexadecimal by [`describe_whole`], because decimal would take too long.
const DECIMAL_BITS_MAX: u64 = 1 << 18;
/// [`describe_whole`] fails rather than write more than this, which would endanger the host.
const WHOLE_BYTES_MAX: usize = 2 << 30;
/// A shorter string is never worth a label.
const LABELLED_BYTES_MIN: usize = 32;

/// A container that is partly written.
struct Open {
    container: Value,
    contents: Contents,
    closing: &'static str,
    /// In a dict, each entry has two positions: its key's and its value's.
    position: usize,
    is_started: bool,
}

struct Writer<'a> {
    machine: &'a Machine,
    out: &'a mut String,
    open: Vec<Open>,
    /// Only for a report, which ignores the program's `__repr__` and shows attributes instead.
    bytes_max: Option<usize>,
    /// Only for [`describe_whole`].
    whole: Option<&'a mut Whole>,
}

/// What a description of any size and depth remembers, from one of its values to the next.
#[derive(Default)]
struct Whole {
    /// The containers in `Writer::open`, which may be too many to search.
    open: HashSet<Id>,
    /// Whether an object that has been written before is replaced by its label.
    has_labels: bool,
    written: HashSet<Id>,
    labels: HashMap<Id, usize>,
}

/// Appends `repr(value)`, ignoring its own `__repr__`. Returns false, having appended only a part,
/// if something inside it has one.
pub fn write_repr(machine: &Machine, value: Value, out: &mut String) -> Result<bool> {
    Writer { machine, out, open: Vec::new(), bytes_max: None, whole: None }.walk(value)
}

/// `repr(value)` as its built-in ancestor gives it, ignoring its own `__repr__`. May ask once.
pub fn builtin_repr(machine: &mut Machine, value: Value) -> Result<Value> {
    let mut text = String::new();
    if write_repr(machine, value, &mut text)? {
        return machine.heap.new_str(text);
    }
    match layout(&machine.heap, value)? {
        Some(layout) if is_set_in_own_order(&machine.heap, value)? => {
            ask_twin(machine, Layout { contents: Contents::Items(value), ..layout })
        }
        Some(layout) => ask_twin(machine, layout),
        None => Err(machine.heap.expected("a container", value)),
    }
}

/// A `repr` for a report, cut off at about `bytes_max`. It uses no fuel, and never calls the program.
pub fn describe(machine: &Machine, value: Value, bytes_max: usize) -> Result<String> {
    Ok(describe_within(machine, value, bytes_max, u64::MAX).0)
}

/// The same, but it is also cut off after so much work, counted as fuel is. Gives the work done too.
pub fn describe_within(
    machine: &Machine,
    value: Value,
    bytes_max: usize,
    work_max: u64,
) -> (String, u64) {
    let mut text = String::new();
    let other_fuel = Fuel::new(work_max);
    machine.heap.fuel.swap(&other_fuel);
    let (out, open) = (&mut text, Vec::new());
    let walked = Writer { machine, out, open, bytes_max: Some(bytes_max), whole: None }.walk(value);
    machine.heap.fuel.swap(&other_fuel);
    // A long name is copied before it is paid for.
    let work = (work_max - other_fuel.left()).max((text.len() / BYTES_PER_FUEL) as u64);
    if text.len() > bytes_max || walked.is_err() {
        text.truncate(text.floor_char_boundary(bytes_max));
        text.push_str("...");
        text.shrink_to_fit();
    }
    (text, work)
}

/// A `repr` for a report of each of the values, with nothing left out however large or deep they are.
///
/// Shared objects can make that text exponentially long. So if it would pass `expanded_bytes_max` in
/// all, each shared object is written once, as `#1=[...]`, and later only as `#1#`. That is the
/// notation of Common Lisp, and it keeps the text in proportion to the objects.
pub fn describe_whole(
    machine: &Machine,
    values: &[Value],
    expanded_bytes_max: usize,
) -> Result<Vec<String>> {
    let describe_all = |whole: &mut Whole, mut bytes_left: usize| {
        let describe = |value: &Value| {
            let mut text = String::new();
            let (bytes_max, whole) = (Some(bytes_left), Some(&mut *whole));
            Writer { machine, out: &mut text, open: Vec::new(), bytes_max, whole }.walk(*value)?;
            bytes_left =
                bytes_left.checked_sub(text.len()).ok_or(Cause::Exhausted(Resource::Memory))?;
            Ok(text)
        };
        values.iter().map(describe).collect::<Result<Vec<String>>>()
    };
    describe_all(&mut Whole::default(), expanded_bytes_max).or_else(|_| {
        // The first pass finds out which objects need a label where they are first written.
        let mut whole = Whole { has_labels: true, ..Whole::default() };
        describe_all(&mut whole, WHOLE_BYTES_MAX)?;
        whole.written.clear();
        describe_all(&mut whole, WHOLE_BYTES_MAX)
    })
}

#[cold]
pub fn too_deep() -> Interrupt {
    raise(
        Type::RecursionError,
        "maximum recursion depth exceeded while getting the repr of an object",
    )
}

/// CPython prints a subclass of `set` as its `__iter__` lists it.
fn is_set_in_own_order(heap: &Heap, value: Value) -> Result<bool> {
    Ok(heap.special(value, "__iter__")?.is_some()
        && matches!(heap.object(heap.plain(value)?)?, Some(Object::Set(it) | Object::FrozenSet(it)) if !it.is_empty()))
}

fn ask_twin(machine: &mut Machine, layout: Layout) -> Result<Value> {
    let heap = &mut machine.heap;
    let items = match layout.contents {
        Contents::Entries(dict) => {
            let text = machine.ask("_repr_entries", &[dict])?;
            return machine.expect_text(text, "__repr__");
        }
        Contents::Items(items) => items,
        Contents::Part(..) => layout.container,
        Contents::One(item) => heap.new_tuple([item])?,
        Contents::Three(items) => heap.new_tuple(items)?,
    };
    let (opening, closing) = (heap.new_str(layout.opening)?, heap.new_str(layout.closing)?);
    let cycle = layout.cycle.map_or(Ok(Value::NONE), |cycle| heap.new_str(cycle))?;
    let text = machine.ask("_repr_items", &[layout.container, items, opening, closing, cycle])?;
    machine.expect_text(text, "__repr__")
}

impl Writer<'_> {
    fn walk(mut self, root: Value) -> Result<bool> {
        let heap = &self.machine.heap;
        let mut value = root;
        loop {
            let written_bytes = self.out.len();
            match self.bytes_max {
                Some(bytes_max) if written_bytes > bytes_max => return Ok(true),
                Some(bytes_max) => self.begin_for_report(value, bytes_max),
                None if is_set_in_own_order(heap, value)? => return Ok(false),
                None => {
                    self.begin(value)?;
                    heap.reserve(self.out.len())?;
                }
            }
            heap.charge(FUEL_PER_VALUE)?;
            heap.charge_bytes(self.out.len() - written_bytes)?;
            let Some(next) = self.advance()? else { return Ok(true) };
            if self.bytes_max.is_none() && heap.special(next, "__repr__")?.is_some() {
                return Ok(false);
            }
            value = next;
        }
    }

    /// Writes the value's label if it needs one. Returns true if the label stands for the whole value.
    fn write_label(&mut self, value: Value) -> bool {
        let whole = self.whole.as_mut().filter(|whole| whole.has_labels);
        let Some((whole, id)) = whole.zip(value.as_object()) else { return false };
        if matches!(self.machine.heap.view(&value), Ok(View::Str(it)) if it.len() < LABELLED_BYTES_MIN)
        {
            return false;
        }
        let is_repeat = !whole.written.insert(id);
        if is_repeat {
            let next = whole.labels.len() + 1;
            let _ = write!(self.out, "#{}#", whole.labels.entry(id).or_insert(next));
        } else if let Some(label) = whole.labels.get(&id) {
            let _ = write!(self.out, "#{label}=");
        }
        is_repeat
    }

    /// Writes a simple value, or opens a container.
    fn begin(&mut self, value: Value) -> Result<()> {
        let heap = &self.machine.heap;
        match heap.plain_view(&value)? {
            View::Int(number) => drop(write!(self.out, "{number}")),
            View::Bool(_) | View::BigInt(_) | View::Float(_) => {
                self.out.push_str(&number::repr(self.machine, heap.plain(value)?)?);
            }
            View::Str(text) => {
                self.pay_for_quoting(text.as_bytes())?;
                quote::quote_str(self.out, text);
            }
            View::Bytes(bytes) => {
                self.pay_for_quoting(bytes)?;
                self.write_bytes(value, bytes);
            }
            View::Other(Object::Complex(number)) => {
                self.out.push_str(&number::complex::format(heap, *number, &Default::default())?);
            }
            _ => match layout(heap, value)? {
                Some(layout) => self.enter(layout)?,
                None => self.out.push_str(&label(heap, value)?),
            },
        }
        Ok(())
    }

    fn write_bytes(&mut self, value: Value, bytes: &[u8]) {
        let heap = &self.machine.heap;
        if heap.builtin_type_of(value).ok() != Some(Type::ByteArray) {
            return quote::quote_bytes(self.out, bytes);
        }
        let mut quoted = String::new();
        quote::quote_bytes(&mut quoted, bytes);
        // CPython escapes a single quote here even between double quotes.
        if quoted.ends_with('"') {
            quoted = quoted.replace('\'', "\\'");
        }
        self.out.extend([heap.bare_type_name(value), "(", &quoted, ")"]);
    }

    fn pay_for_quoting(&self, text: &[u8]) -> Result<()> {
        let heap = &self.machine.heap;
        super::kind::charge_units(heap, text.len())?;
        let doubtful = text.iter().filter(|byte| !quote::is_plain(**byte)).count();
        heap.charge(doubtful.saturating_mul(FUEL_PER_ESCAPE))?;
        heap.reserve(self.out.len() + text.len() + doubtful * (quote::GROWTH_MAX - 1))
    }

    fn begin_for_report(&mut self, value: Value, bytes_max: usize) {
        if self.write_label(value) {
            return;
        }
        let bytes_max = if self.whole.is_some() { usize::MAX } else { bytes_max };
        let heap = &self.machine.heap;
        let begun = match heap.plain_view(&value) {
            Err(_) if value.as_object().is_some() => return self.out.push_str("<moved>"),
            Ok(View::Str(text)) => {
                return quote::quote_str(self.out, &text[..text.floor_char_boundary(bytes_max)]);
            }
            Ok(View::Bytes(bytes)) => {
                return self.write_bytes(value, &bytes[..bytes.len().min(bytes_max)]);
            }
            // A program's own `repr` refuses an integer of over 4,300 digits.
            Ok(View::BigInt(number)) if self.whole.is_some() => {
                let _ = match number.bits() <= DECIMAL_BITS_MAX {
                    true => write!(self.out, "{number}"),
                    false => write!(self.out, "{number:#x}"),
                };
                return;
            }
            Ok(View::Instance(it)) if it.payload.is_unbound() => {
                self.enter_attributes(value, it.class, it.attributes)
            }
            _ => self.begin(value),
        };
        if begun.is_err() {
            self.out.extend(["<", heap.bare_type_name(value), ">"]);
        }
    }

    fn enter_attributes(&mut self, instance: Value, class: Value, attributes: Value) -> Result<()> {
        let heap = &self.machine.heap;
        if heap.packed(instance).is_none() && heap.dict(attributes).map_or(true, |it| it.is_empty())
        {
            return self.begin(instance);
        }
        let class = class_path(heap, class)?;
        if let Some(text) = super::library_repr::of(heap, instance) {
            heap.charge_bytes(text.len())?;
            self.out.push_str(&text);
            return Ok(());
        }
        if let Some(layout) = super::library_repr::layout_of_member(heap, instance) {
            return self.enter(layout);
        }
        // As their own `__repr__` begins, which is also how an operator is shown their agents.
        if let Some(name @ ("Handle" | "Reference")) = class.strip_prefix("waypoint.")
            && let Some(token) = heap.lookup_str(heap.dict(attributes)?, "_token")?
            && let View::Bytes(token) = heap.plain_view(&token)?
        {
            let digits: String =
                token.iter().take(TOKEN_BYTES_SHOWN).map(|byte| format!("{byte:02x}")).collect();
            let _ =
                write!(self.out, "<{name} {}>", if token.is_empty() { "main" } else { &digits });
            return Ok(());
        }
        self.enter(Layout {
            container: instance,
            opening: format!("<{class} object {{").into(),
            contents: Contents::Entries(attributes),
            closing: "}>",
            cycle: Some("...".into()),
        })
    }

    fn enter(&mut self, layout: Layout) -> Result<()> {
        let Layout { container, opening, contents, closing, cycle } = layout;
        if let Some(whole) = &mut self.whole {
            if container.as_object().is_some_and(|id| !whole.open.insert(id)) {
                self.out.push_str(cycle.as_deref().unwrap_or("..."));
                return Ok(());
            }
        } else {
            self.machine.heap.charge_bytes(self.open.len() * size_of::<Value>())?;
            if let Some(cycle) = cycle
                && self.open.iter().any(|open| open.container == container)
            {
                self.out.push_str(&cycle);
                return Ok(());
            }
            if self.open.len() >= NESTING_MAX {
                return Err(too_deep());
            }
        }
        self.out.push_str(&opening);
        self.open.push(Open { container, contents, closing, position: 0, is_started: false });
        Ok(())
    }

    /// Closes the containers that are complete, and writes what comes before the next value.
    fn advance(&mut self) -> Result<Option<Value>> {
        while let Some(open) = self.open.last_mut() {
            let is_pairs = matches!(open.contents, Contents::Part(_, DictPart::Items));
            let next = match open.next(self.machine) {
                // The dict of a view may have moved away, which must not spoil the rest of a report.
                Err(error) if self.bytes_max.is_some() && !error.is_fatal() => {
                    self.out.push_str("<moved>");
                    None
                }
                next => next?,
            };
            let Some(next) = next else {
                self.out.extend([if is_pairs && open.is_started { ")" } else { "" }, open.closing]);
                if let Some((whole, id)) = self.whole.as_mut().zip(open.container.as_object()) {
                    whole.open.remove(&id);
                }
                self.open.pop();
                continue;
            };
            let is_second = open.position % 2 == 0;
            self.out.push_str(match (open.contents, open.is_started) {
                (_, false) if is_pairs => "(",
                (_, false) => "",
                (Contents::Entries(_), _) if is_second => ": ",
                _ if is_pairs && !is_second => "), (",
                _ => ", ",
            });
            open.is_started = true;
            return Ok(Some(next));
        }
        Ok(None)
    }
}

impl Open {
    fn next(&mut self, machine: &Machine) -> Result<Option<Value>> {
        let (dict, part) = match self.contents {
            Contents::Items(items) => return Ok(self.next_of(machine.heap.items(items)?)),
            Contents::One(item) => return Ok(self.next_of(&[item])),
            Contents::Three(items) => return Ok(self.next_of(&items)),
            Contents::Entries(dict) => (dict, DictPart::Items),
            Contents::Part(dict, part) => (dict, part),
        };
        let entries = machine.heap.dict(dict)?.entries();
        while let Some(&(key, value)) = entries.get(self.position / 2) {
            let is_key = self.position.is_multiple_of(2);
            self.position += 1;
            match part {
                _ if key.is_unbound() => machine.heap.charge(1)?,
                DictPart::Keys | DictPart::Items if is_key => return Ok(Some(key)),
                DictPart::Values | DictPart::Items if !is_key => return Ok(Some(value)),
                _ => {}
            }
        }
        Ok(None)
    }

    fn next_of(&mut self, items: &[Value]) -> Option<Value> {
        self.position += 1;
        items.get(self.position - 1).copied()
    }
}
