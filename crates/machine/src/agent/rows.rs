//! The rows of a scan, as a host gives them to the machine.

use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::library::Args;
use crate::machine::Machine;
use crate::value::Value;

/// Each row's key and then its JSON, end to end, just as a table has them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    text: String,
    /// Where each row's key ends, and where its value does.
    ends: Vec<[u32; 2]>,
}

impl Rows {
    pub fn with_capacity(rows: usize, bytes: usize) -> Rows {
        Rows { text: String::with_capacity(bytes), ends: Vec::with_capacity(rows) }
    }

    /// All the rows together must be under 4 GiB.
    #[inline]
    pub fn push(&mut self, key: &str, json: &str) {
        self.text.push_str(key);
        let key_end = self.text.len() as u32;
        self.text.push_str(json);
        self.ends.push([key_end, self.text.len() as u32]);
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// About as much as the rows would take as a JSON array of pairs.
    pub fn size_bytes(&self) -> usize {
        self.text.len() + r#"["",],"#.len() * self.len()
    }

    /// The key and the JSON of a row.
    #[inline]
    pub fn get(&self, at: usize) -> Option<(&str, &str)> {
        let [key_end, end] = self.ends.get(at)?.map(|it| it as usize);
        let start = at.checked_sub(1).map_or(0, |earlier| self.ends[earlier][1] as usize);
        Some((self.text.get(start..key_end)?, self.text.get(key_end..end)?))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&str, &str)> {
        (0..self.len()).filter_map(|at| self.get(at))
    }

    /// The JSON of the row with this key. The rows must be in order.
    pub fn find(&self, key: &str) -> Option<&str> {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = (low + high) / 2;
            if self.get(middle)?.0 < key { low = middle + 1 } else { high = middle }
        }
        self.get(low).filter(|row| row.0 == key).map(|row| row.1)
    }

    pub(crate) fn text(&self) -> &str {
        &self.text
    }

    pub(crate) fn start_of_json(&self, at: usize) -> usize {
        self.ends[at][0] as usize
    }
}

/// `size(rows)`: how much of the memory budget the result of a scan takes.
pub(super) fn size(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (mut pending, mut bytes) = (Vec::from(args.exactly::<1>()?), 0);
    while let Some(value) = pending.pop() {
        let Some(object) = machine.heap.object(value)? else { continue };
        bytes += object.size_bytes();
        machine.heap.charge_bytes(object.size_bytes())?;
        machine.heap.reserve(pending.len() * crate::heap::VALUE_BYTES)?;
        // A decimal's class is not its own.
        if !matches!(object, crate::heap::Object::Instance(_)) {
            object.for_each_part(|part| pending.extend(part.as_object().map(Value::object)));
        }
    }
    Ok(Value::count(bytes))
}
