//! Checking that a call of the new code stands among the same statements as the one in which a frame waits.
//!
//! The same call may be written in another place. To go on from there would skip statements, or run them twice.

use foldhash::HashMap;

use super::operands::{hash, successors};
use super::position::Outline;
use crate::bytecode::{Code, Constant, Op};

#[derive(Clone, Copy, PartialEq)]
struct Statement {
    /// Its first op, and its last.
    start: usize,
    pc: usize,
    meaning: u64,
    /// What it calls, or else what it assigns. That outlasts a correction of the arguments.
    gist: u64,
}

/// The statements that lead to an op, and those that follow from it, in the order of the source.
struct Sides {
    before: Vec<Statement>,
    after: Vec<Statement>,
}

pub fn check_order(old: &Outline, from: usize, new: &Outline, to: usize) -> Result<(), String> {
    let (was, is) = (Sides::of(old, from), Sides::of(new, to));
    let calls_like_it = |outline: &Outline| {
        let is_like =
            |pc: &usize| callee(outline, *pc).is_some_and(|it| Some(it) == callee(old, from));
        Vec::from_iter((0..outline.code.ops.len()).filter(is_like))
    };
    let (old_calls, new_calls) = (calls_like_it(old), calls_like_it(new));
    let (lost, gained) = (was.without(&is), is.without(&was));
    // The new statements between the last old one and the call.
    let inserted = is.before.iter().rev().zip(gained.before.iter().rev());
    let inserted = inserted.take_while(|(one, other)| one.pc == other.pc).count();
    let (familiar, inserted) = is.before.split_at(is.before.len() - inserted);
    let follows_the_same =
        inserted.is_empty() && was.before.last().is_none_or(|it| lost.before.last() != Some(it));
    let could_be = |was: &Statement, is: &Statement| {
        let is_edited =
            || new_calls.len() > old_calls.len() || are_alike(was.ops(old), is.ops(new));
        was.meaning == is.meaning || !follows_the_same && was.gist == is.gist && is_edited()
    };
    let skipped = gained.before.iter().find(|is| lost.after.iter().any(|was| could_be(was, is)));
    let repeated = gained.after.iter().find(|is| {
        lost.before.iter().any(|was| could_be(was, is)) && !is.can_be_repeated(new.code)
    });
    if let Some(crossed) = skipped.or(repeated) {
        let line = new.code.lines[crossed.pc];
        return Err(format!(
            "line {line} of the new code was on the other side of the call that it waits in"
        ));
    }
    // An inserted call of the same function may be the old call with other arguments.
    let earlier = &new_calls[..new_calls.partition_point(|pc| *pc < to)];
    if let Some(&rival) = earlier.last()
        && earlier.len() > old_calls.partition_point(|pc| *pc < from)
        && familiar.last().is_none_or(|it| it.pc < rival)
        && inserted.last().is_some_and(|it| it.start > rival)
    {
        let [one, other] = [rival, to].map(|pc| new.code.lines[pc]);
        return Err(format!(
            "the call that it waits in could be the one on line {one} of the new code, or the one on line {other}"
        ));
    }
    Ok(())
}

fn tally(keys: impl Iterator<Item = u64>) -> HashMap<u64, usize> {
    let mut counts = HashMap::default();
    keys.for_each(|key| *counts.entry(key).or_default() += 1);
    counts
}

/// Whether two statements have two thirds of their ops in common.
fn are_alike(was: &[u64], is: &[u64]) -> bool {
    let [old, new] = [was, is].map(|ops| tally(ops.iter().copied()));
    let common: usize = old.iter().map(|(op, count)| *count.min(new.get(op).unwrap_or(&0))).sum();
    3 * common >= 2 * was.len().max(is.len())
}

fn callee(outline: &Outline, pc: usize) -> Option<u64> {
    let is_call = matches!(
        outline.code.ops[pc],
        Op::Call(_) | Op::CallMethod(_) | Op::CallKeywords(_) | Op::CallSpread
    );
    outline.split(pc).1.first().filter(|_| is_call).map(|operand| operand.meaning)
}

impl Sides {
    /// Those that the other version lacks on the same side. Of equal ones, the later are taken to be lacking.
    fn without(&self, other: &Sides) -> Sides {
        let [before, after] =
            [(&self.before, &other.before), (&self.after, &other.after)].map(|(own, other)| {
                let mut counts = tally(other.iter().map(|it| it.meaning));
                let is_lacking = |it: &Statement| {
                    let count = counts.get_mut(&it.meaning).filter(|count| **count > 0);
                    count.map(|count| *count -= 1).is_none()
                };
                own.iter().copied().filter(is_lacking).collect()
            });
        Sides { before, after }
    }

    fn of(outline: &Outline, at: usize) -> Sides {
        let [leads_here, follows] =
            [true, false].map(|is_backwards| reachable(outline.code, at, is_backwards));
        let statement = |pc| Statement::ending_at(outline, pc);
        Sides {
            before: (0..at).filter(|pc| leads_here[*pc]).filter_map(statement).collect(),
            after: (at..follows.len()).filter(|pc| follows[*pc]).filter_map(statement).collect(),
        }
    }
}

impl Statement {
    /// An assignment, a deletion, or a call whose value is dropped.
    fn ending_at(outline: &Outline, pc: usize) -> Option<Statement> {
        let code = outline.code;
        let called = pc.checked_sub(1).and_then(|last| callee(outline, last));
        let gist = match code.ops[pc] {
            Op::Pop => called?,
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
        Some(Statement { start, pc, meaning: hash(&outline.meanings[start..=pc]), gist })
    }

    fn ops<'a>(&self, outline: &'a Outline) -> &'a [u64] {
        &outline.meanings[self.start..=self.pc]
    }

    /// Whether it only sets a variable, from other variables or with a method `get`.
    fn can_be_repeated(&self, code: &Code) -> bool {
        let (Op::StoreLocal(variable) | Op::StoreCell(variable)) = code.ops[self.pc] else {
            return false;
        };
        code.ops[self.start..self.pc].iter().all(|op| match *op {
            Op::LoadLocal(slot) | Op::LoadCell(slot) => slot != variable,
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
