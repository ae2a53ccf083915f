//! `try` and `with`, and the statements that jump out of them.
//!
//! The machine has no stack of blocks. The compiler keeps one instead, and at each `return`,
//! `break` or `continue` writes out what leaving those blocks takes, `finally` bodies included.
//! Where a program is in its cleanup is then just its program counter.

use ruff_python_ast::{self as ast, Stmt};
use waypoint_machine::bytecode::{Constant, Mark, Op};

use super::assembler::Guard;
use super::{Generator, Label};
use crate::scope::ScopeKind;

/// As in CPython. It bounds the recursion on the items of one `with`, which the tree does not nest.
const BLOCKS_MAX: usize = 20;

#[derive(Clone, Copy)]
pub struct Block<'a> {
    kind: BlockKind<'a>,
    outer_guard: Guard,
}

#[derive(Clone, Copy)]
pub enum BlockKind<'a> {
    Loop(Loop),
    /// The body of a `try` that has `except` clauses.
    Try {
        may_catch_exit: bool,
    },
    /// All that this `finally` body protects.
    Finally(&'a [Stmt]),
    /// The body of the `with` on this line, above its `__exit__`.
    With {
        line: u32,
    },
    /// Code that runs above the exception that it is handling.
    Handling,
    /// An `except*` clause, which nothing may jump out of.
    Star(&'a ast::ExceptHandlerExceptHandler),
    /// The body of an `except … as name`.
    Named(&'a str),
    /// A `finally` body that runs above the value that is being returned.
    Returning,
}

#[derive(Clone, Copy)]
pub struct Loop {
    pub next: Label,
    pub done: Label,
    pub has_iterator: bool,
    /// Whether its iterator may be the last holder of a generator.
    pub drops: bool,
}

impl<'a> Generator<'a, '_> {
    /// Sends the exceptions of some ops, which no statement can jump out of, to `handler`.
    pub fn guarded<T>(&mut self, handler: Label, generate: impl FnOnce(&mut Self) -> T) -> T {
        let outer = self.frame.code.guard.handler.replace(handler);
        let result = generate(self);
        self.frame.code.guard.handler = outer;
        result
    }

    pub fn block(
        &mut self,
        kind: BlockKind<'a>,
        handler: Option<Label>,
        generate: impl FnOnce(&mut Self),
    ) {
        let outer_guard = self.frame.code.guard;
        self.frame.blocks.push(Block { kind, outer_guard });
        self.frame.code.guard.handler = handler.or(outer_guard.handler);
        if let BlockKind::Handling = kind {
            self.frame.code.guard.handling = Some(self.depth() - 1);
        }
        generate(self);
        self.frame.blocks.pop();
        self.frame.code.guard = outer_guard;
    }

    /// Marks some ops as cleanup, which a cancellation does not interrupt.
    pub fn cleanup(&mut self, generate: impl FnOnce(&mut Self)) {
        let outer = std::mem::replace(&mut self.frame.code.guard.is_cleanup, true);
        generate(self);
        self.frame.code.guard.is_cleanup = outer;
    }

    /// Gives a block that has a cleanup a last op of its own, at which a held agent can get `Cancelled`.
    fn end_block(&mut self) {
        self.push(Constant::None);
        self.frame.code.mark(Mark::BlockEnd);
        self.emit(Op::Pop);
    }

    /// Whether a `GeneratorExit` that was raised here would run any of this frame's code.
    pub fn has_cleanup(&self) -> bool {
        use BlockKind::{Finally, Try, With};
        let mut kinds = self.frame.blocks.iter().map(|block| block.kind);
        kinds.any(|kind| matches!(kind, Finally(_) | With { .. } | Try { may_catch_exit: true }))
    }

    pub fn try_statement(&mut self, attempt: &'a ast::StmtTry) {
        if attempt.finalbody.is_empty() {
            return self.try_except(attempt);
        }
        let (raised, done) = (self.frame.code.handler(self.depth()), self.label());
        let kind = BlockKind::Finally(&attempt.finalbody);
        self.block(kind, Some(raised), |this| {
            this.try_except(attempt);
            this.end_block();
        });
        self.cleanup(|this| this.body(&attempt.finalbody));
        self.jump(Op::Jump, done);
        self.bind(raised);
        self.cleanup(|this| {
            this.block(BlockKind::Handling, None, |this| this.body(&attempt.finalbody))
        });
        self.emit(Op::Reraise);
        self.bind(done);
    }

    fn try_except(&mut self, attempt: &'a ast::StmtTry) {
        if attempt.handlers.is_empty() {
            return self.body(&attempt.body);
        }
        let (raised, done) = (self.frame.code.handler(self.depth()), self.label());
        let may_catch_exit =
            attempt.handlers.iter().any(|it| super::dropping::may_catch(it, "GeneratorExit"));
        self.block(BlockKind::Try { may_catch_exit }, Some(raised), |this| {
            this.body(&attempt.body);
            // A manager may have swallowed an exception, and `Cancelled` must still be able to reach these clauses.
            if this.frame.code.ends_in_cleanup() {
                this.end_block();
            }
        });
        self.body(&attempt.orelse);
        self.jump(Op::Jump, done);
        self.bind(raised);
        if attempt.is_star {
            self.star_clauses(&attempt.handlers);
            return self.bind(done);
        }
        for (index, ast::ExceptHandler::ExceptHandler(clause)) in
            attempt.handlers.iter().enumerate()
        {
            if clause.type_.is_none() && index + 1 < attempt.handlers.len() {
                self.reporter.syntax_error(
                    clause,
                    "default 'except:' must be last",
                    "move it down",
                );
            }
            self.at(clause, |this| this.except_clause(clause, done));
        }
        self.emit(Op::Reraise);
        self.bind(done);
    }

    /// A clause that lets the exception go on is there to undo something, so the rest of its block is cleanup.
    fn begin_clause(&mut self, clause: &ast::ExceptHandlerExceptHandler) {
        self.frame.code.guard.is_cleanup |= clause.body.last().is_some_and(Stmt::is_raise_stmt);
    }

    /// Goes to `done` if it handles the exception on top, and else leaves that to what follows.
    fn except_clause(&mut self, clause: &'a ast::ExceptHandlerExceptHandler, done: Label) {
        let (unmatched, depth) = (self.label(), self.depth());
        let raised = self.frame.code.handler(depth - 1);
        self.block(BlockKind::Handling, None, |this| {
            this.begin_clause(clause);
            if let Some(classes) = &clause.type_ {
                this.expression(classes);
                this.emit(Op::MatchException);
                this.jump(Op::JumpIfFalse, unmatched);
            }
            let Some(name) = &clause.name else { return this.body(&clause.body) };
            this.emit(Op::Copy(0));
            this.store(name);
            this.block(BlockKind::Named(name), Some(raised), |this| this.body(&clause.body));
            this.unbind(name);
        });
        self.emit(Op::Pop);
        self.jump(Op::Jump, done);
        if let Some(name) = &clause.name {
            self.bind(raised);
            self.cleanup(|this| this.unbind(name));
            self.emit(Op::Reraise);
        }
        self.frame.code.depth = depth;
        self.bind(unmatched);
    }

    /// Consumes the exception on top, unless some of it is left, or a clause raises.
    fn star_clauses(&mut self, clauses: &'a [ast::ExceptHandler]) {
        self.block(BlockKind::Handling, None, |this| {
            this.emit_all([Op::Copy(0), Op::BuildList(1)]);
            for ast::ExceptHandler::ExceptHandler(clause) in clauses {
                this.at(clause, |this| {
                    this.block(BlockKind::Star(clause), None, |this| this.star_clause(clause));
                });
            }
            this.builtin("_left_of_group");
            this.emit_all([Op::Copy(2), Op::Copy(2), Op::Call(2)]);
        });
        let handled = self.jump_if_none();
        self.emit(Op::Reraise);
        self.bind(handled);
        self.emit_all([Op::Pop; 3]);
    }

    /// The list of outcomes (see `_match_group`) is on top.
    fn star_clause(&mut self, clause: &'a ast::ExceptHandlerExceptHandler) {
        let (raised, next) = (self.frame.code.handler(self.depth()), self.label());
        self.builtin("_match_group");
        self.emit(Op::Copy(1));
        self.expression_or_none(clause.type_.as_deref());
        self.emit(Op::Call(2));
        let ended = self.jump_if_none();
        self.block(BlockKind::Handling, Some(raised), |this| {
            this.begin_clause(clause);
            if let Some(name) = &clause.name {
                this.emit(Op::Copy(0));
                this.store(name);
            }
            this.body(&clause.body);
        });
        clause.name.iter().for_each(|name| self.unbind(name));
        self.bind(ended);
        self.emit(Op::Pop);
        self.jump(Op::Jump, next);
        self.bind(raised);
        clause.name.iter().for_each(|name| self.unbind(name));
        self.emit(Op::ListAppend(0));
        self.bind(next);
    }

    /// Jumps to a new label if the operand on top, which stays, is `None`.
    fn jump_if_none(&mut self) -> Label {
        let target = self.label();
        self.emit(Op::Copy(0));
        self.push(Constant::None);
        self.emit(Op::Is(false));
        self.jump(Op::JumpIfTrue, target);
        target
    }

    pub fn with(&mut self, items: &'a [ast::WithItem], body: &'a [Stmt]) {
        let Some((item, inner_items)) = items.split_first() else { return self.body(body) };
        if self.frame.blocks.len() >= BLOCKS_MAX {
            let remedy = "move the inner ones into a function";
            return self.reporter.syntax_error(item, "too many statically nested blocks", remedy);
        }
        self.builtin("_with_methods");
        self.expression(&item.context_expr);
        self.emit_all([Op::Call(1), Op::Unpack(2), Op::Call(0)]);
        let (raised, done) = (self.frame.code.handler(self.depth() - 1), self.label());
        self.block(BlockKind::With { line: self.frame.code.line }, Some(raised), |this| {
            match &item.optional_vars {
                Some(target) => this.assign(target),
                None => this.emit(Op::Pop),
            }
            this.with(inner_items, body);
            this.end_block();
        });
        self.cleanup(Self::exit_normally);
        self.jump(Op::Jump, done);
        self.bind(raised);
        self.cleanup(Self::exit_with_exception);
        self.bind(done);
    }

    /// Consumes the `__exit__` on top.
    fn exit_normally(&mut self) {
        (0..3).for_each(|_| self.push(Constant::None));
        self.emit_all([Op::Call(3), Op::Pop]);
    }

    /// Consumes `__exit__ exception`.
    fn exit_with_exception(&mut self) {
        let suppressed = self.label();
        self.block(BlockKind::Handling, None, |this| {
            this.emit(Op::Copy(1));
            this.builtin("_exit_arguments");
            this.emit_all([Op::Copy(2), Op::Call(1)]);
            this.push(Constant::None);
            this.emit(Op::CallSpread);
            this.jump(Op::JumpIfTrue, suppressed);
        });
        self.emit(Op::Reraise);
        self.bind(suppressed);
        self.emit_all([Op::Pop, Op::Pop]);
    }

    pub fn return_statement(&mut self, exit: &'a ast::StmtReturn) {
        if self.scope().kind != ScopeKind::Function {
            self.reporter.syntax_error(exit, "'return' outside function", "move it into a `def`");
        }
        self.expression_or_none(exit.value.as_deref());
        self.leave_blocks(0, true, Self::emit_return);
    }

    pub fn break_or_continue(&mut self, statement: &Stmt) {
        let mut blocks = self.frame.blocks.iter().enumerate().rev();
        let innermost = blocks.find_map(|(index, block)| match block.kind {
            BlockKind::Loop(repeat) => Some((index, repeat)),
            _ => None,
        });
        let (remaining, target) = match (innermost, statement.is_break_stmt()) {
            (Some((index, repeat)), true) => (index, repeat.done),
            (Some((index, repeat)), false) => (index + 1, repeat.next),
            (None, is_break) => {
                let message =
                    format!("'{}' outside loop", if is_break { "break" } else { "continue" });
                return self.reporter.syntax_error(
                    statement,
                    message,
                    "use `return`, or remove it",
                );
            }
        };
        self.leave_blocks(remaining, false, |this| this.jump(Op::Jump, target));
    }

    /// Leaves all but the `remaining` outermost blocks, and then takes the `exit`.
    fn leave_blocks(&mut self, remaining: usize, has_value: bool, exit: impl FnOnce(&mut Self)) {
        let (blocks, guard) = (self.frame.blocks.clone(), self.frame.code.guard);
        for block in blocks[remaining..].iter().rev() {
            if let BlockKind::Finally(_) | BlockKind::With { .. } = block.kind {
                self.end_block();
            }
            self.frame.blocks.pop();
            self.frame.code.guard = block.outer_guard;
            self.leave(block.kind, has_value);
        }
        exit(self);
        (self.frame.blocks, self.frame.code.guard) = (blocks, guard);
    }

    fn leave(&mut self, kind: BlockKind<'a>, has_value: bool) {
        let raise_own_operand = |this: &mut Self| {
            if has_value {
                this.emit(Op::Swap(1));
            }
        };
        match kind {
            BlockKind::Try { .. } | BlockKind::Loop(Loop { has_iterator: false, .. }) => {}
            BlockKind::Loop(Loop { drops: true, .. }) => {
                raise_own_operand(self);
                self.drop_iterator();
            }
            BlockKind::Loop(_) | BlockKind::Handling | BlockKind::Returning => {
                raise_own_operand(self);
                self.emit(Op::Pop);
            }
            BlockKind::With { line } => {
                let outer = std::mem::replace(&mut self.frame.code.line, line);
                self.cleanup(|this| {
                    raise_own_operand(this);
                    this.exit_normally();
                });
                self.frame.code.line = outer;
            }
            BlockKind::Named(name) => self.unbind(name),
            BlockKind::Star(clause) => {
                let message = "'break', 'continue' and 'return' cannot appear in an except* block";
                self.reporter.syntax_error(
                    clause,
                    message,
                    "set a variable, and test it afterwards",
                );
            }
            BlockKind::Finally(body) if has_value => {
                self.cleanup(|this| this.block(BlockKind::Returning, None, |this| this.body(body)));
            }
            BlockKind::Finally(body) => self.cleanup(|this| this.body(body)),
        }
    }
}
