//! Whether a call of a function may have come as far as an edit. Lines only say which ops are a statement's, and the flow of
//! control between those decides.

use std::ops::Range;

use super::edits::{Edit, Lines, StatementKind as Kind};
use super::past::Past;
use crate::bytecode::{Code, Op};
use crate::heap::Position;
use crate::program::{ModuleId, Program, RoutineId};

/// Which of the statements around the edit is the innermost function.
pub fn function_around(edit: &Edit) -> Option<usize> {
    edit.within.iter().rposition(|it| matches!(it.kind, Kind::Function(_)))
}

/// That of a `def` with these lines. A function inside it may have the same name.
pub fn routine_of(
    program: &Program,
    module: ModuleId,
    kind: &Kind,
    lines: &Lines,
) -> Option<RoutineId> {
    let Kind::Function(name) = kind else { return None };
    let namesakes = (0..).zip(&program.routines).filter(|(_, it)| {
        it.module == module
            && it.code.name == *name
            && it.code.lines.iter().max().is_some_and(|it| lines.contains(it))
    });
    namesakes.min_by_key(|it| it.1.code.qualified_name.len()).map(|it| RoutineId(it.0))
}

/// For the function `edit.within[at]`.
pub fn may_have_come_to(program: &Program, edit: &Edit, at: usize, past: &Past) -> bool {
    let function = &edit.within[at];
    let Some(routine) = routine_of(program, edit.module, &function.kind, &function.lines) else {
        return true;
    };
    let call = Call { routine, code: &program.routine(routine).code, past };
    match &edit.old {
        _ if !call.has_run(0) => false,
        // The others of its statements are still there, so only what it may have caught matters.
        Some(it) if it.kind == Kind::Try => call.code.handlers.iter().any(|handler| {
            it.lines.contains(&call.code.lines[handler.start as usize])
                && call.has_run(handler.target as usize)
        }),
        Some(it) if let Some(has_run) = call.has_entered(&it.lines) => has_run,
        // It is added, or has no op to tell by, as `pass` has not.
        _ => call.has_come_to_gap(edit, at),
    }
}

struct Call<'a> {
    routine: RoutineId,
    code: &'a Code,
    past: &'a Past,
}

impl Call<'_> {
    /// The past leaves out the load of a function whose call is under way.
    fn has_run(&self, pc: usize) -> bool {
        let loads =
            self.code.ops[pc..].iter().take_while(|it| matches!(it, Op::LoadGlobal(_))).count();
        (pc..self.code.ops.len())
            .take(loads + 1)
            .any(|pc| self.past.may_have_run(Position { routine: self.routine, pc: pc as u32 }))
    }

    /// `None` if those lines have no op.
    fn has_entered(&self, lines: &Lines) -> Option<bool> {
        let ops = (0..self.code.ops.len()).filter(|pc| lines.contains(&self.code.lines[*pc]));
        ops.map(|pc| self.has_run(pc)).reduce(|one, other| one || other)
    }

    /// Whether control may have gone from these lines to others, except by an exception. `None` if they have no op.
    fn has_left(&self, lines: Range<u32>) -> Option<bool> {
        let is_inside = |pc: &usize| lines.contains(&self.code.lines[*pc]);
        let leaves = |pc: usize| {
            let op = self.code.ops[pc];
            let mut next = op
                .falls_through()
                .then_some(pc + 1)
                .into_iter()
                .chain(op.jump().map(|it| it.0 as usize));
            self.has_run(pc)
                && (op == Op::Return || next.any(|it| !is_inside(&it) && self.has_run(it)))
        };
        (0..self.code.ops.len()).filter(is_inside).map(leaves).reduce(|one, other| one || other)
    }

    /// The gap is reached by leaving the statements before it in its block, or if they have no op, by entering the block.
    fn has_come_to_gap(&self, edit: &Edit, function: usize) -> bool {
        let Some(block) = edit.within[function..].last() else { return true };
        // A `try` is in the block with its body, and the ops that end it have its first line.
        if self.has_entered(&(edit.line..=*block.lines.end())) == Some(true) {
            return true;
        }
        let is_one_line = block.body == *block.lines.start() && block.body == *block.lines.end();
        let by_earlier =
            self.has_left(block.body..edit.line).filter(|_| !is_one_line && !edit.shares_its_line);
        by_earlier
            .or_else(|| self.has_entered(&(block.body..=*block.lines.end())))
            .or_else(|| self.has_entered(&block.lines))
            .unwrap_or(true)
    }
}
