//! Walking through a class's ancestors in its method resolution order (MRO).
//!
//! Most classes have one base, which has one base, and so on. Their order is that chain, and they store
//! nothing more. A class with a metaclass, or with several bases anywhere above it, stores its whole
//! order in a [`Lineage`](super::Lineage).

use super::{Class, Heap};
use crate::cpython;
use crate::error::{Result, fault};
use crate::library::NativeId;
use crate::types::Type;
use crate::value::Value;

/// No honest class has more ancestors, so a cycle in a hostile image cannot hang a lookup.
pub const ANCESTORS_MAX: usize = 200;

/// A class and its ancestors. Each comes with its definition, unless it is built in.
pub struct Ancestors<'a> {
    heap: &'a Heap,
    /// The next class in a chain of single bases.
    chained: Option<Value>,
    /// The rest of a stored order.
    stored: &'a [Value],
    visited: usize,
}

type Ancestor<'a> = (Value, Option<&'a Class>);

impl<'a> Iterator for Ancestors<'a> {
    type Item = Result<Ancestor<'a>>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let Some(class) = self.chained.take() else {
            let class = *self.stored.split_off_first()?;
            return Some(self.heap.class(class).map(|defined| (class, defined)));
        };
        Some(self.follow(class))
    }
}

impl<'a> Ancestors<'a> {
    #[inline(always)]
    fn follow(&mut self, class: Value) -> Result<Ancestor<'a>> {
        self.visited += 1;
        if self.visited > ANCESTORS_MAX {
            return Err(fault("a class inherits from itself"));
        }
        let defined = self.heap.class(class)?;
        match defined {
            Some(Class { lineage: Some(lineage), .. }) => self.stored = &lineage.order,
            Some(defined) => self.chained = Some(defined.base),
            None => self.chained = class.as_type().and_then(Type::base).map(Value::builtin_type),
        }
        Ok((class, defined))
    }
}

impl Heap {
    #[inline(always)]
    pub fn ancestors(&self, class: Value) -> Ancestors<'_> {
        Ancestors { heap: self, chained: Some(class), stored: &[], visited: 0 }
    }

    /// The first definition of a name among these classes. Returns `None` if there is none, or if it is a
    /// built-in class that defines it first.
    pub fn search_ancestors(
        &self,
        mut ancestors: Ancestors<'_>,
        name: &str,
    ) -> Result<Option<Value>> {
        while let Some(ancestor) = ancestors.next() {
            match ancestor? {
                (_, Some(defined)) => {
                    if let Some(found) = self.lookup_str(&defined.attributes, name)? {
                        return Ok(Some(found));
                    }
                    if name == "__hash__"
                        && let Some(implied) = self.implied_hash(defined)?
                    {
                        return Ok(Some(implied));
                    }
                }
                (class, None) => {
                    let hides = |builtin| cpython::defines(builtin, name);
                    if ancestors.stored.is_empty() || class.as_type().is_none_or(hides) {
                        break;
                    }
                }
            }
        }
        Ok(None)
    }

    /// The `__hash__` that a frozen dataclass has without storing one.
    fn implied_hash(&self, class: &Class) -> Result<Option<Value>> {
        let fields = self.lookup_str(&class.attributes, "__hash_fields__")?;
        Ok(fields.and_then(|_| NativeId::named("object.by_fields.__hash__")).map(Value::native))
    }

    pub fn is_subclass(&self, class: Value, wanted: Value) -> Result<bool> {
        if let Some(builtin) = wanted.as_type() {
            let lineage = self.class(class)?.and_then(|defined| defined.lineage.as_ref());
            return Ok(match lineage {
                Some(lineage) => lineage.order.contains(&wanted),
                None => self.builtin_ancestor(class)?.is_subtype_of(builtin),
            });
        }
        for ancestor in self.ancestors(class) {
            match ancestor? {
                (class, _) if class == wanted => return Ok(true),
                (_, Some(Class { lineage: Some(lineage), .. })) => {
                    return Ok(lineage.order.contains(&wanted));
                }
                (_, Some(_)) => {}
                (_, None) => break,
            }
        }
        Ok(false)
    }

    /// The class of an instance, or the metaclass of a class that has one other than `type`. No other
    /// value can have special methods that the program defined.
    #[inline(always)]
    pub fn overriding_class(&self, value: Value) -> Result<Option<Value>> {
        Ok(match self.object(value)? {
            Some(super::Object::Instance(instance)) => Some(instance.class),
            Some(super::Object::Class(class)) => class.metaclass(),
            _ => None,
        })
    }

    #[inline(always)]
    pub fn may_override(&self, value: Value) -> Result<bool> {
        Ok(self.overriding_class(value)?.is_some())
    }
}
