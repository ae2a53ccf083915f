//! Learns a type's shape by having it read itself from a source that notes what it is asked for.
//!
//! The source gives 1 for every number, and one element for every list. One reading takes one variant of
//! each enum, so there are many: the first time that an enum is met, a later reading is planned for
//! each of its other variants, which makes the same choices up to that point.

use std::any::type_name;
use std::collections::BTreeSet;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{DeserializeSeed, EnumAccess, MapAccess, SeqAccess, VariantAccess, Visitor};
use serde::{Deserialize, Deserializer};

type Names = &'static [&'static str];

#[derive(Default)]
struct Tracer {
    lines: BTreeSet<String>,
    /// The shapes that have been read, and are not yet part of a larger one.
    shapes: Vec<String>,
    /// By their full paths, since two may share a name.
    enums_met: BTreeSet<&'static str>,
    plans: Vec<Vec<usize>>,
    /// The variants that this reading takes, in order. Beyond them it takes the first.
    choices: Vec<usize>,
    choices_made: usize,
}

pub fn lines_of<T: Deserialize<'static>>() -> BTreeSet<String> {
    let mut tracer = Tracer { plans: vec![Vec::new()], ..Tracer::default() };
    while let Some(plan) = tracer.plans.pop() {
        (tracer.choices, tracer.choices_made) = (plan, 0);
        // A type may turn down what it was given. That hides whatever follows it, so it must show.
        if let Err(error) = T::deserialize(&mut tracer) {
            tracer.lines.insert(format!("(a reading ended early) {error}"));
        }
    }
    tracer.lines
}

impl Tracer {
    /// Replaces the shapes that `read` adds by one.
    fn combine<T>(
        &mut self,
        read: impl FnOnce(&mut Tracer) -> Result<T, Error>,
        describe: impl FnOnce(Vec<String>) -> String,
    ) -> Result<T, Error> {
        let start = self.shapes.len();
        let value = read(self);
        let parts = self.shapes.split_off(start);
        self.shapes.push(describe(parts));
        value
    }

    /// Gives the last shape a line of its own, and leaves only a name in its place.
    fn define(&mut self, name: &str, heading: &str) {
        let shape = self.shapes.pop().unwrap_or_default();
        self.lines.insert(format!("{heading} = {shape}"));
        self.shapes.push(name.to_owned());
    }

    fn choose(&mut self, path: &'static str, variants: usize) -> usize {
        if self.choices_made == self.choices.len() {
            if self.enums_met.insert(path) {
                let plan = |variant| [&self.choices[..], &[variant]].concat();
                self.plans.extend((1..variants).map(plan));
            }
            self.choices.push(0);
        }
        self.choices_made += 1;
        self.choices[self.choices_made - 1]
    }

    fn sequence<V: Visitor<'static>>(
        &mut self,
        left: usize,
        visitor: V,
        describe: impl FnOnce(Vec<String>) -> String,
    ) -> Result<V::Value, Error> {
        self.combine(|tracer| visitor.visit_seq(Elements { tracer, left }), describe)
    }
}

fn describe_tuple(parts: Vec<String>) -> String {
    match &parts[..] {
        [first, _, _, ..] if parts.iter().all(|part| part == first) => {
            format!("({first} * {})", parts.len())
        }
        _ => format!("({})", parts.join(", ")),
    }
}

fn describe_fields(names: Names, parts: Vec<String>) -> String {
    let fields = names.iter().zip(parts).map(|(name, shape)| format!("{name}: {shape}"));
    fields.collect::<Vec<_>>().join(", ")
}

macro_rules! leaves {
    ($($method:ident $shape:literal $visit:ident($($value:expr)?);)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            self.shapes.push($shape.to_owned());
            visitor.$visit($($value)?)
        }
    )*};
}

impl Deserializer<'static> for &mut Tracer {
    type Error = Error;

    leaves! {
        deserialize_bool "bool" visit_bool(true);
        deserialize_u8 "u8" visit_u8(1);
        deserialize_u16 "u16" visit_u16(1);
        deserialize_u32 "u32" visit_u32(1);
        deserialize_u64 "u64" visit_u64(1);
        deserialize_u128 "u128" visit_u128(1);
        deserialize_i8 "i8" visit_i8(1);
        deserialize_i16 "i16" visit_i16(1);
        deserialize_i32 "i32" visit_i32(1);
        deserialize_i64 "i64" visit_i64(1);
        deserialize_i128 "i128" visit_i128(1);
        deserialize_f32 "f32" visit_f32(1.0);
        deserialize_f64 "f64" visit_f64(1.0);
        deserialize_char "char" visit_char('1');
        deserialize_str "str" visit_borrowed_str("1");
        deserialize_string "str" visit_borrowed_str("1");
        deserialize_bytes "[u8]" visit_borrowed_bytes(&[1]);
        deserialize_byte_buf "[u8]" visit_borrowed_bytes(&[1]);
        deserialize_unit "()" visit_unit();
    }

    serde::forward_to_deserialize_any! { <V: Visitor<'static>> identifier ignored_any }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        panic!("{} needs a format that describes itself", type_name::<V::Value>())
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.combine(|tracer| visitor.visit_some(tracer), |parts| parts.concat() + "?")
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.sequence(1, visitor, |parts| format!("[{}]", parts.concat()))
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let read = |tracer: &mut Tracer| visitor.visit_map(Elements { tracer, left: 1 });
        self.combine(read, |parts| format!("{{{}}}", parts.join(", ")))
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.sequence(length, visitor, describe_tuple)
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(&mut *self).inspect(|_| self.define(name, name))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor).inspect(|_| self.define(name, name))
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.sequence(fields.len(), visitor, |parts| describe_fields(fields, parts))
            .inspect(|_| self.define(name, name))
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.choose(type_name::<V::Value>(), variants.len());
        let heading = format!("{name} {index} {}", variants[index]);
        visitor.visit_enum(Variant { tracer: self, index }).inspect(|_| self.define(name, &heading))
    }
}

struct Elements<'a> {
    tracer: &'a mut Tracer,
    left: usize,
}

impl SeqAccess<'static> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.tracer).map(Some)
    }
}

impl MapAccess<'static> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.tracer)
    }
}

struct Variant<'a> {
    tracer: &'a mut Tracer,
    index: usize,
}

impl EnumAccess<'static> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::<Error>::new(self.index as u32))?, self))
    }
}

impl VariantAccess<'static> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        <()>::deserialize(self.tracer)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.tracer)
    }

    fn tuple_variant<V: Visitor<'static>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.tracer.sequence(length, visitor, |parts| parts.join(", "))
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.tracer.sequence(fields.len(), visitor, |parts| describe_fields(fields, parts))
    }
}
