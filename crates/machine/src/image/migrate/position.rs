//! Finding the op of the new code at which a frame of the old code stands.
//!
//! It must be the same call with the same arguments, amid the same unfinished expressions, loops and `with` blocks. If a
//! function has several such calls, it is the one in the same statement. The library has no source to tell that by, so there
//! their order and the lines around them must agree.

use foldhash::HashSet;

use super::edits::Lines;
use super::operands::{Operand, hash, meanings, operands};
use super::variables::Variables;
use super::{Migration, Mismatch, Programs, Result};
use crate::bytecode::{Code, Op};
use crate::heap::Position;
use crate::program::{Program, RoutineId};
use crate::value::Value;

const NO_SUCH_CALL: &str = "the new code has changed the call that it waits in, or a loop, `with` or expression around that";
const SEVERAL_CALLS: &str = "several calls look like the one that it waits in, and the new code has added, removed or moved one";

/// How a frame that stands at one position goes on in the new code.
pub struct Relocation {
    pub to: Position,
    pub variables: Variables,
    /// What the new op calls, if that is fixed.
    pub callee: Option<Value>,
    /// For each operand beneath those of the op itself: whether the new frame has it too.
    pub is_kept: Vec<bool>,
    /// Those of the new frame. Each is a fixed value, or else the next that is kept.
    pub operands: Vec<Option<Value>>,
}

pub struct Outline<'a> {
    pub code: &'a Code,
    pub meanings: Vec<u64>,
    pub operands: Vec<Option<Vec<Operand>>>,
    jump_targets: HashSet<usize>,
}

impl Relocation {
    pub fn find(migration: &Migration, at: Position) -> Result<Relocation> {
        let programs @ Programs { old, new } = &migration.programs;
        let routine = migration.routines.require(programs, at.routine)?;
        let (was, is, from) =
            (Outline::of(old, at.routine), Outline::of(new, routine), at.pc as usize);
        if was.code.ops.contains(&Op::MakeGenerator) != is.code.ops.contains(&Op::MakeGenerator) {
            return Err(Mismatch("only one version of the function is a generator".to_owned()));
        }
        let (module, lines) = (old.routine(at.routine).module, &was.code.lines);
        let statement = migration.edits.lines_around(module, lines[from]);
        let earlier = lines.iter().copied().min().unwrap_or(0)..=lines[from];
        let follows_edits = migration.edits.has_any_in(module, earlier);
        let pc = was
            .find_in(&is, from, statement, follows_edits)
            .map_err(|reason| Mismatch(reason.to_owned()))?;
        let to = Position { routine, pc: pc as u32 };
        Ok(Relocation {
            to,
            variables: Variables::between(programs, at, to),
            callee: is.split(pc).1.first().and_then(|operand| operand.fixed),
            is_kept: was.split(from).0.iter().map(|operand| operand.fixed.is_none()).collect(),
            operands: is.split(pc).0.iter().map(|operand| operand.fixed).collect(),
        })
    }
}

impl<'a> Outline<'a> {
    pub fn of(program: &'a Program, routine: RoutineId) -> Outline<'a> {
        let meanings = meanings(program, routine);
        let operands = operands(program, routine, &meanings);
        let code = &program.routine(routine).code;
        let jump_targets = code.ops.iter().filter_map(|it| Some(it.jump()?.0 as usize)).collect();
        Outline { code, meanings, operands, jump_targets }
    }

    pub fn is_jumped_to(&self, pc: usize) -> bool {
        self.jump_targets.contains(&pc)
    }

    pub fn is_call(&self, pc: usize) -> bool {
        use Op::{Call, CallKeywords, CallMethod, CallSpread};
        matches!(self.code.ops[pc], Call(_) | CallMethod(_) | CallKeywords(_) | CallSpread)
            && self.operands[pc].is_some()
    }

    /// The operands beneath those of the op, and its own.
    pub fn split(&self, pc: usize) -> (&[Operand], &[Operand]) {
        let all = self.operands[pc].as_deref().unwrap_or_default();
        all.split_at(all.len().saturating_sub(self.code.ops[pc].effect().pops as usize))
    }

    /// The first op of the expression that made this one of the op's operands. Beyond the last, it is the op itself.
    pub fn start_of_operand(&self, pc: usize, nth: usize) -> usize {
        let depth = self.split(pc).0.len() + nth;
        (0..=pc)
            .rfind(|pc| self.operands[*pc].as_ref().is_some_and(|it| it.len() <= depth))
            .unwrap_or(0)
    }

    /// Fixed operands beneath the op do not count, so that `receive()` may become `int(receive())`. Nor does what a
    /// generator has yielded, since that is over.
    pub fn signature(&self, pc: usize) -> u64 {
        let (beneath, own) = self.split(pc);
        let own = own.iter().filter(|_| self.code.ops[pc] != Op::Yield);
        let counted = beneath.iter().filter(|operand| operand.fixed.is_none()).chain(own);
        hash((self.meanings[pc], Vec::from_iter(counted.map(|operand| operand.meaning))))
    }

    pub fn all_with(&self, signature: u64) -> Vec<usize> {
        let reachable = (0..self.meanings.len()).filter(|pc| self.operands[*pc].is_some());
        reachable.filter(|pc| self.signature(*pc) == signature).collect()
    }

    /// The meanings of the ops of the line before this op's, and of the line after it.
    fn neighbours(&self, pc: usize) -> [&[u64]; 2] {
        let lines = &self.code.lines;
        let line_at = |pc: usize| {
            let is_other = |line: &u32| Some(line) != lines.get(pc);
            let start = lines[..pc].iter().rposition(is_other).map_or(0, |before| before + 1);
            start..lines[pc..].iter().position(is_other).map_or(lines.len(), |count| pc + count)
        };
        let own = line_at(pc);
        let before = own.start.checked_sub(1).map_or(0..0, line_at);
        [&self.meanings[before], &self.meanings[line_at(own.end)]]
    }

    /// `statement` has the old and the new lines of the op's statement, if those are known.
    fn find_in(
        &self,
        new: &Outline,
        pc: usize,
        statement: Option<[Lines; 2]>,
        follows_edits: bool,
    ) -> std::result::Result<usize, &'static str> {
        let (was, is) = (self.all_with(self.signature(pc)), new.all_with(self.signature(pc)));
        if let Some([old_lines, new_lines]) = statement {
            let within = |all: &[usize], outline: &Outline, lines: Lines| {
                Vec::from_iter(
                    all.iter().copied().filter(|it| lines.contains(&outline.code.lines[*it])),
                )
            };
            let (own, others) = (within(&was, self, old_lines), within(&is, new, new_lines));
            let found = own
                .binary_search(&pc)
                .ok()
                .filter(|_| own.len() == others.len())
                .map(|nth| others[nth]);
            // After an edit, an equal statement may have been taken for it.
            let is_in_order = |it: &usize| {
                was.len() == is.len() && was.binary_search(&pc) == is.binary_search(it)
            };
            if let Some(found) = found.filter(|it| !follows_edits || is_in_order(it)) {
                return Ok(found);
            }
        }
        let likeness = |old: usize, other: usize| {
            self.neighbours(old).iter().zip(new.neighbours(other)).filter(|(a, b)| *a == b).count()
        };
        let best = is.iter().map(|other| likeness(pc, *other)).max().ok_or(NO_SUCH_CALL)?;
        let likeliest =
            Vec::from_iter(is.iter().copied().filter(|other| likeness(pc, *other) == best));
        let found = match likeliest[..] {
            _ if was.len() == is.len() => {
                was.binary_search(&pc).ok().map(|nth| is[nth]).filter(|it| likeliest.contains(it))
            }
            [only] if was.iter().all(|old| (likeness(*old, only) == 2) == (*old == pc)) => {
                Some(only)
            }
            _ => None,
        };
        found.ok_or(SEVERAL_CALLS)
    }
}
