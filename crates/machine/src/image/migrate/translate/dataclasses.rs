//! Checking that the new code would have given the same fields to each dataclass's instance that the agent has made.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use super::super::anatomy::attribute;
use super::super::names::own_functions;
use super::super::position::Outline;
use super::super::{Programs, Result};
use super::Translator;
use super::arguments::arguments_of;
use crate::bytecode::Op;
use crate::heap::{Heap, Id, Instance, Position, Region};
use crate::value::Value;

/// A field that the new class fills in another way, with its old default if that is the only difference.
pub type ChangedField = (String, Option<Value>);

impl Translator<'_> {
    pub(super) fn check_dataclass(&mut self, id: Id, instance: &Instance) -> Result<()> {
        if id.region() == Region::Frozen {
            return Ok(());
        }
        if !self.changed_fields.contains_key(&instance.class) {
            let fields = self.find_changed_fields(instance.class).unwrap_or_default();
            self.changed_fields.insert(instance.class, fields);
        }
        let held = |name: &str| attribute(&self.source.heap, Value::object(id), name);
        let mut fields = self.changed_fields[&instance.class].iter();
        let Some((name, default)) = fields.find(|it| it.1.is_none() || it.1 == held(&it.0)) else {
            return Ok(());
        };
        let source = if default.is_some() { "default" } else { "position" };
        let reason =
            format!("whose `{name}` may have come by its {source}, which the new code changes");
        Err(self.misfit(instance, &reason))
    }

    fn find_changed_fields(&mut self, class: Value) -> Option<Vec<ChangedField>> {
        let [old, new] = self.heaps;
        let (was, is) = (fields(old, class)?, fields(new, self.new_class(class)?)?);
        let (positional, mut changed) = (OnceCell::new(), Vec::new());
        for (name, was) in was {
            let Some(is) = is.get(&name) else { continue };
            if was.position != is.position
                && was
                    .position
                    .is_some_and(|it| it < *positional.get_or_init(|| self.most_positional(class)))
            {
                changed.push((name, None));
            } else if self.built[0].of(was.default) != self.built[1].of(is.default) {
                changed.push((name, Some(was.default)));
            }
        }
        Some(changed)
    }

    /// The most arguments by position among the calls of the class that may have run, and that the new code still has.
    fn most_positional(&self, class: Value) -> usize {
        let (Programs { old, new }, mut most) = (self.programs, 0);
        for routine in own_functions(old).filter(|it| old.module_of(*it).is_own) {
            let Some(partner) = self.migration.routines.get(routine) else { continue };
            let (was, is) = (Outline::of(old, routine), Outline::of(new, partner));
            for pc in 0..was.code.ops.len() {
                let at = Position { routine, pc: pc as u32 };
                if was.split(pc).1.first().is_some_and(|it| it.fixed == Some(class))
                    && was.is_call(pc)
                    && self.past().may_have_run(at)
                    && !is.all_with(was.signature(pc)).is_empty()
                {
                    // `Order(**row)` spreads an empty list too.
                    let list = was.start_of_operand(pc, 1);
                    let is_empty = was.code.ops[list] == Op::BuildList(0)
                        && was.operands[list + 1].iter().flatten().last() == was.split(pc).1.get(1);
                    let spread = if is_empty { 0 } else { usize::MAX };
                    most = most.max(arguments_of(self.heaps[0], at).map_or(spread, |it| it.0));
                }
            }
        }
        most
    }
}

struct Field {
    /// Among the arguments of the class.
    position: Option<usize>,
    default: Value,
}

fn fields(heap: &Heap, class: Value) -> Option<BTreeMap<String, Field>> {
    let all = heap.dict(heap.class_attribute(class, "__dataclass_fields__").ok()??).ok()?;
    let mut positions = 0..;
    let field = |(name, field): (Value, Value)| {
        let is = |option| attribute(heap, field, option) == Some(Value::TRUE);
        let position = if is("init") && !is("kw_only") { positions.next() } else { None };
        let default = attribute(heap, field, "default")?;
        Some((heap.str(&name).ok()?.to_owned(), Field { position, default }))
    };
    all.iter().map(field).collect()
}
