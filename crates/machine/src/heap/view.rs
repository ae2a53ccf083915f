//! Looking at values: one enum to match on, and accessors for when only one kind will do.

use num_bigint::BigInt;

use super::{Class, Dict, Exception, Heap, Instance, Object, Range};
use crate::error::{Interrupt, Result, fault, type_error};
use crate::library::NativeId;
use crate::program::ModuleId;
use crate::types::Type;
use crate::value::{Unpacked, Value};

/// A value with its storage hidden. The data types have variants of their own.
#[derive(Clone, Copy, Debug)]
pub enum View<'a> {
    None,
    NotImplemented,
    Ellipsis,
    Bool(bool),
    Int(i64),
    BigInt(&'a BigInt),
    Float(f64),
    Str(&'a str),
    /// A `bytes` or a `bytearray`.
    Bytes(&'a [u8]),
    List(&'a [Value]),
    Tuple(&'a [Value]),
    Dict(&'a Dict),
    Set(&'a Dict),
    FrozenSet(&'a Dict),
    Range(Range),
    Instance(&'a Instance),
    Type(Type),
    Native(NativeId),
    Module(ModuleId),
    Other(&'a Object),
}

impl Heap {
    #[inline(always)]
    pub fn view<'a>(&'a self, value: &'a Value) -> Result<View<'a>> {
        Ok(match value.unpack() {
            Unpacked::Unbound | Unpacked::Exhausted => return Err(fault("a marker was used")),
            Unpacked::None => View::None,
            Unpacked::NotImplemented => View::NotImplemented,
            Unpacked::Ellipsis => View::Ellipsis,
            Unpacked::Bool(truth) => View::Bool(truth),
            Unpacked::Int(number) => View::Int(number),
            Unpacked::Float(number) => View::Float(number),
            Unpacked::ShortStr(text) => View::Str(text),
            Unpacked::Type(builtin) => View::Type(builtin),
            Unpacked::Native(id) => View::Native(id),
            Unpacked::Module(id) => View::Module(id),
            Unpacked::Object(id) => self.view_object(self.get(id)?)?,
        })
    }

    #[inline(always)]
    fn view_object<'a>(&'a self, object: &'a Object) -> Result<View<'a>> {
        Ok(match object {
            Object::BigInt(number) => View::BigInt(number),
            Object::Nan { is_negative } => {
                View::Float(f64::NAN.copysign(if *is_negative { -1.0 } else { 1.0 }))
            }
            Object::SpelledFloat { number, .. } => View::Float(*number),
            Object::Str { text, .. } => View::Str(text),
            Object::StrPrefix { buffer, bytes, .. } => match self.get(*buffer)? {
                Object::Str { text, .. } => View::Str(&text[..*bytes]),
                _ => return Err(fault("a string has lost its buffer")),
            },
            Object::Bytes(bytes) => View::Bytes(bytes),
            Object::ByteArray(array) => View::Bytes(&array.bytes),
            Object::List(items) => View::List(items),
            Object::Tuple(items) => View::Tuple(items),
            Object::Dict(dict) => View::Dict(dict),
            Object::Set(members) => View::Set(members),
            Object::FrozenSet(members) => View::FrozenSet(members),
            Object::Range(range) => View::Range(*range),
            Object::Instance(instance) => View::Instance(instance),
            other => View::Other(other),
        })
    }

    /// The object behind a value, if it is on the heap.
    #[inline(always)]
    pub fn object(&self, value: Value) -> Result<Option<&Object>> {
        let Some(id) = value.as_object() else { return Ok(None) };
        Ok(Some(self.get(id)?))
    }

    #[inline(always)]
    pub fn object_mut(&mut self, value: Value) -> Result<Option<&mut Object>> {
        let Some(id) = value.as_object() else { return Ok(None) };
        Ok(Some(self.get_mut(id)?))
    }

    #[inline(always)]
    pub fn instance(&self, value: Value) -> Result<Option<&Instance>> {
        match self.object(value)? {
            Some(Object::Instance(instance)) => Ok(Some(instance)),
            _ => Ok(None),
        }
    }

    /// A class that the program defined.
    #[inline]
    pub fn class(&self, value: Value) -> Result<Option<&Class>> {
        match self.object(value)? {
            Some(Object::Class(class)) => Ok(Some(class)),
            _ => Ok(None),
        }
    }

    /// The built-in value inside an instance of a subclass of `int`, `str`, `dict` and the like.
    /// Anything else is returned as it is.
    #[inline(always)]
    pub fn plain(&self, value: Value) -> Result<Value> {
        let Some(instance) = self.instance(value)? else { return Ok(value) };
        let is_data = !instance.payload.is_unbound()
            && !matches!(self.object(instance.payload)?, Some(Object::Exception(_)));
        Ok(if is_data { instance.payload } else { value })
    }

    /// The text of a string, or of an instance of a subclass. Anything else is a `TypeError`.
    #[inline]
    pub fn str<'a>(&'a self, value: &'a Value) -> Result<&'a str> {
        match self.object(*value)? {
            Some(Object::Str { text, .. }) => Ok(text),
            _ => value.as_short_str().map_or_else(|| self.indirect_str(value), Ok),
        }
    }

    /// The UTF-8 of [`Heap::str`]. This is faster for a short string, whose bytes need no check.
    #[inline]
    pub fn str_bytes<'a>(&'a self, value: &'a Value) -> Result<&'a [u8]> {
        value.as_short_bytes().map_or_else(|| self.str(value).map(str::as_bytes), Ok)
    }

    fn indirect_str<'a>(&'a self, value: &'a Value) -> Result<&'a str> {
        if let Some(short) = value.as_short_str() {
            return Ok(short);
        }
        match self.plain_view(value)? {
            View::Str(text) => Ok(text),
            _ => Err(self.expected("str", *value)),
        }
    }

    /// The length of a string in code points. It is ASCII if that is also its length in bytes.
    pub fn char_count(&self, string: Value) -> Result<usize> {
        match self.object(string)? {
            Some(Object::Str { chars, .. } | Object::StrPrefix { chars, .. }) => Ok(*chars),
            None if string.is_short_ascii() => Ok(self.str_bytes(&string)?.len()),
            _ => Ok(self.str(&string)?.chars().count()),
        }
    }

    /// The view of [`Heap::plain`].
    #[inline]
    pub fn plain_view<'a>(&'a self, value: &'a Value) -> Result<View<'a>> {
        match self.view(value)? {
            View::Instance(it) if self.plain(*value)? != *value => self.view(&it.payload),
            view => Ok(view),
        }
    }

    /// The items of a plain list or tuple.
    #[inline(always)]
    pub fn items(&self, value: Value) -> Result<&[Value]> {
        match self.object(value)? {
            Some(Object::List(items)) => Ok(items),
            Some(Object::Tuple(items)) => Ok(items),
            _ => Err(self.expected("a list or a tuple", value)),
        }
    }

    #[inline(always)]
    pub fn list_mut(&mut self, value: Value) -> Result<&mut Vec<Value>> {
        match self.object_mut(value)? {
            Some(Object::List(items)) => Ok(items),
            _ => Err(type_error("expected a list")),
        }
    }

    /// The entries of a plain dict, set or frozenset, or the attributes of a class.
    #[inline(always)]
    pub fn dict(&self, value: Value) -> Result<&Dict> {
        match self.object(value)? {
            Some(Object::Dict(dict) | Object::Set(dict) | Object::FrozenSet(dict)) => Ok(dict),
            Some(Object::Class(class)) => Ok(&class.attributes),
            _ => Err(self.expected("a dict", value)),
        }
    }

    #[inline(always)]
    pub fn dict_mut(&mut self, value: Value) -> Result<&mut Dict> {
        if let Some(Object::Class(_)) = self.peek(value) {
            self.class_cache.forget();
        }
        match self.object_mut(value)? {
            Some(Object::Dict(dict) | Object::Set(dict) | Object::FrozenSet(dict)) => Ok(dict),
            Some(Object::Class(class)) => Ok(&mut class.attributes),
            _ => Err(type_error("expected a dict")),
        }
    }

    /// The payload of an instance of an exception class.
    pub fn exception(&self, value: Value) -> Result<Option<&Exception>> {
        let Some(instance) = self.instance(value)? else { return Ok(None) };
        match self.object(instance.payload)? {
            Some(Object::Exception(exception)) => Ok(Some(exception)),
            _ => Ok(None),
        }
    }

    /// `type(value)`.
    pub fn class_of(&self, value: Value) -> Result<Value> {
        match self.overriding_class(value)? {
            Some(class) => Ok(class),
            None => Ok(Value::builtin_type(self.builtin_type_of(value)?)),
        }
    }

    /// The nearest built-in class of which the value is an instance.
    #[inline]
    pub fn builtin_type_of(&self, value: Value) -> Result<Type> {
        if value.is_short_str() {
            return Ok(Type::Str);
        }
        Ok(match self.view(&value)? {
            View::None => Type::None,
            View::NotImplemented => Type::NotImplemented,
            View::Ellipsis => Type::Ellipsis,
            View::Bool(_) => Type::Bool,
            View::Int(_) | View::BigInt(_) => Type::Int,
            View::Float(_) => Type::Float,
            View::Str(_) => Type::Str,
            View::Bytes(_) if self.is_byte_array(value) => Type::ByteArray,
            View::Bytes(_) => Type::Bytes,
            View::List(_) => Type::List,
            View::Tuple(_) => Type::Tuple,
            View::Dict(_) => Type::Dict,
            View::Set(_) => Type::Set,
            View::FrozenSet(_) => Type::FrozenSet,
            View::Range(_) => Type::Range,
            View::Instance(instance) => self.builtin_ancestor(instance.class)?,
            View::Type(_) => Type::Type,
            View::Native(_) => Type::Native,
            View::Module(_) => Type::Module,
            View::Other(Object::Function(it)) if self.program.is_builtin_routine(it.routine) => {
                Type::Native
            }
            View::Other(object) => type_of_other(object)?,
        })
    }

    /// The nearest built-in class from which a class descends, which may be itself.
    pub fn builtin_ancestor(&self, class: Value) -> Result<Type> {
        match (class.as_type(), self.class(class)?) {
            (Some(builtin), _) => Ok(builtin),
            (_, Some(class)) => Ok(class.builtin),
            _ => Err(type_error("expected a class")),
        }
    }

    /// The `__name__` of a class.
    pub fn class_name(&self, class: Value) -> Result<&str> {
        match self.class(class)? {
            Some(class) => self.str(&class.name),
            None => Ok(self.builtin_ancestor(class)?.name()),
        }
    }

    /// The name of a value's class, for an error. CPython names the module too, if the class is written in C.
    pub fn type_name(&self, value: Value) -> &str {
        const QUALIFIED: &str = "datetime.date datetime.datetime datetime.time datetime.timedelta \
            datetime.timezone decimal.Decimal decimal.Context collections.deque \
            collections.OrderedDict collections.defaultdict functools.partial re.Match re.Pattern \
            types.SimpleNamespace zoneinfo.ZoneInfo";
        let name = self.bare_type_name(value);
        let qualified = || {
            let class = self.class(self.class_of(value).ok()?).ok()??;
            let module =
                self.lookup_bits(&class.attributes, const { Value::name("__module__") })?;
            let parts = Some((self.str(&module).ok()?, name));
            QUALIFIED.split(' ').find(|it| it.split_once('.') == parts)
        };
        qualified().unwrap_or(name)
    }

    /// The `__name__` of a value's class.
    pub fn bare_type_name(&self, value: Value) -> &str {
        let Ok(class) = self.class_of(value) else { return "object" };
        let Ok(Some(class)) = self.class(class) else {
            return class.as_type().map_or("object", Type::name);
        };
        match self.view(&class.name) {
            Ok(View::Str(name)) => name,
            _ => "object",
        }
    }

    #[cold]
    pub fn expected(&self, wanted: &str, found: Value) -> Interrupt {
        type_error(format!("expected {wanted}, not '{}'", self.type_name(found)))
    }
}

fn type_of_other(object: &Object) -> Result<Type> {
    use super::DictPart;
    Ok(match object {
        Object::Complex(_) => Type::Complex,
        Object::MemoryView(_) => Type::MemoryView,
        Object::Slice { .. } => Type::Slice,
        Object::WideRange(_) => Type::Range,
        Object::DictView { part: DictPart::Keys, .. } => Type::DictKeys,
        Object::DictView { part: DictPart::Values, .. } => Type::DictValues,
        Object::DictView { part: DictPart::Items, .. } => Type::DictItems,
        Object::Iterator(iterator) => iterator.class,
        Object::Cell(_) => Type::Cell,
        Object::Function(_) => Type::Function,
        Object::Method { function, .. } if function.as_object().is_none() => Type::Native,
        Object::Method { .. } => Type::Method,
        Object::Generator(_) => Type::Generator,
        Object::Class(_) => Type::Type,
        Object::Property { .. } => Type::Property,
        Object::StaticMethod(_) => Type::StaticMethod,
        Object::ClassMethod(_) => Type::ClassMethod,
        Object::Super { .. } => Type::Super,
        _ => return Err(fault("a hidden object was used as a value")),
    })
}
