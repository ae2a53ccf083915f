//! When an alias may pass for its original. See `names.rs`.
//!
//! An alias is a copy with another agent's changes. CPython has one object there, and plain copies would be two. A program
//! that took the two for one would keep one set of contents and lose the other, so it is refused. Looking up either in a
//! table that has the other loses nothing, and is allowed.

use foldhash::HashSet;

use super::{Heap, Id, Instance};
use crate::error::{Result, unsupported};
use crate::value::Value;

impl Heap {
    #[inline]
    pub fn has_aliases(&self) -> bool {
        !self.identities.borrow().originals.is_empty()
    }

    /// Whether two values are one object, or stand for one.
    #[inline]
    pub fn are_one(&self, left: Value, right: Value) -> Result<bool> {
        if left == right || !self.has_aliases() || self.original(left) != self.original(right) {
            return Ok(left == right);
        }
        self.check_passes_for_original(left)?;
        self.check_passes_for_original(right).map(|()| true)
    }

    #[cold]
    pub fn check_passes_for_original(&self, value: Value) -> Result<()> {
        let pair = value.as_object().zip(self.original(value).as_object());
        let is_checked = |(alias, own): &(Id, Id)| alias != own && self.program.refuses_guesses();
        let (mut waiting, mut seen) = (Vec::from_iter(pair.filter(is_checked)), HashSet::default());
        while let Some(pair) = waiting.pop() {
            if seen.insert(pair) && !self.compare_uncached_parts(pair, &mut waiting)? {
                return Err(unsupported(format!(
                    "taking a top-level `{}` and a copy of it with other contents for one object",
                    self.bare_type_name(value)
                )));
            }
        }
        Ok(())
    }

    /// Like [`Heap::compare_parts`], but it does not matter which of two instances has filled a `cached_property`.
    fn compare_uncached_parts(&self, pair: (Id, Id), waiting: &mut Vec<(Id, Id)>) -> Result<bool> {
        let [one, other] =
            [pair.0, pair.1].map(|id| self.instance(Value::object(id)).ok().flatten());
        let is_plain = |it: &&Instance| it.payload.is_unbound() && it.packed().is_none();
        let Some((one, other)) = one.filter(is_plain).zip(other.filter(is_plain)) else {
            return self.compare_parts(pair, waiting);
        };
        let mut parts = vec![(one.class, other.class)];
        let (ones, others) = (self.dict(one.attributes)?, self.dict(other.attributes)?);
        self.charge(ones.len() + others.len())?;
        for name in ones.keys().chain(others.keys()) {
            match self.lookup(ones, name)?.zip(self.lookup(others, name)?) {
                Some(values) => parts.push(values),
                None if self.is_cached_property(one.class, name)? => {}
                None => return Ok(false),
            }
        }
        let mut differing = parts.into_iter().filter(|(one, other)| one != other);
        Ok(differing.all(|(one, other)| {
            one.as_object().zip(other.as_object()).map(|pair| waiting.push(pair)).is_some()
        }))
    }

    fn is_cached_property(&self, class: Value, name: Value) -> Result<bool> {
        let Ok(name) = self.str(&name) else { return Ok(false) };
        let found = self.class_attribute(class, name)?;
        Ok(found.is_some_and(|it| self.bare_type_name(it) == "cached_property"))
    }
}
