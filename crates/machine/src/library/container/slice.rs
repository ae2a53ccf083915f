//! Which items of a sequence a key selects.

use num_traits::Signed;

use crate::error::{Result, raise, value_error};
use crate::heap::{Object, View};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub enum Selection {
    One(usize),
    Slice(Span),
}

/// `count` positions, from `start`, `step` apart. If there are none, `start` may be -1.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub start: i64,
    pub step: i64,
    pub count: usize,
}

impl Span {
    pub fn positions(self) -> impl DoubleEndedIterator<Item = usize> + ExactSizeIterator {
        (0..self.count).map(move |each| (self.start + each as i64 * self.step) as usize)
    }
}

impl Machine {
    /// Resolves an index or a slice against a sequence of this length. May ask.
    pub(crate) fn select(&mut self, key: Value, length: usize) -> Result<Selection> {
        let length = length as i64;
        if let Some(&Object::Slice { start, stop, step }) = self.heap.object(key)? {
            return Ok(Selection::Slice(self.span([start, stop, step], length)?));
        }
        let index = self.clamped_index(key)?;
        let position = if index < 0 { index + length } else { index };
        if !(0..length).contains(&position) {
            return Err(raise(Type::IndexError, "index out of range"));
        }
        Ok(Selection::One(position as usize))
    }

    /// An index, where one beyond 64 bits is as good as the largest that fits. May ask.
    pub(crate) fn clamped_index(&mut self, value: Value) -> Result<i64> {
        let index = self.index(value)?;
        Ok(match self.heap.view(&index)? {
            View::Int(index) => index.max(-i64::MAX),
            View::BigInt(index) if index.is_negative() => -i64::MAX,
            _ => i64::MAX,
        })
    }

    fn span(&mut self, [start, stop, step]: [Value; 3], length: i64) -> Result<Span> {
        let step = if step.is_none() { 1 } else { self.clamped_index(step)? };
        if step == 0 {
            return Err(value_error("slice step cannot be zero"));
        }
        let (lowest, highest) = if step > 0 { (0, length) } else { (-1, length - 1) };
        let mut bound = |value: Value, default: i64| -> Result<i64> {
            if value.is_none() {
                return Ok(default);
            }
            let index = self.clamped_index(value)?;
            Ok(if index < 0 { (index + length).max(lowest) } else { index.min(highest) })
        };
        let start = bound(start, if step > 0 { lowest } else { highest })?;
        let stop = bound(stop, if step > 0 { highest } else { lowest })?;
        let count = crate::heap::Range { start, stop, step }.len() as usize;
        Ok(Span { start, step, count })
    }
}
