//! Checking that a call of the new code stands among the same statements as the one in which a frame waits.
//!
//! The same call may be written in another place. To go on from there would skip statements, or run them twice.

use foldhash::HashMap;

use super::operands::{hash, successors};
use super::position::Outline;
use crate::bytecode::{Code, Constant, Op};

struct Statement {
    /// Of its last op.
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
    let last = |sides: &Sides| {
        let last = sides.before.last()?.meaning;
        Some((last, sides.before.iter().filter(|it| it.meaning == last).count()))
    };
    let follows_the_same = last(&was) == last(&is);
    let mut crossed = crossing(&was, &is, new, |it| it.meaning);
    if !follows_the_same {
        crossed = crossed.or_else(|| crossing(&was, &is, new, |it| it.gist));
    }
    if let Some(pc) = crossed {
        let line = new.code.lines[pc];
        return Err(format!(
            "line {line} of the new code was on the other side of the call that it waits in"
        ));
    }
    // A new call of the same function, with nothing familiar after it, may be the old call with other arguments.
    let familiar = tally(was.before.iter().map(|it| it.meaning));
    let start =
        is.before.iter().rfind(|it| familiar.contains_key(&it.meaning)).map_or(0, |it| it.pc);
    let like = |outline: &Outline, end| {
        Vec::from_iter(
            (0..end)
                .filter(|pc| callee(outline, *pc).is_some_and(|it| Some(it) == callee(old, from))),
        )
    };
    let rivals = like(new, to);
    match rivals.last() {
        Some(&pc) if pc > start && rivals.len() > like(old, from).len() => Err(format!(
            "the call that it waits in could be the one on line {} of the new code, or the one on line {}",
            new.code.lines[pc], new.code.lines[to]
        )),
        _ => Ok(()),
    }
}

fn tally(keys: impl Iterator<Item = u64>) -> HashMap<u64, usize> {
    let mut counts = HashMap::default();
    keys.for_each(|key| *counts.entry(key).or_default() += 1);
    counts
}

/// A statement of the new code that one side has gained, and the other has lost.
fn crossing(was: &Sides, is: &Sides, new: &Outline, key: fn(&Statement) -> u64) -> Option<usize> {
    let [before, after] = [[&was.before, &is.before], [&was.after, &is.after]]
        .map(|versions| versions.map(|statements| tally(statements.iter().map(key))));
    let growth = |[old, new]: &[HashMap<u64, usize>; 2], it: &Statement| {
        new.get(&key(it)).cmp(&old.get(&key(it)))
    };
    let skipped =
        is.before.iter().rfind(|it| growth(&before, it).is_gt() && growth(&after, it).is_lt());
    let repeated = is.after.iter().find(|it| {
        growth(&after, it).is_gt() && growth(&before, it).is_lt() && !can_be_repeated(new, it.pc)
    });
    skipped.or(repeated).map(|it| it.pc)
}

/// Whether the statement only sets a variable, from other variables or with a method `get`.
fn can_be_repeated(outline: &Outline, end: usize) -> bool {
    let code = outline.code;
    let (Op::StoreLocal(variable) | Op::StoreCell(variable)) = code.ops[end] else { return false };
    let depth = outline.split(end).0.len();
    let start =
        (0..end).rfind(|pc| outline.operands[*pc].as_ref().is_some_and(|it| it.len() == depth));
    code.ops[start.unwrap_or(0)..end].iter().all(|op| match *op {
        Op::LoadLocal(slot) | Op::LoadCell(slot) => slot != variable,
        Op::LoadMethod(at) => {
            matches!(&code.constants[at as usize], Constant::Str(name) if name == "get")
        }
        Op::Call(_) | Op::CallKeywords(_) | Op::CallSpread | Op::Yield | Op::ForIter(_) => false,
        _ => true,
    })
}

fn callee(outline: &Outline, pc: usize) -> Option<u64> {
    let is_call = matches!(
        outline.code.ops[pc],
        Op::Call(_) | Op::CallMethod(_) | Op::CallKeywords(_) | Op::CallSpread
    );
    outline.split(pc).1.first().filter(|_| is_call).map(|operand| operand.meaning)
}

impl Sides {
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
        let operands = Vec::from_iter(outline.split(pc).1.iter().map(|operand| operand.meaning));
        Some(Statement { pc, meaning: hash((outline.meanings[pc], operands)), gist })
    }
}

fn reachable(code: &Code, start: usize, is_backwards: bool) -> Vec<bool> {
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
