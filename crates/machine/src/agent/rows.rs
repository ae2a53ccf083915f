//! The rows of a scan, as a host gives them to the machine.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::heap::{BYTES_PER_FUEL, Object, VALUE_BYTES};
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
    /// `text` has each key and its JSON, end to end, and `ends` says where each ends. That must be between characters.
    pub fn from_parts(text: String, mut ends: Vec<[u32; 2]>) -> Option<Rows> {
        // An agent may keep the rows of many small scans, and its budget does not count spare room.
        ends.shrink_to(4 * ends.len());
        let is_sound = ends.as_flattened().iter().all(|end| text.is_char_boundary(*end as usize));
        is_sound.then_some(Rows { text, ends })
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
        Rows::size_bytes_of(self.text.len(), self.len())
    }

    #[inline]
    pub fn size_bytes_of(text_bytes: usize, rows: usize) -> usize {
        text_bytes + r#"["",],"#.len() * rows
    }

    /// The key and the JSON of a row.
    #[inline]
    pub fn get(&self, at: usize) -> Option<(&str, &str)> {
        Some((self.key(at)?, self.text.get(self.extent_of_json(at))?))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&str, &str)> {
        (0..self.len()).filter_map(|at| self.get(at))
    }

    /// The JSON of the row with this key. The rows must be in order.
    pub fn find(&self, key: &str) -> Option<&str> {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = (low + high) / 2;
            if self.key(middle)? < key { low = middle + 1 } else { high = middle }
        }
        self.get(low).filter(|row| row.0 == key).map(|row| row.1)
    }

    #[inline(always)]
    pub(crate) fn key(&self, at: usize) -> Option<&str> {
        let start = self.ends.get(at.wrapping_sub(1)).map_or(0, |it| it[1] as usize);
        self.text.get(start..self.ends.get(at)?[0] as usize)
    }

    pub(crate) fn text(&self) -> &str {
        &self.text
    }

    #[inline]
    pub(crate) fn extent_of_json(&self, at: usize) -> Range<usize> {
        self.ends[at][0] as usize..self.ends[at][1] as usize
    }

    #[inline]
    pub(crate) fn extents_of_json(&self, rows: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        self.ends[rows].iter().map(|[start, end]| *start as usize..*end as usize)
    }
}

/// `size(rows)`: how much of the memory budget the result of a scan takes.
pub(super) fn size(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (mut pending, mut bytes) = (Vec::from(args.exactly::<1>()?), 0);
    while let Some(value) = pending.pop() {
        let Some(id) = value.as_object() else { continue };
        let paid = bytes / BYTES_PER_FUEL;
        if let Some(size_bytes) = machine.heap.visit_unread(id, |part| pending.push(part)) {
            bytes += size_bytes;
        } else {
            let object = machine.heap.get(id)?;
            bytes += object.size_bytes();
            // The rows share the names of their fields, and the class of their decimals.
            let is_object = |part: &Value| part.as_object().is_some();
            match object {
                Object::Dict(dict) => pending.extend(dict.iter().map(|it| it.1).filter(is_object)),
                Object::List(items) => pending.extend(items.iter().copied().filter(is_object)),
                Object::Tuple(items) => pending.extend_from_slice(items),
                _ => {}
            }
        }
        machine.heap.charge(bytes / BYTES_PER_FUEL - paid)?;
        machine.heap.reserve(pending.len() * VALUE_BYTES)?;
    }
    Ok(Value::count(bytes))
}
