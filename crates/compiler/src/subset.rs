//! Rejects the constructs that are Python but not the agent language, where syntax alone shows it.

use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{self as ast, Expr, Stmt};
use ruff_text_size::{Ranged, TextRange};

use crate::diagnostic::Reporter;

const INSTEAD_OF_ASYNC: &str =
    "write plain code: any call may wait, and `spawn` runs work beside it";

pub fn check(body: &[Stmt], reporter: &mut Reporter) {
    let postpones_annotations = crate::markers::postpones_annotations(body);
    Subset { reporter, postpones_annotations, is_in_class: false }.visit_body(body);
}

/// What to do instead of defining a special attribute that the machine would never use.
pub fn forbidden_in_class(name: &str) -> Option<&'static str> {
    (name == "__del__").then_some("release it explicitly, or in a `with` block")
}

struct Subset<'r, 'a> {
    reporter: &'r mut Reporter<'a>,
    postpones_annotations: bool,
    /// Whether the statements being visited belong to a class body itself.
    is_in_class: bool,
}

impl Subset<'_, '_> {
    /// The parser turns an escaped surrogate into U+FFFD, so only the source can tell.
    fn text(&mut self, value: &str, at: TextRange) {
        if !value.contains(char::REPLACEMENT_CHARACTER) {
            return;
        }
        let is_surrogate = |escape: &str| {
            let digits = escape.strip_prefix('u').or(escape.strip_prefix("U0000"));
            let code = digits.and_then(|digits| u32::from_str_radix(digits.get(..4)?, 16).ok());
            matches!(code, Some(0xD800..=0xDFFF))
        };
        if self.reporter.source[at].split('\\').skip(1).any(is_surrogate) {
            let remedy = "write the whole character, as `\\U0001F600`";
            self.reporter.unsupported(at, "a lone surrogate in a string", remedy);
        }
    }
}

impl<'t> Visitor<'t> for Subset<'_, '_> {
    fn visit_stmt(&mut self, statement: &'t Stmt) {
        match statement {
            Stmt::FunctionDef(function) if function.is_async => {
                self.reporter.unsupported(&function.name, "`async def`", INSTEAD_OF_ASYNC);
            }
            Stmt::For(ast::StmtFor { is_async: true, .. }) => {
                self.reporter.unsupported(statement, "`async for`", INSTEAD_OF_ASYNC);
            }
            Stmt::With(ast::StmtWith { is_async: true, .. }) => {
                self.reporter.unsupported(statement, "`async with`", INSTEAD_OF_ASYNC);
            }
            Stmt::Try(ast::StmtTry { is_star: true, handlers, .. }) => {
                let at = handlers.first().map_or(statement.range(), Ranged::range);
                self.reporter.unsupported(at, "`except*`", "use a plain `except`");
            }
            Stmt::AnnAssign(assign) if self.is_in_class && !self.postpones_annotations => {
                self.visit_expr(&assign.annotation);
            }
            _ => {}
        }
        let outer = self.is_in_class;
        self.is_in_class =
            statement.is_class_def_stmt() || (outer && !statement.is_function_def_stmt());
        visitor::walk_stmt(self, statement);
        self.is_in_class = outer;
    }

    fn visit_expr(&mut self, expression: &'t Expr) {
        if let Expr::Await(_) = expression {
            self.reporter.unsupported(expression, "`await`", INSTEAD_OF_ASYNC);
        }
        visitor::walk_expr(self, expression);
    }

    fn visit_annotation(&mut self, _checked_above_if_evaluated: &'t Expr) {}

    fn visit_comprehension(&mut self, clause: &'t ast::Comprehension) {
        if clause.is_async {
            self.reporter.unsupported(clause, "`async for`", INSTEAD_OF_ASYNC);
        }
        visitor::walk_comprehension(self, clause);
    }

    fn visit_string_literal(&mut self, literal: &'t ast::StringLiteral) {
        self.text(&literal.value, literal.range());
    }

    fn visit_interpolated_string_element(&mut self, element: &'t ast::InterpolatedStringElement) {
        if let ast::InterpolatedStringElement::Literal(literal) = element {
            self.text(&literal.value, literal.range());
        }
        visitor::walk_interpolated_string_element(self, element);
    }
}
