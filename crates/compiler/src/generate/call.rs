//! Calls, in the cheapest of the machine's four forms that fits.

use ruff_python_ast::{self as ast, Arguments, Expr, Keyword};
use waypoint_machine::bytecode::{Constant, Op, Origin};

use super::Generator;
use super::display::fits_on_stack;
use crate::scope::{CLASS_CELL, Home, ScopeKind};

impl<'a> Generator<'a, '_> {
    pub fn call(&mut self, call: &'a ast::ExprCall) {
        let Arguments { args, keywords, .. } = &call.arguments;
        if self.reading_call(call) {
            return;
        }
        self.expect_whole_reading(call);
        match (&*call.func, &**args) {
            (Expr::Attribute(method), _) if keywords.is_empty() && fits_on_stack(args) => {
                self.expression(&method.value);
                self.attribute(method, Op::LoadMethod);
                args.iter().for_each(|argument| self.expression(argument));
                let emit = |this: &mut Self| {
                    this.at(&method.attr, |this| this.emit(Op::CallMethod(args.len() as u32)))
                };
                // That is how `ExitStack.close` and its like end a `with` early.
                if method.attr.as_str() == "__exit__" { self.cleanup(emit) } else { emit(self) }
            }
            (Expr::Name(name), [Expr::StringLiteral(native)])
                if self.file.origin == Origin::Library && name.id == "_native" =>
            {
                self.push(Constant::Builtin(native.value.to_string()));
            }
            (Expr::Name(name), []) if name.id == "super" && self.is_unshadowed("super") => {
                self.load(name);
                let pushed = self.super_arguments();
                self.arguments(pushed, &[], keywords);
            }
            (callee, _) => {
                self.expression(callee);
                self.arguments(0, args, keywords);
            }
        }
        self.note_if_temporary(call);
    }

    /// Calls what lies below the `pushed` first arguments.
    pub fn arguments(&mut self, pushed: u32, positional: &'a [Expr], keywords: &'a [Keyword]) {
        if let (0, [Expr::Starred(only)], [_, ..]) = (pushed, positional, keywords) {
            return self.spread_after_keywords(&only.value, keywords);
        }
        if !fits_on_stack(positional) || keywords.iter().any(|keyword| keyword.arg.is_none()) {
            self.list(pushed, positional);
            self.keyword_dict(keywords);
            return self.emit(Op::CallSpread);
        }
        positional.iter().for_each(|argument| self.expression(argument));
        keywords.iter().for_each(|keyword| self.expression(&keyword.value));
        let count = pushed + (positional.len() + keywords.len()) as u32;
        if keywords.is_empty() {
            return self.emit(Op::Call(count));
        }
        self.push_names(keywords.iter().filter_map(|keyword| keyword.arg.as_deref()));
        self.emit(Op::CallKeywords(count));
    }

    /// In `f(*items, key=value)` CPython iterates over `items` only once it has the keywords.
    fn spread_after_keywords(&mut self, items: &'a Expr, keywords: &'a [Keyword]) {
        self.expression(items);
        self.keyword_dict(keywords);
        self.emit(Op::Swap(1));
        self.builtin("list");
        self.emit(Op::Swap(1));
        self.emit(Op::Call(1));
        self.emit(Op::Swap(1));
        self.emit(Op::CallSpread);
    }

    fn keyword_dict(&mut self, keywords: &'a [Keyword]) {
        if keywords.is_empty() {
            return self.push(Constant::None);
        }
        let named = keywords.iter().take_while(|keyword| keyword.arg.is_some()).count();
        self.named_keywords(&keywords[..named]);
        for group in keywords[named..].chunk_by(|a, b| a.arg.is_some() && b.arg.is_some()) {
            self.combine("_merge_keywords", |this| match group[0].arg {
                Some(_) => this.named_keywords(group),
                None => this.expression(&group[0].value),
            });
        }
    }

    fn named_keywords(&mut self, keywords: &'a [Keyword]) {
        for keyword in keywords {
            self.push_str(keyword.arg.as_deref().unwrap_or_default());
            self.expression(&keyword.value);
        }
        self.emit(Op::BuildDict(keywords.len() as u32));
    }

    /// Pushes the class and the instance that a bare `super()` stands for, and says how many that
    /// is. Outside a method it is none, and `super` raises when it is called.
    fn super_arguments(&mut self) -> u32 {
        let Home::Variable(class) = self.scopes.home(self.frame.scope, CLASS_CELL) else {
            return 0;
        };
        match self.scope().kind {
            ScopeKind::Function if self.frame.has_positional_parameter => {
                self.variable(&class, Op::LoadLocal, Op::LoadCell);
                if let Some(first) = self.scopes.variables(self.frame.scope).next() {
                    self.variable(&first, Op::LoadLocal, Op::LoadCell);
                }
            }
            // CPython takes the comprehension's iterator for the instance, and raises `TypeError`.
            ScopeKind::Comprehension | ScopeKind::GeneratorExpression => {
                self.variable(&class, Op::LoadLocal, Op::LoadCell);
                self.push(Constant::Ellipsis);
            }
            _ => return 0,
        }
        2
    }
}
