//! Hashes of what values hold, which can be compared between the old program and the new.

use std::mem::discriminant;

use foldhash::HashMap;

use super::anatomy::{class_name, member_name, roles, values_in};
use super::operands::hash;
use super::routines::Routines;
use crate::heap::{Heap, Id, Object};
use crate::program::RoutineId;
use crate::value::{Unpacked, Value};

/// This bounds the recursion, and ends cycles.
const DEPTH_MAX: u8 = 24;

/// For each object of one program that has a partner in the other, a number that the two share.
pub type Tokens = HashMap<Id, Id>;

pub struct Digests<'a> {
    heap: &'a Heap,
    /// `None` for the new program.
    routines: Option<&'a Routines>,
    /// These objects count by which they are, whatever they hold.
    tokens: &'a Tokens,
    ignores_numbers: bool,
    known: HashMap<(Id, u8), u64>,
}

impl<'a> Digests<'a> {
    /// For the old program, and for the new.
    pub fn both(
        heaps: [&'a Heap; 2],
        routines: &'a Routines,
        tokens: &'a [Tokens; 2],
    ) -> [Digests<'a>; 2] {
        [0, 1].map(|side| Digests {
            heap: heaps[side],
            routines: (side == 0).then_some(routines),
            tokens: &tokens[side],
            ignores_numbers: false,
            known: HashMap::default(),
        })
    }

    pub fn ignoring_numbers(self) -> Digests<'a> {
        Digests { ignores_numbers: true, ..self }
    }

    pub fn of(&mut self, value: Value) -> u64 {
        self.value(value, 0)
    }

    pub fn of_each(&mut self, values: impl IntoIterator<Item = Value>) -> Vec<u64> {
        values.into_iter().map(|value| self.of(value)).collect()
    }

    /// Looks inside the object even if it has a token.
    pub fn of_contents(&mut self, id: Id) -> u64 {
        self.contents(id, 0)
    }

    fn value(&mut self, value: Value, depth: u8) -> u64 {
        let program = self.heap.program();
        match value.unpack() {
            Unpacked::Object(id) if let Some(token) = self.tokens.get(&id) => {
                hash(("token", token))
            }
            Unpacked::Object(id) => self.contents(id, depth),
            Unpacked::Module(it) => {
                hash(("module", (it != program.main).then(|| &program.module(it).name)))
            }
            Unpacked::Int(_) | Unpacked::Float(_) | Unpacked::Bool(_) if self.ignores_numbers => 0,
            _ => hash(value),
        }
    }

    fn contents(&mut self, id: Id, depth: u8) -> u64 {
        if let Some(known) = self.known.get(&(id, depth)) {
            return *known;
        }
        let heap = self.heap;
        let Some(object) = heap.peek(Value::object(id)).filter(|_| depth < DEPTH_MAX) else {
            return 0;
        };
        let mut all = |values: Vec<Value>| {
            values.into_iter().fold(1, |sum, value| hash((sum, self.value(value, depth + 1))))
        };
        let digest = match object {
            Object::Str { text, .. } => hash(text.as_str()),
            Object::Bytes(bytes) => hash(bytes),
            Object::Class(class) => hash(class_name(heap, class).0),
            Object::List(_) | Object::Tuple(_) | Object::WideRange(_) => all(values_in(object)),
            Object::Dict(it) | Object::Set(it) | Object::FrozenSet(it) => {
                all(it.iter().flat_map(|(key, value)| [key, value]).collect())
            }
            Object::Instance(it)
                if self.ignores_numbers && it.packed().is_some_and(|it| it.kind.is_decimal()) =>
            {
                return 0;
            }
            Object::Instance(_) if let Some(name) = member_name(heap, Value::object(id)) => {
                hash(name)
            }
            _ => {
                let parts = roles(heap, object).into_iter().filter(|it| it.1 != Value::UNBOUND);
                let scalars = self.scalars(object);
                let parts = parts.map(|(role, value)| hash((role, self.value(value, depth + 1))));
                parts.fold(scalars, u64::wrapping_add)
            }
        };
        *self.known.entry((id, depth)).or_insert(hash((discriminant(object), digest)))
    }

    /// What an object holds apart from values.
    pub fn scalars(&self, object: &Object) -> u64 {
        let routine =
            |id: RoutineId| self.routines.map_or(Some(id), |it| it.get(id)).map(|it| it.0);
        match object {
            Object::Instance(_) | Object::Cell(_) | Object::Exception(_) => 0,
            Object::Function(it) => hash(routine(it.routine)),
            Object::Generator(it) => hash((routine(it.routine), it.state as u8)),
            _ => {
                let mut bare = object.clone();
                bare.for_each_value_mut(|value| *value = Value::NONE);
                hash(format!("{bare:?}"))
            }
        }
    }
}

/// The positions of the digests that occur exactly once on each side, in the order of the first side.
pub fn unique_pairs(was: &[u64], is: &[u64]) -> Vec<(usize, usize)> {
    let [old, new] = [was, is].map(|digests| {
        let mut positions = HashMap::<u64, Option<usize>>::default();
        for (at, digest) in digests.iter().enumerate() {
            positions.entry(*digest).and_modify(|it| *it = None).or_insert(Some(at));
        }
        positions
    });
    was.iter().filter_map(|digest| old[digest].zip(*new.get(digest)?)).collect()
}
