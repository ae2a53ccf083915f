//! A function's statements, and whether a call of the new code stands among the same ones as that in which a frame waits.
//!
//! The same call may be written in another place. To go on from there would skip statements, or run them twice.

use std::hash::Hash;

use foldhash::HashMap;

use super::operands::{hash, successors};
use super::position::Outline;
use crate::bytecode::{Code, Constant, Op};
use crate::value::Value;

#[derive(Clone, Copy, PartialEq)]
pub struct Statement {
    /// Its first op, and its last.
    pub start: usize,
    pub pc: usize,
    pub meaning: u64,
    /// What it calls, or else what it assigns. That outlasts a correction of the arguments.
    pub gist: u64,
    /// The last name of that, as `add` is of `self.stock.add`. That outlasts a move to another function.
    pub verb: u64,
}

/// The statements that lead to an op, and those that follow from it, in the order of the source.
pub struct Sides {
    pub before: Vec<Statement>,
    pub after: Vec<Statement>,
}

/// How the new call stands in its function, compared with the old one.
#[derive(Clone, Copy)]
pub struct Surroundings {
    pub follows_the_same: bool,
    pub has_more_calls: bool,
    /// An inserted call of the same function, which may be the old call with other arguments.
    pub rival: Option<usize>,
}

pub fn surroundings(old: &Outline, from: usize, new: &Outline, to: usize) -> Surroundings {
    let (was, is) = (Sides::of(old, from), Sides::of(new, to));
    let calls_like_it = |outline: &Outline| {
        let is_like =
            |pc: &usize| callee(outline, *pc).is_some_and(|it| Some(it) == callee(old, from));
        Vec::from_iter((0..outline.code.ops.len()).filter(is_like))
    };
    let (old_calls, new_calls) = (calls_like_it(old), calls_like_it(new));
    let [lost, gained] = [(&was, &is), (&is, &was)]
        .map(|(own, other)| without(&own.before, &other.before, |it| it.meaning));
    // The new statements between the last old one and the call.
    let inserted = is.before.iter().rev().zip(gained.iter().rev());
    let inserted = inserted.take_while(|(one, other)| one.pc == other.pc).count();
    let (familiar, inserted) = is.before.split_at(is.before.len() - inserted);
    let follows_the_same =
        inserted.is_empty() && was.before.last().is_none_or(|it| lost.last() != Some(it));
    let earlier = &new_calls[..new_calls.partition_point(|pc| *pc < to)];
    let rival = earlier.last().copied().filter(|&rival| {
        earlier.len() > old_calls.partition_point(|pc| *pc < from)
            && familiar.last().is_none_or(|it| it.pc < rival)
            && inserted.last().is_some_and(|it| it.start > rival)
    });
    Surroundings { follows_the_same, has_more_calls: new_calls.len() > old_calls.len(), rival }
}

/// Those that `other` lacks. Of equal ones, the later are taken to be lacking.
pub fn without<T: Clone, K: Hash + Eq>(own: &[T], other: &[T], key: impl Fn(&T) -> K) -> Vec<T> {
    let mut counts = HashMap::<K, usize>::default();
    other.iter().for_each(|it| *counts.entry(key(it)).or_default() += 1);
    let is_lacking = |it: &&T| {
        let count = counts.get_mut(&key(it)).filter(|count| **count > 0);
        count.map(|count| *count -= 1).is_none()
    };
    own.iter().filter(is_lacking).cloned().collect()
}

/// The ops that lead to this one, and those that follow from it.
pub fn ops_around(code: &Code, at: usize) -> [Vec<usize>; 2] {
    [(true, 0..at), (false, at..code.ops.len())].map(|(is_backwards, ops)| {
        let is_reached = reachable(code, at, is_backwards);
        ops.filter(|pc| is_reached[*pc]).collect()
    })
}

pub fn callee(outline: &Outline, pc: usize) -> Option<u64> {
    let is_call = matches!(
        outline.code.ops[pc],
        Op::Call(_) | Op::CallMethod(_) | Op::CallKeywords(_) | Op::CallSpread
    );
    outline.split(pc).1.first().filter(|_| is_call).map(|operand| operand.meaning)
}

impl Sides {
    pub fn of(outline: &Outline, at: usize) -> Sides {
        let [before, after] = ops_around(outline.code, at).map(|ops| {
            let all = ops.into_iter().filter_map(|pc| Statement::ending_at(outline, pc));
            all.filter(|it| {
                outline.code.ops[it.pc] != Op::Return || !it.can_be_repeated(outline.code)
            })
            .collect()
        });
        Sides { before, after }
    }
}

impl Statement {
    pub fn all(outline: &Outline) -> impl Iterator<Item = Statement> {
        let reached = (0..outline.code.ops.len()).filter(|pc| outline.operands[*pc].is_some());
        reached.filter_map(|pc| Statement::ending_at(outline, pc))
    }

    /// An assignment, a deletion, a call whose value is dropped, or the `return` of a value.
    fn ending_at(outline: &Outline, pc: usize) -> Option<Statement> {
        let code = outline.code;
        let called = pc.checked_sub(1).and_then(|last| callee(outline, last));
        let gist = match code.ops[pc] {
            Op::Pop => called?,
            Op::Return if outline.split(pc).1.first()?.fixed != Some(Value::NONE) => {
                called.unwrap_or(outline.meanings[pc])
            }
            Op::StoreLocal(slot) | Op::StoreCell(slot) => {
                // The variable of a loop or of an `except` is set by no statement of its own.
                let is_target = matches!(code.ops[..pc].last(), Some(Op::ForIter(_)))
                    || outline.split(pc).1.first()?.is_exception();
                (!is_target && !code.locals[slot as usize].starts_with('.')).then_some(())?;
                called.unwrap_or(outline.meanings[pc])
            }
            Op::StoreGlobal(_) | Op::DeleteGlobal(_) | Op::SetAttr(_) | Op::DeleteAttr(_) => {
                outline.meanings[pc]
            }
            Op::SetItem | Op::DeleteItem => {
                hash((outline.meanings[pc], outline.split(pc).1.iter().nth_back(1)?.meaning))
            }
            _ => return None,
        };
        let start = outline.start_of_operand(pc, 0);
        let makes_callee =
            |at: &usize| outline.operands[at + 1].iter().flatten().any(|it| it.meaning == gist);
        let verb = outline.meanings[(start..pc).find(makes_callee).unwrap_or(pc)];
        Some(Statement { start, pc, meaning: hash(&outline.meanings[start..=pc]), gist, verb })
    }

    /// Whether it only sets a variable or returns, with a value from other variables or from a method `get`.
    pub fn can_be_repeated(&self, code: &Code) -> bool {
        let variable = match code.ops[self.pc] {
            Op::StoreLocal(variable) | Op::StoreCell(variable) => Some(variable),
            Op::Return => None,
            _ => return false,
        };
        code.ops[self.start..self.pc].iter().all(|op| match *op {
            Op::LoadLocal(slot) | Op::LoadCell(slot) => Some(slot) != variable,
            Op::LoadMethod(at) => {
                matches!(&code.constants[at as usize], Constant::Str(name) if name == "get")
            }
            Op::Call(_) | Op::CallKeywords(_) | Op::CallSpread | Op::Yield | Op::ForIter(_) => {
                false
            }
            _ => true,
        })
    }
}

pub fn reachable(code: &Code, start: usize, is_backwards: bool) -> Vec<bool> {
    let mut edges = vec![Vec::new(); code.ops.len()];
    for pc in 0..code.ops.len() {
        for next in successors(code, pc).filter(|next| *next < code.ops.len()) {
            let (from, to) = if is_backwards { (next, pc) } else { (pc, next) };
            edges[from].push(to);
        }
    }
    let (mut is_seen, mut waiting) = (vec![false; code.ops.len()], vec![start]);
    while let Some(pc) = waiting.pop() {
        is_seen[pc] = true;
        waiting.append(&mut edges[pc]);
    }
    is_seen
}
