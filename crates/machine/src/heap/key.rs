//! What it means to be a key: which values are hashable, and when two are the same key.
//!
//! None of this ever calls the program. An instance is a key by identity; or by its fields, if its class
//! names them in `__hash_fields__` as a frozen dataclass does; or not at all, if its class defines only
//! `__eq__`. If its class defines `__hash__`, it is a *custom key*, as is any key that contains it, and the
//! answer here is [`Cause::CustomKey`]. Nesting is followed with a list of work.

use std::hash::BuildHasher;

use foldhash::SharedSeed;
use foldhash::quality::SeedableRandomState;
use num_bigint::BigInt;
use num_traits::{FromPrimitive, ToPrimitive};
use smallvec::{SmallVec, smallvec};

use super::{BYTES_PER_FUEL, Dict, Heap, Id, Instance, Object, View};
use crate::error::{Cause, Interrupt, Result, raise, type_error, unsupported};
use crate::library::NativeId;
use crate::types::Type;
use crate::value::Value;

/// A hash looks at no more of a nested key than this, which bounds the cost of building an index.
const HASHED_PARTS_MAX: usize = 1024;
/// Comparing frozensets looks each member up, and that is the one recursion here.
const FROZENSET_NESTING_MAX: u32 = 100;
/// Searching an instance's attributes for a field.
const ATTRIBUTES_PER_FUEL: usize = 4;

type Parts = SmallVec<[Value; 8]>;
type AsKey = for<'a> fn(&'a Heap, &'a Value) -> Result<Key<'a>>;

/// A hashable value, reduced to what its equality depends on.
pub enum Key<'a> {
    /// Equal only to a value with the same bits.
    Bits(Value),
    BigInt(std::borrow::Cow<'a, BigInt>),
    /// A date, a time, or a decimal that equals no integer or float, in one canonical form.
    Packed(super::Packed),
    Str(&'a str),
    Bytes(&'a [u8]),
    /// Equal to one with the same class and equal parts.
    Compound(Value, Parts),
    Set(&'a Dict),
}

impl Key<'_> {
    /// How much there is to hash or compare, apart from any parts or members.
    pub(super) fn bytes(&self) -> usize {
        match self {
            Key::Str(text) => text.len(),
            Key::Bytes(bytes) => bytes.len(),
            Key::BigInt(number) => number.bits() as usize / 8,
            Key::Bits(_) | Key::Packed(_) | Key::Compound(..) | Key::Set(_) => 0,
        }
    }
}

/// Whether a value equals another simple one exactly when their bits are equal.
#[inline]
pub fn is_simple(value: Value) -> bool {
    value.is_short_str() || value.as_int().is_some()
}

/// Whether these are the parts of the usual compound key: a few simple values.
#[inline]
fn is_flat(parts: &[Value]) -> bool {
    parts.len() < HASHED_PARTS_MAX && parts.iter().copied().all(is_simple)
}

/// The seed differs in each process, so that no program can choose keys that collide. Only a table's
/// index has these hashes, and that is a cache which is never saved. Comparing two keys costs fuel, so the
/// hash is wide enough that two never share it by chance, and fuel does not depend on the seed.
#[inline]
fn hash(item: impl std::hash::Hash) -> u64 {
    SeedableRandomState::with_seed(0, SharedSeed::global_random()).hash_one(item)
}

#[inline]
pub fn hash_str(text: &str) -> u64 {
    Value::short_str(text).map_or_else(|| hash(text), hash)
}

impl Heap {
    /// Whether looking this key up never costs fuel.
    #[inline(always)]
    pub fn is_free_key(&self, key: Value) -> bool {
        is_simple(key)
            || matches!(self.peek(key), Some(Object::Str { text, .. }) if text.len() < BYTES_PER_FUEL)
    }

    #[inline]
    pub fn check_hashable(&self, key: Value) -> Result<()> {
        let is_leaf =
            |it: &Value| it.is_immediate_data() || it.as_type().is_some() || self.is_free_key(*it);
        match self.peek(key) {
            None if is_simple(key) => Ok(()),
            Some(Object::Instance(it)) if it.is_self_contained() => Ok(()),
            Some(Object::Str { text, .. }) => self.charge_bytes(text.len()),
            Some(Object::Tuple(parts))
                if parts.len() < HASHED_PARTS_MAX && parts.iter().all(is_leaf) =>
            {
                self.charge(1 + parts.len())
            }
            _ => self.charge_for_hashing(key, Heap::as_key, true),
        }
    }

    /// Pays for hashing all of a key. As in the hash, only the outermost frozenset has its members visited.
    #[inline(never)]
    fn charge_for_hashing(&self, key: Value, as_key: AsKey, with_members: bool) -> Result<()> {
        let mut pending: Parts = smallvec![key];
        while let Some(part) = pending.pop() {
            match as_key(self, &part)? {
                Key::Compound(_, parts) => {
                    self.charge_for_parts(part, parts.len())?;
                    self.reserve(pending.len() * size_of::<Value>())?;
                    pending.extend(parts);
                }
                Key::Set(members) if members.has_custom_keys() => {
                    return Err(Cause::CustomKey.into());
                }
                Key::Set(members) if with_members => {
                    self.charge(members.entries().len())?;
                    self.charge_for_stored_keys(members, members.positions(), false)?;
                }
                leaf => self.charge_bytes(leaf.bytes())?,
            }
        }
        Ok(())
    }

    /// Pays for [`Heap::hash_at`] at these positions, or for hashing those members of a frozenset.
    pub(super) fn charge_for_stored_keys(
        &self,
        dict: &Dict,
        positions: impl IntoIterator<Item = usize>,
        with_members: bool,
    ) -> Result<()> {
        let hashed =
            positions.into_iter().map(|at| dict.snapshot_at(at).unwrap_or(dict.entries()[at].0));
        hashed
            .filter(|key| !self.is_free_key(*key))
            .try_for_each(|key| self.charge_for_hashing(key, Heap::as_plain_key, with_members))
    }

    /// Pays for taking a compound key apart. Each field of an instance is found by a scan.
    pub(super) fn charge_for_parts(&self, key: Value, parts: usize) -> Result<()> {
        let scanned = match self.peek(key) {
            Some(Object::Instance(instance)) if instance.payload.is_unbound() => {
                self.dict(instance.attributes)?.entries().len()
            }
            _ => 0,
        };
        self.charge(1 + parts + parts * scanned / ATTRIBUTES_PER_FUEL)
    }

    #[inline(always)]
    pub(super) fn hash_key(&self, key: Value) -> Result<u64> {
        if is_simple(key) {
            return Ok(hash(key));
        }
        self.hash_other(key)
    }

    fn hash_other(&self, key: Value) -> Result<u64> {
        // The shortcuts must agree with the long way, for `(1.0, 2)` is the same key as `(1, 2)`.
        match self.peek(key) {
            Some(Object::Str { text, .. }) => Ok(hash(text.as_str())),
            Some(Object::Tuple(parts)) if is_flat(parts) => {
                let add = |so_far, part| hash((so_far, hash(part)));
                Ok(parts.iter().rfold(hash(Value::count(parts.len())), add))
            }
            Some(Object::Tuple(parts)) if self.are_scalars(parts) => {
                parts.iter().try_rfold(hash(Value::count(parts.len())), |so_far, part| {
                    Ok(hash((so_far, self.hash_leaf(part, true)?)))
                })
            }
            Some(Object::Instance(it)) if it.is_self_contained() => self.hash_leaf(&key, true),
            None => self.hash_leaf(&key, true),
            _ => self.hash_leaves(&self.leaves(key, Heap::as_key)?.0, true),
        }
    }

    /// The hash that a table's key had when it was inserted.
    #[inline]
    pub(super) fn hash_at(&self, dict: &Dict, position: usize) -> Result<u64> {
        let key = dict.entries()[position].0;
        if self.is_usual_key(key) && dict.snapshot_at(position).is_none() {
            return self.hash_key(key);
        }
        self.hash_as_inserted(dict, position, true)
    }

    fn hash_as_inserted(&self, dict: &Dict, position: usize, with_members: bool) -> Result<u64> {
        match dict.snapshot_at(position) {
            Some(custom_hash) if is_simple(custom_hash) => Ok(hash(custom_hash)),
            Some(snapshot) => self.hash_leaves(self.items(snapshot)?, with_members),
            None => {
                let (leaves, _) = self.leaves(dict.entries()[position].0, Heap::as_plain_key)?;
                self.hash_leaves(&leaves, with_members)
            }
        }
    }

    /// Whether it is a string, a small number, or a short tuple of those.
    #[inline(always)]
    pub fn is_usual_key(&self, key: Value) -> bool {
        match self.peek(key) {
            Some(Object::Tuple(parts)) => self.are_scalars(parts),
            _ => self.is_scalar(key),
        }
    }

    #[inline(always)]
    fn is_scalar(&self, value: Value) -> bool {
        match self.peek(value) {
            Some(Object::Instance(it)) => it.is_self_contained(),
            object => value.as_object().is_none() || matches!(object, Some(Object::Str { .. })),
        }
    }

    #[inline(always)]
    fn are_scalars(&self, parts: &[Value]) -> bool {
        parts.len() < HASHED_PARTS_MAX && parts.iter().all(|part| self.is_scalar(*part))
    }

    /// A tuple of all that a key's hash depends on, if that can change.
    #[inline(always)]
    pub(super) fn snapshot_of(&mut self, key: Value) -> Result<Option<Value>> {
        if self.is_usual_key(key) {
            return Ok(None);
        }
        let (leaves, has_fields) = self.leaves(key, Heap::as_key)?;
        has_fields.then(|| self.new_tuple(&leaves[..])).transpose()
    }

    /// Flattens a key into values whose hashes cannot change, with its length in place of each compound.
    /// Also says whether any of them came from the fields of an instance.
    #[inline(never)]
    fn leaves(
        &self,
        key: Value,
        as_key: impl for<'a> Fn(&'a Heap, &'a Value) -> Result<Key<'a>>,
    ) -> Result<(Parts, bool)> {
        let (mut pending, mut leaves, mut has_fields): (Parts, Parts, _) =
            (smallvec![key], smallvec![], false);
        while leaves.len() < HASHED_PARTS_MAX
            && let Some(part) = pending.pop()
        {
            if self.is_scalar(part) {
                leaves.push(part);
                continue;
            }
            leaves.push(match as_key(self, &part)? {
                Key::Compound(class, parts) if class.as_type() != Some(Type::Method) => {
                    has_fields |= class.as_object().is_some();
                    let room = HASHED_PARTS_MAX.saturating_sub(pending.len());
                    pending.extend(parts.iter().copied().take(room));
                    Value::count(parts.len())
                }
                _ => part,
            });
        }
        Ok((leaves, has_fields))
    }

    /// Only the outermost frozenset is hashed by its members, so this recurses once at most.
    fn hash_leaves(&self, leaves: &[Value], with_members: bool) -> Result<u64> {
        let mut combined = None;
        for leaf in leaves.iter().take(HASHED_PARTS_MAX) {
            let own = self.hash_leaf(leaf, with_members)?;
            combined = Some(combined.map_or(own, |so_far| hash((so_far, own))));
        }
        Ok(combined.unwrap_or(0))
    }

    #[inline(always)]
    fn hash_leaf(&self, leaf: &Value, with_members: bool) -> Result<u64> {
        if is_simple(*leaf) {
            return Ok(hash(leaf));
        }
        Ok(match self.as_plain_key(leaf)? {
            Key::Bits(bits) => hash(bits),
            Key::Packed(packed) => hash(packed),
            Key::BigInt(number) => hash(&*number),
            Key::Str(text) => hash(text),
            Key::Bytes(bytes) => hash(bytes),
            Key::Set(members) if with_members => self.hash_members(members)?,
            Key::Set(members) => hash(members.len()),
            // A bound method, whose last part is the identity of its receiver.
            Key::Compound(_, parts) => hash(parts.last()),
        })
    }

    fn hash_members(&self, members: &Dict) -> Result<u64> {
        let mut sum = 0u64;
        for position in members.positions() {
            sum = sum.wrapping_add(self.hash_as_inserted(members, position, false)?);
        }
        Ok(sum)
    }

    #[inline(always)]
    pub(super) fn keys_equal(&self, left: Value, right: Value, nesting: u32) -> Result<bool> {
        if left == right || (is_simple(left) && is_simple(right)) {
            return Ok(left == right);
        }
        self.other_keys_equal(left, right, nesting)
    }

    /// Whether two instances are the same key by their fields, as two of a frozen dataclass can be.
    pub fn are_equal_records(&self, left: Id, right: Id) -> Result<bool> {
        let (left, right) = (Value::object(left), Value::object(right));
        let is_record = matches!(self.as_key(&right), Ok(Key::Compound(class, _)) if class.as_object().is_some());
        match is_record.then(|| self.keys_equal(left, right, 0)) {
            Some(Err(error)) if !error.is_fatal() => Ok(false),
            verdict => verdict.unwrap_or(Ok(false)),
        }
    }

    fn other_keys_equal(&self, left: Value, right: Value, nesting: u32) -> Result<bool> {
        match (self.peek(left), self.peek(right)) {
            (Some(Object::Str { .. } | Object::Tuple(_)), None) if is_simple(right) => Ok(false),
            (None, Some(Object::Str { .. } | Object::Tuple(_))) if is_simple(left) => Ok(false),
            (Some(Object::Str { text: left, .. }), Some(Object::Str { text: right, .. })) => {
                Ok(left == right)
            }
            (Some(Object::Tuple(left)), Some(Object::Tuple(right)))
                if is_flat(left) && is_flat(right)
                    || left.len() < HASHED_PARTS_MAX && left == right =>
            {
                self.charge(1 + left.len()).map(|()| left == right)
            }
            _ => match (self.packed_key(left), self.packed_key(right)) {
                (Some(Key::Packed(left)), Some(Key::Packed(right))) => Ok(left == right),
                _ => self.parts_of_keys_equal(left, right, nesting, false),
            },
        }
    }

    /// Most packed instances are built-in keys, although their classes define `__hash__`.
    #[inline]
    fn packed_key(&self, value: Value) -> Option<Key<'static>> {
        crate::library::packed::key(self, self.packed(value)?.1)
    }

    /// With `drops_right`, a set is about to keep only the left one.
    #[inline(never)]
    pub(super) fn parts_of_keys_equal(
        &self,
        left: Value,
        right: Value,
        nesting: u32,
        drops_right: bool,
    ) -> Result<bool> {
        let mut pending: SmallVec<[(Value, Value); 8]> = smallvec![(left, right)];
        while let Some((left, right)) = pending.pop() {
            let finds_own = left == self.original(right) || right == self.original(left);
            if finds_own && !drops_right || self.are_one(left, right)? {
                continue;
            }
            if is_simple(left) && is_simple(right) {
                return Ok(false);
            }
            // Taking a compound key apart costs fuel, and looking up a free key must cost none.
            let sought = self.as_key(&right)?;
            if !matches!(sought, Key::Compound(..))
                && self.packed_key(left).is_none()
                && matches!(self.plain_view(&left), Ok(View::Tuple(_) | View::Instance(_)))
            {
                return Ok(false);
            }
            // The stored key, on the left, may have changed into something that cannot be hashed.
            let stored = match self.as_key(&left) {
                Err(error) if !error.is_fatal() => return Ok(false),
                stored => stored?,
            };
            let (stored_value, pair) = (left, [left, right]);
            self.charge_bytes(stored.bytes().min(sought.bytes()))?;
            let equal = match (stored, sought) {
                (Key::Bits(left), Key::Bits(right)) => left == right,
                (Key::Packed(left), Key::Packed(right)) => left == right,
                (Key::BigInt(left), Key::BigInt(right)) => left == right,
                (Key::Str(left), Key::Str(right)) => left == right,
                (Key::Bytes(left), Key::Bytes(right)) => left == right,
                (Key::Set(left), _) if left.has_custom_keys() => false,
                (Key::Set(left), Key::Set(right)) => self.same_members(left, right, nesting)?,
                (Key::Compound(class, left), Key::Compound(other_class, right)) => {
                    self.charge_for_parts(stored_value, left.len())?;
                    self.reserve(pending.len() * size_of::<(Value, Value)>())?;
                    pending.extend(left.iter().copied().zip(right.iter().copied()));
                    class == other_class && left.len() == right.len()
                }
                _ => false,
            };
            if !equal {
                return Ok(false);
            }
            if self.program.names_flags && self.is_float_operation(pair) {
                return Err(Cause::CustomKey.into());
            }
        }
        Ok(true)
    }

    /// Comparing a decimal with a float sets a flag of the decimal context, which only `Decimal.__eq__` can do.
    #[cold]
    fn is_float_operation(&self, equal_keys: [Value; 2]) -> bool {
        equal_keys.iter().any(|it| self.packed(*it).is_some())
            && equal_keys.iter().any(|it| matches!(self.plain_view(it), Ok(View::Float(_))))
            && self.program.refuses_guesses()
    }

    fn same_members(&self, left: &Dict, right: &Dict, nesting: u32) -> Result<bool> {
        if nesting >= FROZENSET_NESTING_MAX {
            return Err(raise(Type::RecursionError, "frozensets are nested too deeply to compare"));
        }
        if left.len() != right.len() {
            return Ok(false);
        }
        self.charge(left.entries().len())?;
        self.check_keys_unchanged(left)?;
        for member in left.keys() {
            self.check_hashable(member)?;
            if self.find_nested(right, member, nesting + 1)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn as_key<'a>(&'a self, value: &'a Value) -> Result<Key<'a>> {
        match self.peek(*value) {
            Some(Object::Instance(instance)) => self.instance_as_key(*value, instance),
            Some(Object::Class(_)) => match self.special(*value, "__hash__")? {
                Some(method) => self.key_by_method(*value, method),
                None => Ok(Key::Bits(*value)),
            },
            _ => self.as_plain_key(value),
        }
    }

    /// Ignores what an instance's class defines, which may have changed since it became a key.
    fn as_plain_key<'a>(&'a self, value: &'a Value) -> Result<Key<'a>> {
        if is_simple(*value) {
            return Ok(Key::Bits(*value));
        }
        // A tombstone among the keys must not spoil lookups of the others.
        if let Some(id) = value.as_object()
            && matches!(self.get_or_tombstone(id)?, Object::Moved)
        {
            return Ok(Key::Bits(self.original(*value)));
        }
        if let Some(key) = self.packed_key(*value) {
            return Ok(key);
        }
        match self.view(value)? {
            View::Instance(instance) => {
                self.plain_as_key(self.plain(*value)?, self.plain_view_of(instance)?)
            }
            view => self.plain_as_key(*value, view),
        }
    }

    fn plain_as_key<'a>(&self, value: Value, view: View<'a>) -> Result<Key<'a>> {
        let compound = |class, parts| Key::Compound(Value::builtin_type(class), parts);
        Ok(match view {
            View::Bool(truth) => Key::Bits(Value::int(i64::from(truth))),
            View::Float(number) if number.is_nan() => {
                check_identity(value)?;
                Key::Bits(value)
            }
            View::Float(number) => float_as_key(number),
            View::Other(Object::WideRange(_)) => {
                return Err(unsupported("a range beyond 64 bits as a key"));
            }
            View::BigInt(number) => Key::BigInt(std::borrow::Cow::Borrowed(number)),
            View::Str(text) if !value.is_short_str() => Key::Str(text),
            View::Bytes(_) if self.is_byte_array(value) => return Err(self.unhashable(value)),
            View::Bytes(bytes) => Key::Bytes(bytes),
            View::Other(Object::MemoryView(_)) => return Err(Cause::CustomKey.into()),
            View::Other(Object::Complex(number)) => match [number.real, number.imag] {
                parts if parts.iter().any(|part| part.is_nan()) => Key::Bits(value),
                [real, 0.0] => float_as_key(real),
                parts => compound(Type::Complex, parts.into_iter().map(Value::float).collect()),
            },
            View::Tuple(items) => compound(Type::Tuple, items.into()),
            View::FrozenSet(members) => Key::Set(members),
            View::Range(range) => compound(Type::Range, range_parts(range)),
            View::Other(Object::Method { function, receiver }) => {
                let identity = self.original(*receiver).as_object();
                let identity = identity.map(|id| Value::int(id.to_bits().into()));
                compound(Type::Method, smallvec![*function, identity.unwrap_or(*receiver)])
            }
            View::List(_) | View::Dict(_) | View::Set(_) => return Err(self.unhashable(value)),
            View::Other(Object::DictView { part: super::DictPart::Values, .. }) => Key::Bits(value),
            View::Other(Object::Slice { .. } | Object::DictView { .. }) => {
                return Err(self.unhashable(value));
            }
            _ => Key::Bits(self.original(value)),
        })
    }

    fn instance_as_key<'a>(&'a self, value: Value, instance: &'a Instance) -> Result<Key<'a>> {
        if let Some(key) = self.packed_key(value) {
            return Ok(key);
        }
        let Some(method) = self.inherited(instance.class, const { Value::name("__hash__") })?
        else {
            return self.plain_as_key(self.plain(value)?, self.plain_view_of(instance)?);
        };
        match self.hashed_fields(instance.class)? {
            Some(names) if names.is_none() => {
                Err(unsupported("a key whose hash and equality use different fields"))
            }
            Some(names) => Ok(Key::Compound(instance.class, self.fields(instance, names)?)),
            None => self.key_by_method(value, method),
        }
    }

    /// The nearest `__hash_fields__`, unless a `__hash__` or an `__eq__` is nearer.
    fn hashed_fields(&self, class: Value) -> Result<Option<Value>> {
        for ancestor in self.ancestors(class) {
            let (_, Some(defined)) = ancestor? else { continue };
            let own = |name| self.lookup_str(&defined.attributes, name);
            if own("__hash__")?.is_some() {
                break;
            }
            let names = own("__hash_fields__")?;
            if names.is_some() || own("__eq__")?.is_some() {
                return Ok(names);
            }
        }
        Ok(None)
    }

    /// With `object.__hash__` no other object has the same hash, so `__eq__` is never asked.
    fn key_by_method<'a>(&self, value: Value, method: Value) -> Result<Key<'a>> {
        if method.is_none() {
            return Err(self.unhashable(value));
        }
        let is_by_identity = method.as_object().is_none()
            && NativeId::named("object.__hash__").map(Value::native) == Some(method)
            && self.plain(value)? == value;
        if is_by_identity {
            Ok(Key::Bits(self.original(value)))
        } else {
            Err(Cause::CustomKey.into())
        }
    }

    fn plain_view_of<'a>(&'a self, instance: &'a Instance) -> Result<View<'a>> {
        if instance.payload.is_unbound() {
            return Ok(View::Instance(instance));
        }
        self.view(&instance.payload)
    }

    /// A plain scan, for a hashed lookup could come back here to build its index.
    fn fields(&self, instance: &Instance, names: Value) -> Result<Parts> {
        let attributes = self.dict(instance.attributes)?;
        let mut fields = Parts::new();
        for name in self.items(names)? {
            let text = self.str(name)?;
            let own = attributes.iter().find(|(key, _)| self.str(key).is_ok_and(|key| key == text));
            match own {
                Some((_, field)) if self.is_plain_field(instance.class, *name)? => {
                    fields.push(field)
                }
                _ => return Err(Cause::CustomKey.into()),
            }
        }
        Ok(fields)
    }

    fn unhashable(&self, value: Value) -> Interrupt {
        type_error(format!("unhashable type: '{}'", self.type_name(value)))
    }
}

/// A few functions give a NaN that is no object. Whether two of those are the same one is unknown.
#[inline]
pub fn check_identity(value: Value) -> Result<()> {
    match value.as_float() {
        Some(number) if number.is_nan() => {
            Err(unsupported("the identity of a NaN from this function"))
        }
        _ => Ok(()),
    }
}

/// A whole float is the same key as the integer that it equals.
fn float_as_key(number: f64) -> Key<'static> {
    let whole = (number.fract() == 0.0).then(|| BigInt::from_f64(number)).flatten();
    match whole {
        None => Key::Bits(Value::float(number)),
        Some(whole) => match whole.to_i64() {
            Some(small) => Key::Bits(Value::int(small)),
            None => Key::BigInt(std::borrow::Cow::Owned(whole)),
        },
    }
}

/// Ranges are equal when they give the same numbers.
fn range_parts(range: super::Range) -> Parts {
    match range.len() {
        0 => smallvec![],
        1 => smallvec![Value::int(range.start)],
        length => {
            smallvec![Value::int(range.start), Value::int(range.step), Value::int(length as i64)]
        }
    }
}

#[cfg(test)]
mod tests {
    /// With the hash function's published seed, this suffix cancels out all that comes before it.
    #[test]
    fn keys_that_were_chosen_to_collide_do_not() {
        let key = |index: u64| [index, 0x3F84_D5B5_B547_0917].map(u64::to_le_bytes).concat();
        let hashes: foldhash::HashSet<u64> = (0..100).map(|it| super::hash(&key(it)[..])).collect();
        assert!(hashes.len() > 90);
    }

    /// Among this many keys, dozens of pairs would share a hash of 32 bits.
    #[test]
    fn the_price_of_a_key_does_not_depend_on_the_seed() {
        use crate::heap::{Dict, Fuel, Heap, Object};
        let mut heap = Heap::new(Default::default(), 1 << 30);
        heap.fuel = Fuel::new(1 << 40);
        let table = heap.allocate(Object::Dict(Dict::default())).unwrap();
        let prices = (0..600_000).map(|number| {
            let key = heap.new_tuple(&[number, -number].map(super::Value::int)[..]).unwrap();
            let before = heap.fuel.left();
            heap.insert(table, key, key).unwrap();
            before - heap.fuel.left()
        });
        assert_eq!(prices.skip(100).collect::<foldhash::HashSet<u64>>().len(), 1);
    }
}
