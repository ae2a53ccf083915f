//! Finds the constructs that are Python but not the agent language, where syntax alone shows it.
//!
//! Code that never runs is not an error. So most of them are warnings, and the statement that holds one
//! stops the program when it is reached.

use std::collections::{HashMap, HashSet};

use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{self as ast, Expr, Pattern, Stmt};
use ruff_text_size::{Ranged, TextRange};

use crate::diagnostic::Reporter;

const INSTEAD_OF_ASYNC: &str =
    "write plain code: any call may wait, and `spawn` runs work beside it";

/// The statements that cannot run, each with the construct that is to blame.
pub type Gaps = HashMap<TextRange, &'static str>;

pub fn check(body: &[Stmt], is_own: bool, reporter: &mut Reporter) -> Gaps {
    let may_have_surrogates =
        !is_own && ["\\ud", "\\uD"].iter().any(|it| reporter.source.contains(it));
    let patterns =
        if may_have_surrogates { crate::surrogates::patterns(body) } else { HashSet::new() };
    let mut subset =
        Subset { reporter, patterns, gaps: Gaps::new(), statement: TextRange::default() };
    subset.visit_body(body);
    subset.gaps
}

/// What to do instead of defining a special attribute that the machine would never use.
pub fn forbidden_in_class(name: &str) -> Option<&'static str> {
    (name == "__del__").then_some("release it explicitly, or in a `with` block")
}

struct Subset<'r, 'a> {
    reporter: &'r mut Reporter<'a>,
    /// The literals in which a range of surrogates can stay.
    patterns: HashSet<TextRange>,
    gaps: Gaps,
    /// The innermost statement that is being visited.
    statement: TextRange,
}

impl Subset<'_, '_> {
    fn gap(&mut self, at: impl Ranged, construct: &'static str, remedy: &str) {
        self.reporter.warn(at, construct, remedy);
        self.gaps.entry(self.statement).or_insert(construct);
    }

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
            self.gap(at, "a lone surrogate in a string", remedy);
        }
    }
}

impl<'t> Visitor<'t> for Subset<'_, '_> {
    fn visit_stmt(&mut self, statement: &'t Stmt) {
        let outer = std::mem::replace(&mut self.statement, statement.range());
        match statement {
            // Its body is never compiled.
            Stmt::FunctionDef(function) if function.is_async => {
                self.reporter.warn(&function.name, "`async def`", INSTEAD_OF_ASYNC);
                self.visit_parameters(&function.parameters);
                self.statement = outer;
                return;
            }
            Stmt::For(ast::StmtFor { is_async: true, .. }) => {
                self.reporter.unsupported(statement, "`async for`", INSTEAD_OF_ASYNC);
            }
            Stmt::With(ast::StmtWith { is_async: true, .. }) => {
                self.reporter.unsupported(statement, "`async with`", INSTEAD_OF_ASYNC);
            }
            _ => {}
        }
        if !statement
            .as_expr_stmt()
            .is_some_and(|docstring| docstring.value.is_string_literal_expr())
        {
            visitor::walk_stmt(self, statement);
        }
        self.statement = outer;
    }

    fn visit_expr(&mut self, expression: &'t Expr) {
        if let Expr::Await(_) = expression {
            self.reporter.unsupported(expression, "`await`", INSTEAD_OF_ASYNC);
        }
        visitor::walk_expr(self, expression);
    }

    /// The parser lets these two mistakes pass.
    fn visit_pattern(&mut self, pattern: &'t Pattern) {
        match pattern {
            Pattern::MatchOr(it)
                if it.patterns.iter().rev().skip(1).any(Pattern::is_irrefutable) =>
            {
                let problem = "a name or a wildcard makes remaining patterns unreachable";
                self.reporter.syntax_error(pattern, problem, "put it last");
            }
            Pattern::MatchValue(it) if it.value.is_f_string_expr() => {
                let problem = "patterns may only match literals and attribute lookups";
                self.reporter.syntax_error(pattern, problem, "compare it in an `if` guard");
            }
            _ => {}
        }
        visitor::walk_pattern(self, pattern);
    }

    fn visit_comprehension(&mut self, clause: &'t ast::Comprehension) {
        if clause.is_async {
            self.reporter.unsupported(clause, "`async for`", INSTEAD_OF_ASYNC);
        }
        visitor::walk_comprehension(self, clause);
    }

    fn visit_string_literal(&mut self, literal: &'t ast::StringLiteral) {
        if !self.patterns.contains(&literal.range)
            || crate::surrogates::as_pattern(literal, self.reporter.source).is_none()
        {
            self.text(&literal.value, literal.range());
        }
    }

    fn visit_interpolated_string_element(&mut self, element: &'t ast::InterpolatedStringElement) {
        if let ast::InterpolatedStringElement::Literal(literal) = element {
            self.text(&literal.value, literal.range());
        }
        visitor::walk_interpolated_string_element(self, element);
    }
}
