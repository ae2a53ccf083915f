//! Finds what a failed agent held that the text of its variables does not show.
//!
//! A `repr` shows what is inside a container or a plain instance. It does not show the variables of a
//! closure or a generator, the source of an iterator, or the attributes of a class. Nor does any
//! variable name the operands of an unfinished expression, such as the list that a comprehension is
//! building. Each such value is listed once, under a name in parentheses that says where it was.

use std::collections::VecDeque;
use std::fmt;

use foldhash::HashSet;

use super::report::{VARIABLE_BYTES_MAX, cut};
use crate::heap::{Dict, Object, Region, View};
use crate::machine::Machine;
use crate::program::{Routine, RoutineId};
use crate::value::Value;

/// Names take far more room than values do, so any further values are listed without them.
const NAMES_MAX: usize = 20_000;

pub struct Search<'a> {
    machine: &'a Machine,
    /// The objects that have been reached, and the other values that variables show.
    seen: HashSet<Value>,
    /// Values that no text shows so far, each with its frame and its name.
    unshown: VecDeque<(usize, String, Value)>,
    unnamed: Vec<Value>,
    names_made: usize,
}

impl<'a> Search<'a> {
    pub fn new(machine: &'a Machine) -> Search<'a> {
        let (seen, unshown, unnamed) = Default::default();
        Search { machine, seen, unshown, unnamed, names_made: 0 }
    }

    /// Notes that a frame shows this value, and so all that its `repr` shows.
    pub fn note_shown(&mut self, frame: usize, value: Value) {
        let mut pending = Vec::from_iter(self.seen.insert(value).then_some(value));
        while let Some(value) = pending.pop() {
            let Ok(Some(object)) = self.machine.heap.object(value) else { continue };
            self.take_apart(frame, value, object, &mut pending);
        }
    }

    /// Notes that a frame holds this value, which is listed unless something else shows it.
    fn note_held(&mut self, frame: usize, name: fmt::Arguments<'_>, slot: Value) {
        let Some(value) = self.machine.variable_in(slot) else { return };
        let is_skipped = match value.as_object() {
            Some(id) => id.region() == Region::Frozen || self.seen.contains(&value),
            None => !self.is_data(value),
        };
        if is_skipped {
            return;
        }
        if self.names_made == NAMES_MAX {
            return self.unnamed.push(value);
        }
        self.names_made += 1;
        self.unshown.push_back((frame, format!("({name})"), value));
    }

    /// The next value to list, with its frame and name if it has any. Call it once all else is noted.
    pub fn next_to_list(&mut self) -> Option<(Option<(usize, String)>, Value)> {
        loop {
            let (place, value) = match self.unshown.pop_front() {
                Some((frame, name, value)) => (Some((frame, name)), value),
                None => (None, self.unnamed.pop()?),
            };
            if value.as_object().is_none() {
                return Some((place, value));
            }
            if !self.seen.contains(&value) {
                self.note_shown(place.as_ref().map_or(0, |(frame, _)| *frame), value);
                if self.is_data(value) {
                    return Some((place, value));
                }
            }
        }
    }

    /// Notes the slots of a frame as held. Call it once all variables are noted as shown, since a
    /// frame's operands and the library's arguments are mostly copies of those.
    pub fn note_frame(&mut self, frame: usize, routine: RoutineId, slots: &[Value]) {
        let is_new = |slot: &Value| if self.seen.contains(slot) { Value::NONE } else { *slot };
        self.note_slots(frame, routine, 0, &slots.iter().map(is_new).collect::<Vec<_>>());
    }

    /// Whether its text says anything about the agent's data.
    fn is_data(&self, value: Value) -> bool {
        use Object::{Class, Function, Generator, Iterator};
        value != Value::EXHAUSTED
            && !matches!(
                self.machine.heap.view(&value),
                Err(_)
                    | Ok(View::None | View::Type(_) | View::Native(_) | View::Module(_))
                    | Ok(View::Other(Class(_) | Function(_) | Generator(_) | Iterator(_)))
            )
    }

    /// Adds the new objects that its `repr` shows to `pending`, and notes its other parts as held.
    fn take_apart(
        &mut self,
        frame: usize,
        value: Value,
        object: &Object,
        pending: &mut Vec<Value>,
    ) {
        let heap = &self.machine.heap;
        let inside = || format!("in {}", cut(heap.bare_type_name(value), VARIABLE_BYTES_MAX));
        let mut shown = |part: Value| {
            let is_own = part.as_object().is_some_and(|id| id.region() != Region::Frozen);
            pending.extend((is_own && self.seen.insert(part)).then_some(part));
        };
        match object {
            Object::StrPrefix { .. } | Object::WideRange(_) => {}
            Object::List(_) | Object::Tuple(_) | Object::Slice { .. } | Object::DictView { .. } => {
                object.for_each_value(shown);
            }
            Object::Dict(dict) | Object::Set(dict) | Object::FrozenSet(dict) => {
                dict.iter().flat_map(|(key, value)| [key, value]).for_each(shown);
            }
            Object::Instance(instance) if instance.payload.is_unbound() => {
                [instance.class, instance.attributes].into_iter().for_each(shown);
            }
            Object::Instance(instance) => {
                [instance.class, instance.payload].into_iter().for_each(shown);
                let attributes = heap.dict(instance.attributes).ok();
                attributes.into_iter().for_each(|it| self.note_attributes(frame, &inside(), it));
            }
            Object::Exception(exception) => {
                shown(exception.arguments);
                self.note_held(frame, format_args!("cause"), exception.cause);
                self.note_held(frame, format_args!("context"), exception.context);
            }
            Object::Class(class) => {
                shown(class.base);
                class.lineage.iter().flat_map(|it| &it.bases).copied().for_each(shown);
                let name = cut(heap.str(&class.name).unwrap_or("?"), VARIABLE_BYTES_MAX);
                self.note_attributes(frame, &format!("in {name}"), &class.attributes);
            }
            Object::Function(function) => {
                let code = &heap.program().routine(function.routine).code;
                let first = code.locals.len().saturating_sub(function.cells.len());
                self.note_slots(frame, function.routine, first, &function.cells);
                let defaults = [function.defaults, function.keyword_defaults];
                self.note_slots(frame, function.routine, code.locals.len(), &defaults);
                let attributes = heap.dict(function.attributes).ok();
                attributes.into_iter().for_each(|it| self.note_attributes(frame, &inside(), it));
            }
            Object::Generator(it) => self.note_slots(frame, it.routine, 0, &it.slots),
            _ => object
                .for_each_value(|part| self.note_held(frame, format_args!("{}", inside()), part)),
        }
    }

    /// Notes the slots of a routine, from the one at position `first` on, as held.
    fn note_slots(&mut self, frame: usize, routine: RoutineId, first: usize, slots: &[Value]) {
        let Routine { code, constants, .. } = self.machine.heap.program().routine(routine);
        let function = cut(&code.name, VARIABLE_BYTES_MAX);
        for (index, slot) in (first..).zip(slots) {
            let name = code.locals.get(index).filter(|name| !name.starts_with('.'));
            // An operand that is written in the source says nothing new.
            if name.is_none() && slot.as_object().is_none() && constants.contains(slot) {
                continue;
            }
            let name = name.map_or("value", |name| cut(name, VARIABLE_BYTES_MAX));
            self.note_held(frame, format_args!("{name} in {function}"), *slot);
        }
    }

    fn note_attributes(&mut self, frame: usize, inside: &str, attributes: &Dict) {
        for (name, value) in attributes.iter() {
            let name = cut(self.machine.heap.str(&name).unwrap_or("value"), VARIABLE_BYTES_MAX);
            let is_label = name.starts_with("__") && self.machine.heap.str(&value).is_ok();
            if !is_label {
                self.note_held(frame, format_args!("{name} {inside}"), value);
            }
        }
    }
}
