//! Statements. Each leaves the operands as it found them.

use ruff_python_ast::{self as ast, Expr, Stmt};
use ruff_text_size::Ranged;
use waypoint_machine::bytecode::{Op, Origin};

use super::block::{BlockKind, Loop};
use super::{Generator, OPS_MAX};
use crate::scope::Holds;

impl<'a> Generator<'a, '_> {
    pub fn body(&mut self, body: &'a [Stmt]) {
        for statement in body {
            if self.work > OPS_MAX {
                return;
            }
            self.work += 1;
            let depth = self.depth();
            self.at(statement, |this| this.statement(statement));
            // One that jumps away has popped operands that the next, if reached, still has.
            self.frame.code.depth = depth;
            if self.work > OPS_MAX && !std::mem::replace(&mut self.is_too_large, true) {
                let construct = format!("a file that compiles to more than {OPS_MAX} instructions");
                let remedy = "each way out of a `try` repeats its `finally`: make that a function";
                self.reporter.unsupported(statement, construct, remedy);
            }
        }
    }

    fn statement(&mut self, statement: &'a Stmt) {
        if let Some(construct) = self.gaps.get(&statement.range()) {
            // An installed module may define a string that cannot be, for others that never read it.
            if let Stmt::Assign(ast::StmtAssign { targets, value, .. }) = statement
                && let [ast::Expr::Name(name)] = &targets[..]
                && let ast::Expr::StringLiteral(text) = &**value
                && text
                    .value
                    .iter()
                    .any(|it| crate::surrogates::as_pattern(it, self.reporter.source).is_some())
                && (self.frame.scope, self.file.mode, self.file.is_own)
                    == (crate::scope::MODULE, crate::unit::Mode::Module, false)
            {
                self.unbind(&name.id);
                self.builtin("_withhold");
                self.push_str(&name.id);
                return self.emit_all([Op::Call(1), Op::Pop]);
            }
            self.unsupported(construct);
            return self.emit(Op::Pop);
        }
        match statement {
            Stmt::Expr(expression) => self.discard(&expression.value),
            Stmt::Assign(assign) => self.assignment(assign),
            Stmt::AugAssign(assign) => self.augmented_assignment(assign),
            Stmt::AnnAssign(assign) => self.annotated_assignment(assign),
            Stmt::Delete(delete) => delete.targets.iter().for_each(|each| self.delete_target(each)),
            Stmt::FunctionDef(def) => self.function(def),
            Stmt::ClassDef(class) => self.class(class),
            Stmt::Import(import) => import.names.iter().for_each(|alias| self.import(alias)),
            Stmt::ImportFrom(import) => self.import_from(import),
            Stmt::If(choice) => self.if_statement(choice),
            Stmt::Match(choice) => self.match_statement(choice),
            Stmt::While(repeat) => self.while_loop(repeat),
            Stmt::For(repeat) => self.for_loop(repeat),
            Stmt::Try(attempt) => self.try_statement(attempt),
            Stmt::With(with) => self.with(&with.items, &with.body),
            Stmt::Return(exit) => self.return_statement(exit),
            Stmt::Break(_) | Stmt::Continue(_) => self.break_or_continue(statement),
            Stmt::Raise(raise) => self.raise(raise),
            Stmt::Assert(assert) => self.assert(assert),
            Stmt::Pass(_) | Stmt::Nonlocal(_) | Stmt::Global(_) => {}
            Stmt::TypeAlias(_) | Stmt::IpyEscapeCommand(_) => {
                self.reporter.unsupported(statement, "this kind of statement", "");
            }
        }
    }

    fn discard(&mut self, expression: &'a Expr) {
        if let Expr::Call(call) = expression
            && self.file.origin == Origin::Program
            && self.scopes.expression_holds(self.frame.scope, &call.func) == Holds::Go
        {
            let remedy = "a refused `go` leaves the agent where it was: \
                          use `travel(place)`, or test the result, as in `if not go(place):`";
            self.reporter.unsupported(call, "a call of `go` whose result is ignored", remedy);
        }
        if !expression.is_string_literal_expr() {
            self.expression(expression);
            self.emit(Op::Pop);
        }
    }

    fn if_statement(&mut self, choice: &'a ast::StmtIf) {
        let (mut next, done) = (self.label(), self.label());
        self.branch(&choice.test, false, next);
        self.body(&choice.body);
        for clause in &choice.elif_else_clauses {
            self.jump(Op::Jump, done);
            self.bind(next);
            next = self.label();
            clause.test.iter().for_each(|test| self.branch(test, false, next));
            self.body(&clause.body);
        }
        self.bind(next);
        self.bind(done);
    }

    /// The test is repeated at the bottom, which saves a jump in each round.
    fn while_loop(&mut self, repeat: &'a ast::StmtWhile) {
        let (next, exhausted, done) = (self.label(), self.label(), self.label());
        self.branch(&repeat.test, false, exhausted);
        let top = self.frame.code.here();
        let kind = BlockKind::Loop(Loop { next, done, has_iterator: false, drops: false });
        self.block(kind, None, |this| this.body(&repeat.body));
        self.bind(next);
        self.branch(&repeat.test, true, top);
        self.bind(exhausted);
        self.body(&repeat.orelse);
        self.bind(done);
    }

    fn for_loop(&mut self, repeat: &'a ast::StmtFor) {
        let (exhausted, done) = (self.label(), self.label());
        self.iterable(&repeat.iter);
        self.emit(Op::GetIter);
        let next = self.frame.code.here();
        let drops = self.may_hold_generator(&repeat.iter);
        let raised = drops.then(|| self.frame.code.handler(self.depth()));
        self.jump(Op::ForIter, exhausted);
        self.block(
            BlockKind::Loop(Loop { next, done, has_iterator: true, drops }),
            raised,
            |this| {
                this.assign(&repeat.target);
                this.body(&repeat.body);
                // `Cancelled` may be raised here, and must drop the iterator too.
                this.jump(Op::Jump, next);
            },
        );
        if let Some(raised) = raised {
            self.bind(raised);
            self.emit(Op::Swap(1));
            self.drop_iterator();
            self.emit(Op::Reraise);
        }
        self.bind(exhausted);
        self.body(&repeat.orelse);
        self.bind(done);
    }

    fn raise(&mut self, raise: &'a ast::StmtRaise) {
        raise.exc.iter().chain(&raise.cause).for_each(|operand| self.expression(operand));
        self.emit(match (&raise.exc, &raise.cause) {
            (None, _) => Op::RaiseHandled,
            (Some(_), None) => Op::Raise,
            (Some(_), Some(_)) => Op::RaiseFrom,
        });
    }

    fn assert(&mut self, assert: &'a ast::StmtAssert) {
        let holds = self.label();
        self.branch(&assert.test, true, holds);
        self.builtin("AssertionError");
        if let Some(message) = &assert.msg {
            self.expression(message);
            self.emit(Op::Call(1));
        }
        self.emit(Op::Raise);
        self.bind(holds);
    }
}
