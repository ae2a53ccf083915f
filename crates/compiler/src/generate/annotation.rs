//! Annotations, which are evaluated, or after `from __future__ import annotations` kept as text.

use ruff_python_ast::{self as ast, Expr, Number, Operator, OperatorPrecedence, UnaryOp};
use ruff_text_size::Ranged;
use waypoint_machine::bytecode::Op;

use super::Generator;
use crate::scope::ScopeKind;

impl<'a> Generator<'a, '_> {
    /// For the start of a module or a class.
    pub fn begin_annotations(&mut self) {
        if self.scope().has_annotations {
            self.emit(Op::BuildDict(0));
            self.store("__annotations__");
        }
    }

    pub fn annotate_variable(&mut self, assign: &'a ast::StmtAnnAssign) {
        if !self.scope().has_annotations {
            return;
        }
        self.annotation(&assign.annotation);
        let Some(name) = assign.target.as_name_expr().filter(|_| assign.simple) else {
            return self.emit(Op::Pop);
        };
        match self.scope().kind {
            ScopeKind::Class => self.namespace_item("__annotations__", Op::GetItem),
            _ => self.load_global("__annotations__"),
        }
        self.push_str(&self.scope().mangle(&name.id));
        self.emit(Op::SetItem);
    }

    /// The function is on the stack, and stays there.
    pub fn annotate_function(&mut self, def: &'a ast::StmtFunctionDef) {
        let all = &def.parameters;
        // This is CPython's order.
        let positional = all.args.iter().chain(&all.posonlyargs).map(|it| &it.parameter);
        let parameters = (positional.chain(all.vararg.as_deref()))
            .chain(all.kwonlyargs.iter().map(|it| &it.parameter))
            .chain(all.kwarg.as_deref());
        let annotated = parameters.filter_map(|it| Some((it.name.as_str(), it.annotation()?)));
        let annotated =
            Vec::from_iter(annotated.chain(def.returns.as_deref().map(|it| ("return", it))));
        if annotated.is_empty() {
            return;
        }
        self.builtin("_annotate");
        self.emit(Op::Swap(1));
        for (name, annotation) in &annotated {
            self.push_str(&self.scope().mangle(name));
            self.annotation(annotation);
        }
        self.emit_all([Op::BuildDict(annotated.len() as u32), Op::Call(2)]);
    }

    fn annotation(&mut self, annotation: &'a Expr) {
        match annotation {
            _ if self.postpones_annotations => {
                self.push_str(&text(annotation, self.reporter.source))
            }
            Expr::Starred(starred) => {
                self.expression(&starred.value);
                self.emit(Op::Unpack(1));
            }
            _ => self.expression(annotation),
        }
    }
}

/// The expression as CPython writes it out again. What is rare in a type keeps the spelling of the source.
fn text(node: &Expr, source: &str) -> String {
    let text = |node| text(node, source);
    let list = |nodes: &'_ [Expr]| {
        Vec::from_iter(nodes.iter().map(|it| self::text(it, source))).join(", ")
    };
    let items =
        |tuple: &ast::ExprTuple| list(&tuple.elts) + if tuple.len() == 1 { "," } else { "" };
    let binding = |node: &Expr, least| match OperatorPrecedence::from(node) < least {
        true => format!("({})", self::text(node, source)),
        false => self::text(node, source),
    };
    let operand = |part: &Expr| binding(part, OperatorPrecedence::from(node));
    let spelling = &source[node.range()];
    match node {
        // In `1.real`, the dot would belong to the number.
        Expr::Attribute(it)
            if it.value.as_number_literal_expr().is_some_and(|it| it.value.is_int()) =>
        {
            format!("{} .{}", text(&it.value), it.attr)
        }
        Expr::Attribute(it) => format!("{}.{}", operand(&it.value), it.attr),
        Expr::Subscript(it) => match &*it.slice {
            Expr::Tuple(tuple) if !tuple.is_empty() => {
                format!("{}[{}]", operand(&it.value), items(tuple))
            }
            key => format!("{}[{}]", operand(&it.value), text(key)),
        },
        Expr::Tuple(tuple) => format!("({})", items(tuple)),
        Expr::List(it) => format!("[{}]", list(&it.elts)),
        Expr::BinOp(it) if it.op == Operator::BitOr => {
            format!("{} | {}", operand(&it.left), binding(&it.right, OperatorPrecedence::BitXor))
        }
        Expr::UnaryOp(it) if it.op == UnaryOp::USub => format!("-{}", operand(&it.operand)),
        Expr::Call(call) => {
            let keywords = call.arguments.keywords.iter().map(|it| match &it.arg {
                Some(name) => format!("{name}={}", text(&it.value)),
                None => format!("**{}", text(&it.value)),
            });
            let arguments = Vec::from_iter(call.arguments.args.iter().map(text).chain(keywords));
            format!("{}({})", operand(&call.func), arguments.join(", "))
        }
        Expr::NumberLiteral(ast::ExprNumberLiteral { value: Number::Int(number), .. }) => {
            number.to_string()
        }
        Expr::StringLiteral(it)
            if !it.value.chars().any(|it| it.is_control() || "'\\".contains(it)) =>
        {
            format!("'{}'", it.value)
        }
        Expr::Starred(it) => format!("*{}", binding(&it.value, OperatorPrecedence::BitOr)),
        // Only this part is bracketed, because `dataclasses` and others look at how the whole begins.
        _ if spelling.contains('\n') && !node.is_slice_expr() => format!("({spelling})"),
        _ => spelling.to_owned(),
    }
}
