//! Memory reports: which variables hold an agent's bytes.
//!
//! Sizes are those that the memory budget counts. An object counts once, for the first variable that
//! reaches it: outer frames before inner ones, and named variables before the operands of unfinished
//! expressions. So a list that `main` passes down is `main`'s. The frames of a recursion are summed.
//! Frozen values belong to the code, and count for nothing. What the agent has changed of them counts
//! for the global that holds it, after the frames' variables.
//!
//! The walk only reads. It runs none of the program, uses no fuel and keeps nothing decoded, so the
//! agent cannot tell that it was measured.

use std::cmp::Reverse;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};

use super::changes::{NamedChange, UNNAMED_MODULE_STATE};
use super::report::{Site, cut};
use crate::heap::{Heap, Id, Object, Position, Region, Stored};
use crate::machine::Machine;
use crate::stack::Frame;
use crate::value::Value;

const HOLDERS_SHOWN_MAX: usize = 10;
const NAME_BYTES_MAX: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryReport {
    /// Of all that was counted, which is more than the holders shown may come to.
    pub total_bytes: u64,
    /// The few largest, in falling order.
    pub holders: Vec<Holder>,
    /// If not, the walk was cut short: every size is a lower bound, and a holder may be missing.
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub file: String,
    pub line: u32,
    pub function: String,
    /// `None` for what the function's unfinished expressions and loops hold.
    pub variable: Option<String>,
    pub bytes: u64,
}

/// Whose frames a report covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    /// Those of the innermost boundary: what a hop would carry.
    Agent,
    /// Those of its callers too, who share its heap: what the memory budget counts.
    Machine,
}

/// Some slots of the stack, and whom they count for.
struct Root<'a> {
    owner: Position,
    variable: Option<&'a str>,
    values: &'a [Value],
}

struct Walk<'a> {
    heap: &'a Heap,
    /// By region and index.
    is_seen: [Vec<bool>; 2],
    pending: Vec<Id>,
    work_left: usize,
    is_complete: bool,
}

impl Machine {
    /// It stops after looking at about `work_max` values, each of which takes some 10 to 50 ns.
    pub fn memory_report(&self, extent: Extent, work_max: usize) -> MemoryReport {
        let mut walk = Walk {
            heap: &self.heap,
            is_seen: self.heap.slot_counts().map(|count| vec![false; count]),
            pending: Vec::new(),
            work_left: work_max,
            is_complete: true,
        };
        let mut sums = IndexMap::<_, _, foldhash::fast::FixedState>::default();
        let changes = self.named_changes();
        for root in self.roots(extent, &changes) {
            let bytes = walk.measure(root.values);
            sums.entry((root.owner.routine.0, root.variable)).or_insert((root.owner, 0)).1 += bytes;
        }
        sums.sort_by_key(|_, (_, bytes)| Reverse(*bytes));
        let largest = sums.iter().filter(|(_, (_, bytes))| *bytes > 0).take(HOLDERS_SHOWN_MAX);
        let holders = largest.map(|((_, name), (owner, bytes))| self.holder(*owner, *name, *bytes));
        MemoryReport {
            total_bytes: sums.values().map(|(_, bytes)| bytes).sum(),
            holders: holders.collect(),
            is_complete: walk.is_complete,
        }
    }

    /// Named ones first. A frame of the library counts for the program's frame that called it.
    fn roots<'a>(&'a self, extent: Extent, changes: &'a [NamedChange]) -> Vec<Root<'a>> {
        let first = if extent == Extent::Agent { self.innermost_boundary() } else { 0 };
        let frames = &self.frames[first..];
        let Some(outermost) = frames.first() else { return Vec::new() };
        let visible = frames.iter().map(Frame::position).find(|each| self.is_visible(*each));
        let mut owner = visible.unwrap_or(outermost.position());
        let (mut named, mut unnamed) = (Vec::new(), Vec::new());
        for (index, frame) in frames.iter().enumerate() {
            let end = frames.get(index + 1).map_or(self.stack.len(), |next| next.base as usize - 1);
            let slots = self.stack.get(frame.base as usize - 1..end).unwrap_or_default();
            if self.is_visible(frame.position()) {
                owner = frame.position();
                let names = &self.heap.program().routine(frame.routine).code.locals;
                // The first slot is the frame's anchor.
                let locals = names.iter().zip(slots.chunks(1).skip(1));
                let locals = locals.filter(|(name, _)| !name.starts_with('.'));
                named.extend(locals.map(|(name, values)| Root {
                    owner,
                    variable: Some(name),
                    values,
                }));
            }
            unnamed.push(Root { owner, variable: None, values: slots });
        }
        named.extend(changes.iter().map(|change| Root {
            owner: change.top_level,
            variable: Some(change.name.unwrap_or(UNNAMED_MODULE_STATE)),
            values: std::slice::from_ref(&change.value),
        }));
        named.append(&mut unnamed);
        named
    }

    fn holder(&self, owner: Position, variable: Option<&str>, bytes: u64) -> Holder {
        let Site { file, line, function } = self.site(owner);
        let variable = variable.map(|name| cut(name, NAME_BYTES_MAX).to_owned());
        Holder { file, line, function, variable, bytes }
    }
}

impl Walk<'_> {
    /// The size of all that these reach, and that nothing has reached before.
    fn measure(&mut self, values: &[Value]) -> u64 {
        values.iter().for_each(|value| self.reach(*value));
        let mut bytes = 0;
        while let Some(id) = self.pending.pop() {
            if self.work_left == 0 {
                self.is_complete = false;
                self.pending.clear();
                break;
            }
            bytes += self.visit(id) as u64;
        }
        bytes
    }

    fn visit(&mut self, id: Id) -> usize {
        self.work_left -= 1;
        match self.heap.stored(id) {
            Ok(Stored::Leaf(leaf)) => leaf.size_bytes,
            // As for the collector, a prefix counts for its own length, and its buffer for nothing.
            Ok(Stored::Object(object)) if matches!(*object, Object::StrPrefix { .. }) => {
                object.size_bytes()
            }
            Ok(Stored::Object(object)) => {
                object.for_each_value(|value| self.reach(value));
                object.size_bytes()
            }
            Err(_) => {
                self.is_complete = false;
                0
            }
        }
    }

    fn reach(&mut self, value: Value) {
        self.work_left = self.work_left.saturating_sub(1);
        let Some(id) = value.as_object().filter(|id| id.region() != Region::Frozen) else { return };
        // Looking at an unread row makes more objects.
        let is_seen = &mut self.is_seen[id.region() as usize];
        is_seen.resize(is_seen.len().max(id.index() + 1), false);
        if !std::mem::replace(&mut is_seen[id.index()], true) {
            self.pending.push(id);
        }
    }
}
