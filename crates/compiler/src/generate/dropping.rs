//! Where a program lets go of an iterator half way. CPython then closes any generator that has lost its last holder.
//!
//! The machine counts no references, and watching a generator makes it slow. So the compiler lists the *temporaries*,
//! which only their reader holds and which need no watching, and marks where a loop lets go of its iterator.

use ruff_python_ast::{self as ast, ExceptHandler, Expr};
use ruff_text_size::Ranged;
use waypoint_machine::bytecode::{Op, Origin};

use super::Generator;
use crate::imports::last_name;

/// These read their argument to its end.
const WHOLE_READERS: [&str; 8] = ["list", "tuple", "set", "dict", "sorted", "sum", "min", "max"];
/// Each of these gives the argument at this position to nothing but its result, which ends only when that does.
const WRAPPERS: [(&str, usize); 3] = [("enumerate", 0), ("map", 1), ("filter", 1)];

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

    /// Says that only its reader will hold the value of this expression, which is about to be written.
    pub fn expect_temporary(&mut self, value: &Expr) {
        if self.file.origin != Origin::Program
            || !(value.is_call_expr() || value.is_generator_expr())
        {
            return;
        }
        self.frame.temporaries.push(value.range());
        let Expr::Call(call) = value else { return };
        for (name, position) in WRAPPERS {
            if let Some([source]) = call.arguments.args.get(position..)
                && self.is_builtin_among(&call.func, &[name])
            {
                self.expect_temporary(source);
            }
        }
    }

    /// For a call such as `list(rows())`, which is about to be written.
    pub fn expect_whole_reading(&mut self, call: &ast::ExprCall) {
        if let [source] = &*call.arguments.args
            && self.is_builtin_among(&call.func, &WHOLE_READERS)
        {
            self.expect_temporary(source);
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

    pub fn emit_yield(&mut self) {
        if self.file.origin == Origin::Program && self.has_cleanup() {
            self.frame.code.note_cleanup();
        }
        self.emit(Op::Yield);
    }

    pub fn emit_return(&mut self) {
        if self.file.is_own && self.scope().qualified_name == "main" {
            self.builtin("_leave_main");
            self.emit_all([Op::Call(0), Op::Pop]);
        }
        self.emit(Op::Return);
    }
}

/// `name` is that of a class that derives directly from `BaseException`.
pub fn may_catch(ExceptHandler::ExceptHandler(clause): &ExceptHandler, name: &str) -> bool {
    let is_wide =
        |class: &Expr| last_name(class).is_some_and(|it| it == name || it == "BaseException");
    match clause.type_.as_deref() {
        Some(Expr::Tuple(classes)) => classes.iter().any(is_wide),
        class => class.is_none_or(is_wide),
    }
}
