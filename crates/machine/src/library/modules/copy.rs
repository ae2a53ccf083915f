//! The shortcuts of `copy`, for plain data and for instances whose classes have no say in it.

use foldhash::HashMap;

use crate::heap::{Dict, Heap, Instance, Kind, Object};
use crate::library::shortcut::{Known, Shortcuts, require};
use crate::types::Type;
use crate::value::Value;

pub const SHORTCUTS: Shortcuts = ("copy", &[("copy", shallow), ("deepcopy", deep)]);

/// This bounds the recursion, and leaves cycles to Python.
const NESTING_MAX: u32 = 24;
const OBJECT_FUEL: usize = 8;
const HOOKS: [&str; 12] = [
    "__del__",
    "__copy__",
    "__deepcopy__",
    "__reduce__",
    "__reduce_ex__",
    "__getstate__",
    "__setstate__",
    "__getnewargs__",
    "__getnewargs_ex__",
    "__new__",
    "__getattr__",
    "__getattribute__",
];

fn shallow(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let Object::Instance(instance) = *heap.peek(*args.first()?)? else { return None };
    let attributes = plain_attributes(heap, &instance)?;
    heap.with_slots(instance.class, attributes)
}

fn deep(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[value, Value::NONE, _] = args else { return None };
    Copier { heap, copies: HashMap::default() }.copy(value, NESTING_MAX)
}

/// The entries of a dict whose keys are their own copies.
fn plain_entries(heap: &Heap, dict: &Dict) -> Option<Vec<(Value, Value)>> {
    heap.pay(dict.entries().len())?;
    dict.keys().all(|key| heap.is_free_key(key)).then(|| dict.iter().collect())
}

/// The `__dict__` of an instance, if that is all that a copy needs.
fn plain_attributes(heap: &Heap, instance: &Instance) -> Option<Vec<(Value, Value)>> {
    let (class, defined) = (instance.class, heap.class(instance.class).ok()??);
    require(defined.builtin == Type::Object && defined.metaclass().is_none())?;
    heap.pay(2 * HOOKS.len())?;
    let lacks = |name: &&str| matches!(heap.class_attribute(class, name), Ok(None));
    require(HOOKS.iter().chain(&["__slots__", "__c_slots__", "__class__", "__dict__"]).all(lacks))?;
    require(heap.lookup_bits(heap.dict(heap.known(Known::Reducers)?).ok()?, class).is_none())?;
    let entries = plain_entries(heap, heap.dict(instance.attributes).ok()?)?;
    let is_ordinary = |name| heap.exact_str(name).is_some_and(|it| !it.starts_with(b"__"));
    entries.iter().all(|(name, _)| is_ordinary(name)).then_some(())?;
    Some(entries)
}

struct Copier<'a> {
    heap: &'a mut Heap,
    copies: HashMap<Value, Value>,
}

impl Copier<'_> {
    #[inline(always)]
    fn copy(&mut self, value: Value, nesting: u32) -> Option<Value> {
        if value.is_immediate_data() { Some(value) } else { self.copy_object(value, nesting) }
    }

    fn copy_object(&mut self, value: Value, nesting: u32) -> Option<Value> {
        if let Some(copy) = self.copies.get(&value) {
            return Some(*copy);
        }
        let (heap, nesting) = (&*self.heap, nesting.checked_sub(1)?);
        heap.pay(OBJECT_FUEL)?;
        let object = match *heap.peek(value)? {
            Object::Str { .. } | Object::StrPrefix { .. } | Object::Bytes(_) => return Some(value),
            Object::BigInt(_) | Object::SpelledFloat { .. } => return Some(value),
            Object::List(ref items) => Object::List(self.items(items.clone(), nesting)?),
            Object::Tuple(ref items) => {
                let items = self.items(items.to_vec(), nesting)?;
                if self.heap.items(value).ok()? == items {
                    self.copies.insert(value, value);
                    return Some(value);
                }
                Object::Tuple(items.into())
            }
            Object::Dict(ref dict) => self.dict(plain_entries(heap, dict)?, nesting)?,
            Object::Instance(instance) => match instance.packed().map(|it| it.kind) {
                Some(Kind::Decimal | Kind::NegativeDecimal) => return Some(value),
                Some(_) => Object::Instance(Some(instance).filter(Instance::is_self_contained)?),
                None => {
                    let attributes = self.dict(plain_attributes(heap, &instance)?, nesting)?;
                    Object::Instance(Instance {
                        attributes: self.heap.allocate(attributes).ok()?,
                        ..instance
                    })
                }
            },
            _ => return None,
        };
        let copy = self.heap.allocate(object).ok()?;
        self.copies.insert(value, copy);
        Some(copy)
    }

    fn items(&mut self, mut items: Vec<Value>, nesting: u32) -> Option<Vec<Value>> {
        self.heap.pay(items.len())?;
        for item in &mut items {
            *item = self.copy(*item, nesting)?;
        }
        Some(items)
    }

    fn dict(&mut self, mut entries: Vec<(Value, Value)>, nesting: u32) -> Option<Object> {
        for (_, value) in &mut entries {
            *value = self.copy(*value, nesting)?;
        }
        Some(Object::Dict(Dict::from_entries(entries)))
    }
}
