//! Names what an agent has changed of its module state, for reports.

use foldhash::HashMap;

use crate::heap::{Changed, Position};
use crate::machine::Machine;
use crate::value::Value;

/// What a report calls a changed object that no global holds directly, such as a list in a class.
pub const UNNAMED_MODULE_STATE: &str = "(module state)";

pub struct NamedChange<'a> {
    /// The start of the top level of the module that has the name. Without a name, the main module's.
    pub top_level: Position,
    pub name: Option<&'a str>,
    /// The global's value, or the agent's copy of the object.
    pub value: Value,
    /// The same as the program knows it, which for an object is its frozen address.
    pub shown: Value,
}

impl Machine {
    /// Those of one module are together. Those of the main module come last.
    pub(super) fn named_changes(&self) -> Vec<NamedChange<'_>> {
        let (program, changes) = (self.program(), self.heap.changes());
        if changes.is_empty() {
            return Vec::new();
        }
        // In reverse, so that the module which made an object wins over those that import it.
        let slots = (0..program.global_names.len() as u32).rev();
        let holders: HashMap<_, _> =
            slots.filter_map(|slot| Some((self.heap.global(slot).as_object()?, slot))).collect();
        let name = |(changed, value)| {
            let (slot, shown) = match changed {
                Changed::Global(slot) => (Some(slot), value),
                Changed::Object(frozen) => (holders.get(&frozen).copied(), Value::object(frozen)),
            };
            let (module, name) = slot.map(|slot| program.owner_of_global(slot)).unzip();
            let routine = program.module(module.unwrap_or(program.main_module())).top_level;
            NamedChange { top_level: Position { routine, pc: 0 }, name, value, shown }
        };
        let mut named: Vec<_> = changes.into_iter().map(name).collect();
        named.sort_by_key(|change| change.top_level.routine.0);
        named
    }
}
