//! Checking that no statement has moved past an agent's wait, which would skip it or run it twice.
//!
//! A statement may move between functions. So each side of the wait has the statements of all the frames, and of the
//! functions that those name on that side. What a side has lost is paired with what either has gained, the most alike first.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use foldhash::HashMap;

use super::accesses::looked_up;
use super::escapes::only_reports;
use super::names::{is_class_body, own_functions};
use super::position::Outline;
use super::renamings::{COMPARISONS_MAX, count_common};
use super::statements::{Sides, Statement, Surroundings, ops_around, without};
use super::variables::first_captured;
use super::{Mismatch, Programs, Result};
use crate::bytecode::Op;
use crate::heap::Position;
use crate::program::{Program, RoutineId};

/// Where a frame stands in the old code and in the new.
pub type Wait = ([Position; 2], Surroundings);

const BEFORE: usize = 0;
const AFTER: usize = 1;

#[derive(Clone)]
struct Placed {
    statement: Statement,
    routine: RoutineId,
    side: usize,
    /// Which of the waits is in its function.
    frame: Option<usize>,
    /// The sorted meanings of its ops; of those that name something; and of those that name more than a variable.
    ops: [Vec<u64>; 3],
    /// Whether it may change more than a variable of its function.
    has_effect: bool,
    can_be_repeated: bool,
    only_reports: bool,
    reads_parameter: bool,
}

pub fn check_crossings(programs: &Programs, waits: &[Wait]) -> Result<()> {
    let [old, new] = [(0, &programs.old), (1, &programs.new)].map(|(version, program)| {
        statements(program, &Vec::from_iter(waits.iter().map(|it| it.0[version])))
    });
    let key = |it: &Placed| (it.side, it.statement.meaning, it.frame.filter(|_| !it.has_effect));
    let (lost, gained) = (without(&old, &new, key), without(&new, &old, key));
    let refuse = |frame: Option<usize>, reason: String| {
        Err(programs.in_frame(waits[frame.unwrap_or(0)].0[0], Mismatch(reason)))
    };
    let mut by_verb = HashMap::<u64, Vec<usize>>::default();
    for (at, it) in gained.iter().enumerate() {
        by_verb.entry(it.statement.verb).or_default().push(at);
    }
    let mut pairs = Vec::new();
    for (from, was) in lost.iter().enumerate() {
        for &to in by_verb.get(&was.statement.verb).into_iter().flatten() {
            let is = &gained[to];
            if was.side == is.side || could_have_become(was, is, waits) {
                pairs.push((Reverse(likeness(was, is)), was.side != is.side, from, to));
            }
        }
        if pairs.len() > COMPARISONS_MAX {
            return refuse(None, "the new code changes too many statements to compare".to_owned());
        }
    }
    pairs.sort_unstable();
    let (mut is_found, mut is_taken) = (vec![false; lost.len()], vec![false; gained.len()]);
    for (_, has_crossed, from, to) in pairs {
        let is = &gained[to];
        if is_found[from] || is_taken[to] {
            continue;
        }
        if has_crossed && !(is.side == AFTER && is.can_be_repeated) {
            let line = programs.new.routine(is.routine).code.lines[is.statement.pc];
            let file = &programs.new.module_of(is.routine).file;
            return refuse(
                is.frame.or(lost[from].frame),
                format!(
                    "line {line} of the new {file} was on the other side of the call that it waits in"
                ),
            );
        }
        (is_found[from], is_taken[to]) = (true, true);
    }
    for (frame, ([_, to], surroundings)) in waits.iter().enumerate() {
        if let Some(rival) = surroundings.rival {
            let lines = &programs.new.routine(to.routine).code.lines;
            let (one, other) = (lines[rival], lines[to.pc as usize]);
            return refuse(
                Some(frame),
                format!(
                    "the call that it waits in could be the one on line {one} of the new code, or the one on line {other}"
                ),
            );
        }
    }
    Ok(())
}

/// Whether they are equal, and the share of their ops that they have in common.
fn likeness(was: &Placed, is: &Placed) -> (bool, usize) {
    let (old, new) = (&was.ops[0], &is.ops[0]);
    let is_equal = was.statement.meaning == is.statement.meaning;
    (is_equal, 2000 * count_common(old, new) / (old.len() + new.len()))
}

fn could_have_become(was: &Placed, is: &Placed, waits: &[Wait]) -> bool {
    // A message is nothing but its words, so one with other words is another.
    if was.only_reports && is.only_reports && was.statement.meaning != is.statement.meaning {
        return false;
    }
    let common = |nth: usize| count_common(&was.ops[nth], &is.ops[nth]);
    let extends = |nth: usize| {
        was.has_effect && is.has_effect && common(nth) == was.ops[nth].len().min(is.ops[nth].len())
    };
    // A parameter stands for whatever another function passes.
    let is_more_general = |one: &Placed, other: &Placed| {
        one.reads_parameter && one.ops[2].len() <= other.ops[2].len()
    };
    let Some(frame) = was.frame.filter(|_| was.frame == is.frame) else {
        return extends(1) || extends(2) && (is_more_general(was, is) || is_more_general(is, was));
    };
    let Surroundings { follows_the_same, has_more_calls, .. } = waits[frame].1;
    let are_alike = 3 * common(0) >= 2 * was.ops[0].len().max(is.ops[0].len());
    was.statement.meaning == is.statement.meaning
        || was.statement.gist == is.statement.gist
            && (extends(1) || !follows_the_same && (has_more_calls || are_alike))
}

fn statements(program: &Program, frames: &[Position]) -> Vec<Placed> {
    let (functions, mut all) = (functions_by_name(program), Vec::new());
    let named_by = |routine: RoutineId, pc: usize| {
        let code = &program.routine(routine).code;
        let name = match code.ops[pc] {
            _ if !program.module_of(routine).is_own => None,
            Op::LoadLocal(slot) | Op::LoadCell(slot) => Some(&*code.locals[slot as usize]),
            op => looked_up(program, code, op),
        };
        name.and_then(|it| functions.get(it)).into_iter().flatten().copied()
    };
    let mut named = [Vec::new(), Vec::new()];
    for (frame, at) in frames.iter().enumerate() {
        let outline = Outline::of(program, at.routine);
        let Sides { before, after } = Sides::of(&outline, at.pc as usize);
        let ops = ops_around(outline.code, at.pc as usize);
        for (side, statements) in [(BEFORE, before), (AFTER, after)] {
            let place = |it| Placed::new(program, at.routine, &outline, it, side, Some(frame));
            all.extend(statements.into_iter().map(place));
            named[side].extend(ops[side].iter().flat_map(|pc| named_by(at.routine, *pc)));
        }
    }
    for (side, mut waiting) in named.into_iter().enumerate() {
        let mut seen = BTreeSet::from_iter(frames.iter().map(|it| it.routine));
        while let Some(routine) = waiting.pop() {
            if seen.insert(routine) {
                let outline = Outline::of(program, routine);
                let place = |it| Placed::new(program, routine, &outline, it, side, None);
                all.extend(Statement::all(&outline).map(place).filter(|it| it.has_effect));
                waiting.extend((0..outline.code.ops.len()).flat_map(|pc| named_by(routine, pc)));
            }
        }
    }
    all
}

/// A constructor goes by the name of its class.
fn functions_by_name(program: &Program) -> HashMap<&str, Vec<RoutineId>> {
    let mut all = HashMap::<_, Vec<_>>::default();
    for id in own_functions(program) {
        let mut names = program.routine(id).code.qualified_name.rsplit('.');
        if program.module_of(id).is_own
            && !is_class_body(program, id)
            && let Some(name) = names.find(|it| !matches!(*it, "__init__" | "__post_init__"))
        {
            all.entry(name).or_default().push(id);
        }
    }
    all
}

impl Placed {
    fn new(
        program: &Program,
        routine: RoutineId,
        outline: &Outline,
        statement: Statement,
        side: usize,
        frame: Option<usize>,
    ) -> Placed {
        let code = outline.code;
        let rank = |pc: usize| match code.ops[pc] {
            Op::Call(_) | Op::CallMethod(_) | Op::CallKeywords(_) | Op::Pop | Op::Return => 0,
            Op::StoreLocal(_) | Op::StoreCell(_) => 0,
            Op::LoadLocal(_) | Op::LoadCell(_) => 1,
            _ => 2,
        };
        let ops = [0, 1, 2].map(|least| {
            let counted = (statement.start..=statement.pc).filter(|pc| rank(*pc) >= least);
            let mut meanings = Vec::from_iter(counted.map(|pc| outline.meanings[pc]));
            meanings.sort_unstable();
            meanings
        });
        let can_be_repeated = statement.can_be_repeated(code);
        let only_uses_builtins =
            code.ops[statement.start..=statement.pc].iter().all(|op| match *op {
                Op::LoadGlobal(slot) => program.globals[slot as usize].is_unbound(),
                Op::LoadMethod(_) | Op::GetAttr(_) | Op::SetAttr(_) | Op::DeleteAttr(_) => false,
                Op::StoreGlobal(_) | Op::DeleteGlobal(_) => false,
                Op::StoreCell(slot) => (slot as usize) < first_captured(code),
                Op::SetItem | Op::DeleteItem => false,
                Op::Pop => matches!(code.ops[statement.start], Op::LoadGlobal(_) | Op::Const(_)),
                _ => true,
            });
        let has_effect = !can_be_repeated && !only_uses_builtins;
        let parameters = code.parameters.positional + code.parameters.keyword_only;
        let reads_parameter = code.ops[statement.start..statement.pc]
            .iter()
            .any(|op| matches!(*op, Op::LoadLocal(slot) | Op::LoadCell(slot) if slot < parameters));
        Placed {
            statement,
            routine,
            side,
            frame,
            ops,
            has_effect,
            can_be_repeated,
            only_reports: only_reports(program, outline, statement.start..statement.pc),
            reads_parameter,
        }
    }
}
