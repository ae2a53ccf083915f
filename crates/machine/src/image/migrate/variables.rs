//! Matching a frame's variables to the slots of the new code, by their names.

use std::collections::BTreeMap;

use super::Programs;
use super::operands::successors;
use crate::bytecode::{Code, Op};
use crate::heap::Position;
use crate::program::{Program, RoutineId};

/// One for each slot of the new code.
pub struct Variables(pub Vec<Variable>);

pub struct Variable {
    pub name: String,
    /// Its slot in the old code, and whether that may hold a cell.
    pub source: Option<(usize, bool)>,
    pub keeping: Keeping,
    /// The new code may read it before assigning it, where the old code could not.
    pub must_be_bound: bool,
    /// The new code may read it before assigning it.
    pub is_live: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Keeping {
    Plain,
    InCell,
    /// A comprehension's variable has a cell only while that runs.
    InCellIfBound,
}

impl Variables {
    pub fn between(programs: &Programs, from: Position, to: Position) -> Variables {
        let (old, new) =
            (&programs.old.routine(from.routine).code, &programs.new.routine(to.routine).code);
        let old_slots = BTreeMap::from_iter(keys(old).zip(0..));
        let variable = |(slot, key): (usize, Key)| {
            let source = old_slots.get(&key).copied();
            Variable {
                name: key.0.to_owned(),
                source: source.map(|slot| (slot, keeping(old, slot) != Keeping::Plain)),
                keeping: keeping(new, slot),
                is_live: may_read(&programs.new, to, slot),
                must_be_bound: may_read(&programs.new, to, slot)
                    && !source.is_some_and(|slot| may_read(&programs.old, from, slot)),
            }
        };
        Variables(keys(new).enumerate().map(variable).collect())
    }
}

/// A name, whether it is captured, and how many such come before it. Each comprehension has variables of its own.
type Key<'a> = (&'a str, bool, usize);

fn keys(code: &Code) -> impl Iterator<Item = Key<'_>> {
    let mut counts = BTreeMap::new();
    code.locals.iter().enumerate().map(move |(slot, name)| {
        let is_captured = slot >= first_captured(code);
        (
            &**name,
            is_captured,
            *counts.entry((name, is_captured)).and_modify(|it| *it += 1).or_insert(0),
        )
    })
}

pub fn first_captured(code: &Code) -> usize {
    code.locals.len() - code.captures.len()
}

fn keeping(code: &Code, slot: usize) -> Keeping {
    let makes_cell = Op::MakeCell(slot as u32);
    let mut opening =
        code.ops.iter().take_while(|op| matches!(op, Op::MakeCell(_) | Op::Shortcut(_)));
    if slot >= first_captured(code) || opening.any(|op| *op == makes_cell) {
        Keeping::InCell
    } else if code.ops.contains(&makes_cell) {
        Keeping::InCellIfBound
    } else {
        Keeping::Plain
    }
}

/// Whether some path from this position reads the variable, or gives it to a closure, before it assigns it.
pub fn may_read(program: &Program, at: Position, slot: usize) -> bool {
    let (code, slot) = (&program.routine(at.routine).code, slot as u32);
    let (mut is_seen, mut waiting) = (vec![false; code.ops.len()], vec![at.pc as usize]);
    while let Some(pc) = waiting.pop() {
        let op = code.ops[pc];
        match op {
            _ if std::mem::replace(&mut is_seen[pc], true) => {}
            Op::LoadLocal(it) | Op::LoadCell(it) if it == slot => return true,
            Op::MakeFunction(made)
                if program.routine(RoutineId(made)).code.captures.contains(&slot) =>
            {
                return true;
            }
            Op::StoreLocal(it) | Op::StoreCell(it) | Op::ClearLocal(it) | Op::ClearCell(it)
                if it == slot => {}
            _ => waiting.extend(successors(code, pc)),
        }
    }
    false
}
