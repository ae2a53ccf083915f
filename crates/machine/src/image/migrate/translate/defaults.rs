//! Checking that no call which is under way has taken a default that the new code corrects.

use super::super::accesses::{Kind, name_in};
use super::super::position::Outline;
use super::super::{Mismatch, Result};
use super::{Translator, parameter_names};
use crate::bytecode::Op;
use crate::heap::{Heap, Id, Object, Position};
use crate::stack::Frame;
use crate::value::Value;

impl<'a> Translator<'a> {
    /// The parameters for which the caller has surely given arguments.
    fn passed(&self, caller: &Frame, frame: &Frame) -> Vec<&'a str> {
        let (old, heap) = (&self.programs.old, self.heaps[0]);
        let at = caller.position();
        let (routine, called) = (old.routine(at.routine), &old.routine(frame.routine).code);
        let names = parameter_names(called);
        let has_receiver = names.first().is_some_and(|it| it == "self" || it == "cls");
        let is_local_call = || {
            let load =
                routine.code.ops[Outline::of(old, at.routine).start_of_operand(at.pc as usize, 0)];
            name_in(old, &routine.code, load) == Some((Kind::Local, &called.name))
        };
        let (count, keywords) = match routine.code.ops[..=at.pc as usize] {
            _ if !has_receiver
                && !is_local_call()
                && !self.is_called_by_name(Some(caller), frame) =>
            {
                return Vec::new();
            }
            [.., Op::Call(count)] => (count, &[][..]),
            [.., Op::CallMethod(count)] => (count + u32::from(has_receiver), &[][..]),
            [.., Op::Const(labels), Op::CallKeywords(count)] => {
                (count, heap.items(routine.constants[labels as usize]).unwrap_or_default())
            }
            _ => return Vec::new(),
        };
        let positional =
            (count as usize - keywords.len()).min(called.parameters.positional as usize);
        let keywords = keywords.iter().filter_map(|it| heap.str(it).ok());
        names[..positional].iter().map(String::as_str).chain(keywords).collect()
    }

    pub(super) fn check_defaults(
        &mut self,
        at: Position,
        slots: &[Value],
        call: Option<(&Frame, &Frame)>,
    ) -> Result<()> {
        let (migration, heaps) = (self.migration, self.heaps);
        let (relocation, [old, new]) = (migration.relocation(at)?, &migration.names.functions);
        let code = &self.programs.old.routine(at.routine).code;
        let partner = |was: Id| {
            let only = new.get(&relocation.to.routine).filter(|it| it.len() == 1).map(|it| it[0]);
            Some([was, migration.counterparts.get(was).or(only)?])
        };
        for (name, slot) in parameter_names(code).iter().zip(slots) {
            if !relocation.variables.uses(name) {
                continue;
            }
            let held = self.contents(*slot);
            let mut functions =
                old.get(&at.routine).into_iter().flatten().filter_map(|it| partner(*it));
            let is_corrected = functions.any(|pair| {
                let defaults = [0, 1].map(|side| default_of(heaps[side], pair[side], name));
                matches!(defaults, [Some(was), Some(is)] if was == held && self.built[0].of(was) != self.built[1].of(is))
            });
            if (is_corrected || migration.names.changed_defaults.contains(&at.routine))
                && call.is_none_or(|(caller, frame)| !self.passed(caller, frame).contains(&&**name))
            {
                let reason =
                    format!("`{name}` may have come from the defaults, which the new code changes");
                return Err(self.programs.in_frame(at, Mismatch(reason)));
            }
        }
        Ok(())
    }
}

fn default_of(heap: &Heap, function: Id, name: &str) -> Option<Value> {
    let Object::Function(function) = heap.get(function).ok()? else { return None };
    let code = &heap.program().routine(function.routine).code;
    let positional = &code.locals[..code.parameters.positional as usize];
    match positional.iter().rev().position(|it| it == name) {
        Some(from_end) => heap.items(function.defaults).ok()?.iter().nth_back(from_end).copied(),
        None => heap.lookup_str(heap.dict(function.keyword_defaults).ok()?, name).ok()?,
    }
}
