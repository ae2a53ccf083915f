//! Annotations, which are evaluated, or after `from __future__ import annotations` kept as text.

use ruff_python_ast::{self as ast, Expr};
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
            _ if self.postpones_annotations => self.push_unparsed(annotation),
            Expr::Starred(starred) => {
                self.expression(&starred.value);
                self.emit(Op::Unpack(1));
            }
            _ => self.expression(annotation),
        }
    }
}
