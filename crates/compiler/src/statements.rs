//! A file's statements, in the form in which `retry --code` compares two versions of it.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use ruff_python_ast::comparable::{
    ComparableArguments, ComparableDecorator, ComparableExpr, ComparableParameters,
    ComparablePattern, ComparableStmt, ComparableWithItem,
};
use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{self as ast, Expr, Pattern, Stmt};
use ruff_text_size::{Ranged, TextRange, TextSize};
use waypoint_machine::edits::{Statement, StatementKind as Kind};

use crate::diagnostic::Reporter;
use crate::load::with_deep_stack;
use crate::parse::{check_size, parse};

/// Returns `None` for a source that does not compile.
pub fn statements(source: &str) -> Option<Vec<Statement>> {
    check_size("", source, false).ok()?;
    let list = || {
        let reporter = &mut Reporter::new("", source);
        let module = parse(reporter, false).ok();
        Ok(module.map(|it| Scope { reporter, declared: BTreeSet::new() }.block(&it.body)))
    };
    with_deep_stack(list).ok()?
}

struct Scope<'a> {
    reporter: &'a Reporter<'a>,
    /// Such as `global total`. A declaration is no statement, but a part of each one that has its name.
    declared: BTreeSet<String>,
}

impl Scope<'_> {
    fn block(&mut self, body: &[Stmt]) -> Vec<Statement> {
        let mut all = Vec::new();
        body.iter().for_each(|it| self.add(it, &mut all));
        all
    }

    fn add(&mut self, statement: &Stmt, all: &mut Vec<Statement>) {
        let (range, mut names) = (statement.range(), Names::default());
        match statement {
            Stmt::Expr(it) if it.value.is_string_literal_expr() => {}
            Stmt::Global(it) => {
                self.declared.extend(it.names.iter().map(|it| format!("global {it}")))
            }
            Stmt::Nonlocal(it) => {
                self.declared.extend(it.names.iter().map(|it| format!("nonlocal {it}")))
            }
            Stmt::Import(it) => all.extend(it.names.iter().map(|it| self.import(range, None, it))),
            Stmt::ImportFrom(it) => {
                let from = Some((it.level, it.module.as_deref()));
                all.extend(it.names.iter().map(|it| self.import(range, from, it)))
            }
            Stmt::FunctionDef(it) => {
                names.stored.extend(it.parameters.iter().map(|it| it.name().to_string()));
                let header = (
                    (it.is_async, decorators(&it.decorator_list)),
                    ComparableParameters::from(&it.parameters),
                    it.returns.as_ref().map(ComparableExpr::from),
                );
                let kind = Kind::Function(it.name.to_string());
                all.push(self.definition(kind, range, header, names, &it.body));
            }
            Stmt::ClassDef(it) => {
                let bases = it.arguments.as_ref().map(ComparableArguments::from);
                let (kind, header) =
                    (Kind::Class(it.name.to_string()), (decorators(&it.decorator_list), bases));
                all.push(self.definition(kind, range, header, names, &it.body));
            }
            Stmt::If(it) => {
                all.push(self.clause("if", range, [&*it.test], &it.body));
                let clauses = it.elif_else_clauses.iter();
                all.extend(clauses.map(|it| self.clause("elif", it.range, &it.test, &it.body)));
            }
            Stmt::While(it) => {
                all.push(self.clause("while", range, [&*it.test], &it.body));
                all.extend(self.bare_clause("else of a loop", &it.orelse));
            }
            Stmt::For(it) => {
                all.push(self.clause("for", range, [&*it.target, &*it.iter], &it.body));
                all.extend(self.bare_clause("else of a loop", &it.orelse));
            }
            Stmt::With(it) => {
                it.items.iter().for_each(|it| names.visit_with_item(it));
                let items = Vec::from_iter(it.items.iter().map(ComparableWithItem::from));
                all.push(self.compound(range, ("with", items), names, &it.body));
            }
            Stmt::Try(it) => self.add_try(it, all),
            Stmt::Match(it) => {
                all.push(self.clause(
                    "match",
                    TextRange::new(range.start(), it.subject.end()),
                    [&*it.subject],
                    &[],
                ));
                all.extend(it.cases.iter().map(|it| self.case(it)));
            }
            _ => all.push(self.simple(statement)),
        }
    }

    /// Its body stays in the block around it, so that a new `try` changes none of those statements.
    fn add_try(&mut self, it: &ast::StmtTry, all: &mut Vec<Statement>) {
        let marker = self.compound(it.range, "try", Names::default(), &[]);
        all.push(Statement { kind: Kind::Try, ..marker });
        it.body.iter().for_each(|it| self.add(it, all));
        for ast::ExceptHandler::ExceptHandler(handler) in &it.handlers {
            let mut names = Names::default();
            names.stored.extend(handler.name.iter().map(|it| it.to_string()));
            let classes = handler.type_.as_ref().map(ComparableExpr::from);
            all.push(self.compound(
                handler.range,
                ("except", it.is_star, classes),
                names,
                &handler.body,
            ));
        }
        all.extend(self.bare_clause("else of a try", &it.orelse));
        all.extend(self.bare_clause("finally", &it.finalbody));
    }

    fn simple(&mut self, statement: &Stmt) -> Statement {
        let mut names = Names::default();
        names.visit_stmt(statement);
        let is_assignment = matches!(statement, Stmt::Assign(_) | Stmt::AnnAssign(_));
        let kind = match statement {
            Stmt::Expr(it)
                if let Expr::Call(call) = &*it.value
                    && let Expr::Attribute(method) = &*call.func =>
            {
                Kind::MethodCall(path(&method.value))
            }
            _ if is_assignment && !names.stores_a_part => Kind::Assignment,
            _ => Kind::Other,
        };
        let text = ComparableStmt::from(statement);
        Statement { kind, ..self.compound(statement.range(), text, names, &[]) }
    }

    fn import(
        &mut self,
        range: TextRange,
        from: Option<(u32, Option<&str>)>,
        alias: &ast::Alias,
    ) -> Statement {
        let bound = alias.asname.as_deref().or(alias.name.split('.').next()).unwrap_or_default();
        let names = Names { stored: [bound.to_owned()].into(), ..Names::default() };
        let text = ("import", from, alias.name.as_str());
        Statement { kind: Kind::Import(bound.to_owned()), ..self.compound(range, text, names, &[]) }
    }

    fn definition(
        &mut self,
        kind: Kind,
        range: TextRange,
        header: impl Hash,
        names: Names,
        body: &[Stmt],
    ) -> Statement {
        let mut inner = Scope { reporter: self.reporter, declared: BTreeSet::new() };
        Statement { kind, ..inner.compound(range, header, names, body) }
    }

    fn case(&mut self, case: &ast::MatchCase) -> Statement {
        let mut names = Names::default();
        names.visit_pattern(&case.pattern);
        case.guard.iter().for_each(|it| names.visit_expr(it));
        let header =
            (ComparablePattern::from(&case.pattern), case.guard.as_ref().map(ComparableExpr::from));
        self.compound(case.range, header, names, &case.body)
    }

    fn clause<'t>(
        &mut self,
        keyword: &str,
        range: TextRange,
        parts: impl IntoIterator<Item = &'t Expr>,
        body: &[Stmt],
    ) -> Statement {
        let mut names = Names::default();
        let parts = parts.into_iter().inspect(|it| names.visit_expr(it));
        let parts = Vec::from_iter(parts.map(ComparableExpr::from));
        self.compound(range, (keyword, parts), names, body)
    }

    fn bare_clause(&mut self, keyword: &str, body: &[Stmt]) -> Option<Statement> {
        Some(self.clause(keyword, body.first()?.range(), [], body))
    }

    /// `text` is all of the statement but its body.
    fn compound(
        &mut self,
        range: TextRange,
        text: impl Hash,
        names: Names,
        body: &[Stmt],
    ) -> Statement {
        let declaration = |name: &String| {
            ["global", "nonlocal"]
                .iter()
                .find_map(|it| self.declared.get(&format!("{it} {name}")))
                .cloned()
        };
        let declarations = Vec::from_iter(names.used.iter().filter_map(declaration));
        let stores =
            BTreeSet::from_iter(names.stored.into_iter().map(|it| declaration(&it).unwrap_or(it)));
        let mut hasher = DefaultHasher::new();
        (text, declarations, &stores).hash(&mut hasher);
        let line = |offset: TextSize| self.reporter.line(offset);
        let (first, last) =
            (line(range.start()), line(body.last().map_or(range.end(), Ranged::end)));
        Statement {
            kind: Kind::Other,
            digest: hasher.finish(),
            lines: first..=last,
            stores,
            body: self.block(body),
        }
    }
}

fn decorators(all: &[ast::Decorator]) -> Vec<ComparableDecorator<'_>> {
    all.iter().map(ComparableDecorator::from).collect()
}

/// As in `self.sums["qty"]`. An index, or a key that is computed, is no name.
fn path(target: &Expr) -> String {
    match target {
        Expr::Name(it) => it.id.to_string(),
        Expr::Attribute(it) => format!("{}.{}", path(&it.value), it.attr),
        Expr::Subscript(it) if let Expr::StringLiteral(key) = &*it.slice => {
            format!("{}[{:?}]", path(&it.value), key.value.to_str())
        }
        Expr::Subscript(it) => format!("{}[…]", path(&it.value)),
        _ => "…".to_owned(),
    }
}

#[derive(Default)]
struct Names {
    used: BTreeSet<String>,
    stored: BTreeSet<String>,
    /// Whether one of those is an attribute or an item.
    stores_a_part: bool,
}

impl<'t> Visitor<'t> for Names {
    fn visit_expr(&mut self, expression: &'t Expr) {
        match expression {
            Expr::Name(it) => {
                self.used.insert(it.id.to_string());
                self.stored.extend((!it.ctx.is_load()).then(|| path(expression)));
            }
            Expr::Attribute(ast::ExprAttribute { ctx, .. })
            | Expr::Subscript(ast::ExprSubscript { ctx, .. })
                if !ctx.is_load() =>
            {
                self.stored.insert(path(expression));
                self.stores_a_part = true;
            }
            _ => {}
        }
        visitor::walk_expr(self, expression);
    }

    /// Its variables are its own.
    fn visit_comprehension(&mut self, clause: &'t ast::Comprehension) {
        [&clause.iter].into_iter().chain(&clause.ifs).for_each(|it| self.visit_expr(it));
    }

    fn visit_pattern(&mut self, pattern: &'t Pattern) {
        if let Pattern::MatchAs(ast::PatternMatchAs { name: Some(name), .. })
        | Pattern::MatchStar(ast::PatternMatchStar { name: Some(name), .. })
        | Pattern::MatchMapping(ast::PatternMatchMapping { rest: Some(name), .. }) = pattern
        {
            self.stored.insert(name.to_string());
        }
        visitor::walk_pattern(self, pattern);
    }
}
