//! A quoted or postponed annotation is not evaluated, so a dataclass knows `ClassVar` and its like by their spelling.
//! Under another name one would pass for an ordinary field, so giving it one is refused.

use ruff_python_ast::statement_visitor::{self, StatementVisitor};
use ruff_python_ast::{Expr, Stmt};
use ruff_text_size::Ranged;

use crate::diagnostic::Reporter;

const MARKERS: [&str; 3] = ["ClassVar", "InitVar", "KW_ONLY"];

pub fn check(body: &[Stmt], reporter: &mut Reporter) {
    Aliases { reporter }.visit_body(body);
}

/// The `b` of `b` and of `a.b`.
pub fn last_name(expression: &Expr) -> Option<&str> {
    match expression {
        Expr::Name(name) => Some(name.id.as_str()),
        Expr::Attribute(attribute) => Some(attribute.attr.as_str()),
        _ => None,
    }
}

struct Aliases<'r, 'a> {
    reporter: &'r mut Reporter<'a>,
}

impl Aliases<'_, '_> {
    fn renamed(&mut self, at: impl Ranged, name: &str, new_name: Option<&str>) {
        if MARKERS.contains(&name) && new_name.is_some_and(|new_name| new_name != name) {
            let construct = format!("another name for `{name}`");
            self.reporter.unsupported(at, construct, "spell it out in each annotation");
        }
    }

    fn assigned(&mut self, target: &Expr, value: &Expr) {
        let head = value.as_subscript_expr().map_or(value, |subscript| &subscript.value);
        self.renamed(value, last_name(head).unwrap_or_default(), last_name(target));
    }
}

impl StatementVisitor<'_> for Aliases<'_, '_> {
    fn visit_stmt(&mut self, statement: &Stmt) {
        match statement {
            Stmt::ImportFrom(import) => {
                for alias in &import.names {
                    self.renamed(alias, &alias.name, alias.asname.as_deref());
                }
            }
            Stmt::Assign(assign) => {
                assign.targets.iter().for_each(|target| self.assigned(target, &assign.value));
            }
            Stmt::AnnAssign(assign) => {
                assign.value.iter().for_each(|value| self.assigned(&assign.target, value));
            }
            _ => statement_visitor::walk_stmt(self, statement),
        }
    }
}

/// Whether the file has `from __future__ import annotations`, so that none of its annotations is evaluated.
pub fn postpones_annotations(body: &[Stmt]) -> bool {
    let is_future = |import: &&ruff_python_ast::StmtImportFrom| {
        import.level == 0 && import.module.as_deref() == Some("__future__")
    };
    let imports = body.iter().filter_map(Stmt::as_import_from_stmt).filter(is_future);
    imports.flat_map(|import| &import.names).any(|alias| alias.name.as_str() == "annotations")
}
