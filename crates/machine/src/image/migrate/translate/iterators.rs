//! Moving a loop that is under way over a top-level container into the corrected container.

use super::super::anatomy::values_in;
use super::super::{Mismatch, Result};
use super::Translator;
use crate::heap::{Iter, Object, Region};
use crate::types::Type;
use crate::value::Value;

impl Translator<'_> {
    /// Returns `None` unless the new code has changed the iterator's source.
    pub(super) fn corrected_iterator(&mut self, iterator: &Iter) -> Result<Option<Iter>> {
        let (counterparts, [old, new]) = (&self.migration.counterparts, self.heaps);
        let Some(id) = iterator.source.as_object().filter(|id| id.region() == Region::Frozen)
        else {
            return Ok(None);
        };
        let unclear = || {
            let name = counterparts.describe(self.programs, id);
            Mismatch(format!(
                "it is in a loop over {name}, and it is not clear where that goes on among the new items"
            ))
        };
        let corrected = counterparts.corrected_values.get(&id).into_iter().flatten().copied();
        let mut partners = Vec::from_iter(corrected.chain(counterparts.get(id)));
        // Equal tuples are one object, so it matters by which name the agent has come to it.
        if partners.len() > 1 {
            partners.retain(|it| {
                let routes = counterparts.routes.get(&(id, *it));
                routes.is_none_or(|all| all.iter().any(|it| self.past().may_have_taken(*it)))
            });
        } else if partners.is_empty() {
            return Ok(None);
        }
        let [partner] = partners[..] else { return Err(unclear()) };
        let items = |object: &Object| match object {
            Object::Dict(it) | Object::Set(it) | Object::FrozenSet(it) => {
                Some(Vec::from_iter(it.entries().iter().map(|entry| entry.0)))
            }
            Object::List(_) | Object::Tuple(_) => Some(values_in(object)),
            _ => None,
        };
        let Some(old_items) = items(old.get(id)?) else { return Ok(None) };
        let new_items = items(new.get(partner)?).ok_or_else(unclear)?;
        let was = self.built[0].of_each(old_items.iter().copied());
        let is = self.built[1].of_each(new_items.iter().copied());
        let is_sequence = matches!(iterator.class, Type::ListIterator | Type::TupleIterator);
        if was == is && (counterparts.get(id).is_some() || !is_sequence) {
            return Ok(None);
        }
        let has_holes = old_items.iter().chain(&new_items).any(|key| key.is_unbound());
        if has_holes || items(self.source.heap.get(id)?) != Some(old_items) {
            return Err(unclear());
        }
        // See `library/container/iterate.rs` for what the fields mean.
        let next =
            resumption(&was, &is, iterator.position as u32 as usize).ok_or_else(unclear)? as i64;
        let (class, extra, position) = match (iterator.class, new.get(partner)?) {
            (Type::ListIterator | Type::TupleIterator, Object::List(_)) => {
                (Type::ListIterator, Value::NONE, next)
            }
            (Type::ListIterator | Type::TupleIterator, Object::Tuple(_)) => {
                (Type::TupleIterator, Value::NONE, next)
            }
            (
                class @ (Type::DictKeyIterator | Type::DictValueIterator | Type::DictItemIterator),
                Object::Dict(_),
            ) => (class, Value::count(is.len()), next << 32 | next),
            _ => return Err(unclear()),
        };
        Ok(Some(Iter { class, source: Value::object(partner), extra, position }))
    }
}

/// Where a loop that has taken `taken` of the old items goes on. Either those or the others must be as they were, and no
/// item may have gone from one group to the other.
fn resumption(was: &[u64], is: &[u64], taken: usize) -> Option<usize> {
    let (past, rest) = was.split_at_checked(taken)?;
    if is.starts_with(past) {
        return Some(taken);
    }
    let new_past = is.strip_suffix(rest)?;
    let last = past.last()?;
    (new_past.last() == Some(last) || new_past.len() <= taken && !new_past.contains(last))
        .then_some(new_past.len())
}
