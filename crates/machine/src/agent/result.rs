//! What those who join `main` get. Its launch's result is JSON, which has no tuples, decimals, dates or sharing.

use bytes::Bytes;
use foldhash::HashSet;

use crate::heap::{Fuel, Object};
use crate::machine::Machine;
use crate::value::Value;

pub enum ResultCopy {
    /// The JSON gives the same value, or nobody can join `main`.
    Needless,
    Parcel(Bytes),
    TooLarge,
}

impl Machine {
    /// For a machine that has just stopped with [`super::Ending::Json`]. Writing the JSON has paid for the walk.
    pub fn copy_of_result(&mut self, bytes_max: usize) -> ResultCopy {
        let (frame, program) = (self.frame(), self.program());
        let slot = program.routine(frame.routine).code.locals.iter().position(|it| it == "result");
        let result = slot.and_then(|slot| self.stack.get(frame.base as usize + slot).copied());
        let Some(result) = result.filter(|it| program.names_me && !self.is_plain_json(*it)) else {
            return ResultCopy::Needless;
        };
        let fuel = std::mem::replace(&mut self.heap.fuel, Fuel::new(u64::MAX));
        let captured = self.capture_value(result);
        self.heap.fuel = fuel;
        match captured {
            Ok(captured) if captured.bytes.len() <= bytes_max => ResultCopy::Parcel(captured.bytes),
            _ => ResultCopy::TooLarge,
        }
    }

    fn is_plain_json(&self, value: Value) -> bool {
        let (mut waiting, mut seen) = (vec![value], HashSet::default());
        while let Some(value) = waiting.pop() {
            match self.heap.peek(value) {
                Some(Object::List(_) | Object::Dict(_)) if !seen.insert(value.as_object()) => {
                    return false;
                }
                Some(Object::List(items)) => waiting.extend(items),
                Some(Object::Dict(table)) if table.keys().all(|it| self.is_plain_text(it)) => {
                    waiting.extend(table.iter().map(|(_, it)| it));
                }
                Some(Object::Dict(_) | Object::Tuple(_) | Object::Instance(_)) => return false,
                _ => {}
            }
        }
        true
    }

    fn is_plain_text(&self, value: Value) -> bool {
        value.is_short_str()
            || matches!(self.heap.peek(value), Some(Object::Str { .. } | Object::StrPrefix { .. }))
    }
}
