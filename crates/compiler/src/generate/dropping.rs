//! Where a program lets go of an iterator half way. CPython then closes any generator that has lost its last holder.
//!
//! The machine counts no references, so the compiler marks the usual places with a call that looks for such generators.
//! One that is dropped anywhere else is found when the agent ends, and is `Unsupported`.

use ruff_python_ast::statement_visitor::{self, StatementVisitor};
use ruff_python_ast::{self as ast, ExceptHandler, Expr, Stmt};
use ruff_text_size::Ranged;
use waypoint_machine::bytecode::{Op, Origin};

use super::display::fits_on_stack;
use super::{Generator, Label};
use crate::imports::last_name;
use crate::scope::ScopeKind;

/// These builtins may stop before their argument ends.
const PARTIAL_READERS: [&str; 3] = ["next", "any", "all"];
/// These read their argument to its end.
const WHOLE_READERS: [&str; 8] = ["list", "tuple", "set", "dict", "sorted", "sum", "min", "max"];
/// These iterators may end before their sources do.
const SHORTENERS: [&str; 3] = ["islice", "takewhile", "zip"];
/// These builtins, like the shorteners, give their arguments to nothing but the iterator that they return.
const WRAPPERS: [&str; 5] = ["iter", "enumerate", "zip", "map", "filter"];

impl<'a> Generator<'a, '_> {
    pub fn may_hold_generator(&self, iterable: &Expr) -> bool {
        let is_plain = match iterable {
            Expr::Call(call) => self.is_builtin_among(&call.func, &["range", "sorted", "list"]),
            Expr::ListComp(_) | Expr::StringLiteral(_) => true,
            _ => false,
        };
        self.file.origin == Origin::Program && !is_plain
    }

    fn is_builtin_among(&self, callee: &Expr, names: &[&str]) -> bool {
        callee
            .as_name_expr()
            .is_some_and(|it| names.contains(&&*it.id) && self.is_unshadowed(&it.id))
    }

    fn may_end_early(&self, iterable: &Expr) -> bool {
        let is_shortener = |call: &ast::ExprCall| {
            last_name(&call.func).is_some_and(|name| SHORTENERS.contains(&name))
                && call.arguments.args.iter().any(|it| it.is_call_expr() || it.is_generator_expr())
        };
        self.file.origin == Origin::Program && iterable.as_call_expr().is_some_and(is_shortener)
    }

    /// Says that only its reader will hold the value of this expression, which is about to be written.
    pub fn expect_temporary(&mut self, value: &Expr) {
        if self.file.origin != Origin::Program
            || !(value.is_call_expr() || value.is_generator_expr())
        {
            return;
        }
        self.frame.temporaries.push(value.range());
        if let Expr::Call(call) = value
            && (self.is_builtin_among(&call.func, &WRAPPERS)
                || matches!(last_name(&call.func), Some("islice" | "takewhile")))
        {
            call.arguments.args.iter().for_each(|it| self.expect_temporary(it));
        }
    }

    /// For when this call or generator expression has just been written.
    pub fn note_if_temporary(&mut self, value: &impl Ranged) {
        if let Some(at) = self.frame.temporaries.iter().position(|it| *it == value.range()) {
            self.frame.temporaries.swap_remove(at);
            self.frame.code.note_temporary();
        }
    }

    /// Consumes the iterator on top.
    pub fn drop_iterator(&mut self) {
        self.builtin("_drop");
        self.emit_all([Op::Swap(1), Op::Call(1), Op::Pop]);
    }

    /// Pushes the next item of the iterator on top, or else consumes the iterator and goes to `exhausted`.
    pub fn next_item(&mut self, iterable: &Expr, exhausted: Label) {
        if !self.may_end_early(iterable) {
            return self.jump(Op::ForIter, exhausted);
        }
        let (ended, found) = (self.label(), self.label());
        self.emit(Op::Copy(0));
        self.jump(Op::ForIter, ended);
        self.emit_all([Op::Swap(1), Op::Pop]);
        self.jump(Op::Jump, found);
        self.bind(ended);
        self.drop_iterator();
        self.jump(Op::Jump, exhausted);
        self.bind(found);
    }

    /// Notes a call that may leave a generator in one of the variables half read.
    pub fn note_call(&mut self, call: &ast::ExprCall) {
        let is_partial =
            |name| name == "send" || PARTIAL_READERS.contains(&name) || SHORTENERS.contains(&name);
        // What `main` still holds when it returns is not dropped early, however it was used.
        let may_abandon =
            last_name(&call.func).is_some_and(is_partial) || self.scope().qualified_name == "main";
        self.frame.may_abandon |= may_abandon && self.file.origin == Origin::Program;
    }

    /// Writes a call such as `next(rows())`, if this is one.
    pub fn call_that_drops(&mut self, call: &'a ast::ExprCall) -> bool {
        let ast::Arguments { args, keywords, .. } = &call.arguments;
        let Some((first, others)) = args.split_first() else { return false };
        let is_partial = self.is_builtin_among(&call.func, &PARTIAL_READERS);
        let is_whole = self.is_builtin_among(&call.func, &WHOLE_READERS);
        let drops =
            is_partial && self.may_hold_generator(first) || is_whole && self.may_end_early(first);
        let is_temporary = first.is_call_expr() || first.is_generator_expr();
        if !(drops && is_temporary && fits_on_stack(args) && keywords.is_empty()) {
            return false;
        }
        self.expect_temporary(first);
        self.expression(first);
        self.expression(&call.func);
        self.emit(Op::Copy(1));
        self.arguments(1, others, &[]);
        self.emit(Op::Swap(1));
        self.drop_iterator();
        true
    }

    pub fn emit_yield(&mut self) {
        if self.file.origin == Origin::Program && self.has_cleanup() {
            self.frame.code.note_cleanup();
        }
        self.emit(Op::Yield);
    }

    pub fn emit_return(&mut self) {
        if self.frame.may_abandon && self.scope().kind == ScopeKind::Function {
            self.builtin("_drop_variables");
            self.emit_all([Op::Call(0), Op::Pop]);
        }
        self.emit(Op::Return);
    }
}

/// Whether the body of a loop has a `break` or a `return` anywhere.
pub fn may_leave(body: &[Stmt]) -> bool {
    struct Finder(bool);
    impl StatementVisitor<'_> for Finder {
        fn visit_stmt(&mut self, statement: &Stmt) {
            self.0 |= statement.is_break_stmt() || statement.is_return_stmt();
            statement_visitor::walk_stmt(self, statement);
        }
    }
    let mut finder = Finder(false);
    finder.visit_body(body);
    finder.0
}

pub fn may_catch_exit(ExceptHandler::ExceptHandler(clause): &ExceptHandler) -> bool {
    let is_wide =
        |class: &Expr| matches!(last_name(class), Some("GeneratorExit" | "BaseException"));
    match clause.type_.as_deref() {
        Some(Expr::Tuple(classes)) => classes.iter().any(is_wide),
        class => class.is_none_or(is_wide),
    }
}
