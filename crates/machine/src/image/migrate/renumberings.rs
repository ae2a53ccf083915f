//! Finding the indexes and numeric keys that a correction changes both where they are stored and where they are read.
//!
//! That is a renaming: the new code looks for `row[1]` where the agent has put `row[0]`. To change only one side is a fix.

use std::collections::BTreeMap;

use foldhash::HashSet;

use super::Programs;
use super::escapes::called_name;
use super::operands::{Operand, hash};
use super::position::Outline;
use crate::bytecode::{BinaryOp, Constant, Op};
use crate::heap::Position;
use crate::program::{Program, RoutineId};

pub struct Renumbering {
    /// The old op that stores.
    pub at: Position,
    pub from: i64,
    pub to: i64,
}

/// The numbers and ops of a function's uses, by whether they store, and by what they store or where they read.
type Uses = BTreeMap<(bool, u64), Vec<(i64, usize)>>;

pub fn renumberings(
    Programs { old, new }: &Programs,
    edited: &[(Option<RoutineId>, RoutineId)],
) -> Vec<Renumbering> {
    let (mut stores, mut reads) = (Vec::new(), HashSet::default());
    for (routine, partner) in edited.iter().filter_map(|it| Some((it.0?, it.1))) {
        let (was, is) = (uses(old, routine), uses(new, partner));
        for (key @ (is_store, _), was) in was {
            let is = is.get(&key).filter(|it| it.len() == was.len()).into_iter().flatten();
            for ((from, pc), &(to, _)) in was.into_iter().zip(is).filter(|it| it.0.0 != it.1.0) {
                if is_store {
                    stores.push(Renumbering { at: Position { routine, pc: pc as u32 }, from, to });
                } else {
                    reads.insert((from, to));
                }
            }
        }
    }
    stores.retain(|it| reads.contains(&(it.from, it.to)));
    stores
}

fn uses(program: &Program, routine: RoutineId) -> Uses {
    let outline = &Outline::of(program, routine);
    let (code, mut uses) = (outline.code, Uses::new());
    for pc in (0..code.ops.len()).filter(|pc| outline.operands[*pc].is_some()) {
        let operands = outline.split(pc).1;
        let keyed = |container: &Operand, key: &Operand| {
            Vec::from_iter(key.fixed.and_then(|it| it.as_int()).zip(Some(hash(container.meaning))))
        };
        let (is_store, numbered) = match &code.ops[pc..] {
            // Such a tuple is gone at once.
            [Op::BuildTuple(_), Op::Unpack(_) | Op::Binary(BinaryOp::Modulo), ..] => continue,
            [Op::BuildTuple(_) | Op::BuildList(_), ..] => {
                (true, (0..).zip(operands.iter().map(|it| it.meaning)).collect())
            }
            [Op::Const(at), ..] if let Constant::Tuple(items) = &code.constants[*at as usize] => {
                let items = (0..).zip(items.iter().map(|it| &code.constants[*it as usize]));
                let plain = items.filter(|it| !matches!(it.1, Constant::Tuple(_)));
                (true, plain.map(|(nth, it)| (nth, hash(it))).collect())
            }
            [Op::BuildDict(_), ..] => {
                (true, operands.chunks(2).flat_map(|it| keyed(&it[1], &it[0])).collect())
            }
            [Op::SetItem, ..] => (true, keyed(&operands[1], &operands[2])),
            // The first half of `it[0] += 1`.
            [Op::GetItem, ..] if code.ops[pc - 1] == Op::Copy(1) => continue,
            [Op::GetItem, next, ..] => {
                let adds = matches!(next, Op::LoadMethod(at) if matches!(&code.constants[*at as usize],
                    Constant::Str(it) if ["append", "extend", "add", "update"].contains(&&**it)));
                (adds, keyed(&operands[0], &operands[1]))
            }
            [Op::CallMethod(1..), ..]
                if matches!(called_name(program, outline, pc), Some("get" | "pop")) =>
            {
                (false, keyed(&operands[0], &operands[2]))
            }
            [Op::Unpack(count), targets @ ..] => {
                let is_variable = |it: &&Op| matches!(it, Op::StoreLocal(_) | Op::StoreCell(_));
                let plain = targets.iter().take(*count as usize).take_while(is_variable).count();
                (false, (0..).zip(outline.meanings[pc + 1..][..plain].iter().copied()).collect())
            }
            _ => continue,
        };
        for (number, what) in numbered {
            uses.entry((is_store, what)).or_default().push((number, pc));
        }
    }
    uses
}
