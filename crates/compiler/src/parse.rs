//! Text to a syntax tree that Python 3.11 would accept, and that later passes may recurse on.

use std::cell::RefCell;

use ruff_python_ast::token::TokenKind;
use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{Expr, InterpolatedStringElement, ModModule, Pattern, PythonVersion, Stmt};
use ruff_python_parser::semantic_errors::{
    LazyImportContext, SemanticSyntaxChecker, SemanticSyntaxContext, SemanticSyntaxError,
};
use ruff_python_parser::{Mode, ParseOptions, parse_unchecked};
use ruff_text_size::{Ranged, TextRange, TextSize};

use crate::diagnostic::{Diagnostics, Reporter};
use crate::sources::{FILE_BYTES_MAX, INSTALLED_BYTES_MAX};

/// Of statements, expressions and patterns together. A long `a + b + …` nests too.
const DEPTH_MAX: usize = 3000;
/// How much is shown of a file that is too large.
const EXCERPT_BYTES_MAX: usize = 80;

/// The source as Python reads it: no byte order mark, and one kind of line ending.
pub fn normalize(source: &str) -> String {
    source.strip_prefix('\u{feff}').unwrap_or(source).replace("\r\n", "\n").replace('\r', "\n")
}

/// Fails if there is no tree worth looking at. Lesser errors are left in the reporter. The library's source is
/// trusted to keep Python's rules.
pub fn parse(reporter: &mut Reporter, is_trusted: bool) -> Result<ModModule, Diagnostics> {
    if let Some(at) = reporter.source.find('\0') {
        let at = TextRange::empty(TextSize::new(at as u32));
        reporter.syntax_error(at, "source code cannot contain null bytes", "write `\\0` instead");
        return Err(reporter.take());
    }
    let options = ParseOptions::from(Mode::Module).with_target_version(PythonVersion::PY311);
    let parsed = parse_unchecked(reporter.source, options);
    let mut last_line = 0;
    for error in parsed.errors() {
        // Any further error on a line is most likely an echo of the first.
        let line = reporter.line(error.location.start());
        if std::mem::replace(&mut last_line, line) != line {
            reporter.syntax_error(error.location, error.error.to_string(), "");
        }
    }
    for error in parsed.unsupported_syntax_errors() {
        reporter.syntax_error(error.range, error.to_string(), "write it as Python 3.11 would");
    }
    reporter.verdict()?;
    let module = parsed.into_syntax().module().expect("it was parsed as a module");

    if is_trusted {
        return Ok(module);
    }

    Depth { reporter, depth: 0 }.visit_body(&module.body);
    reporter.verdict()?;

    let context = Context { source: reporter.source, errors: RefCell::default() };
    Rules { checker: SemanticSyntaxChecker::new(), context: &context }.visit_body(&module.body);
    for error in context.errors.into_inner() {
        reporter.syntax_error(error.range, error.to_string(), "");
    }
    Ok(module)
}

/// Refuses a user's file whose syntax tree could be too deep even to free.
pub fn check_size(file: &str, source: &str, is_own: bool) -> Result<(), Diagnostics> {
    let has_few_tokens = || {
        let mut lexer = ruff_python_parser::lexer::lex(source, Mode::Module);
        (0..FILE_BYTES_MAX).any(|_| lexer.next_token() == TokenKind::EndOfFile)
    };
    if source.len() <= FILE_BYTES_MAX
        || !is_own && source.len() <= INSTALLED_BYTES_MAX && has_few_tokens()
    {
        return Ok(());
    }
    let mut reporter =
        Reporter::new(file, &source[..source.floor_char_boundary(EXCERPT_BYTES_MAX)]);
    let construct = match is_own {
        true => format!("a file of more than {} KiB", FILE_BYTES_MAX >> 10),
        false => format!(
            "a file of more than {} MiB or {FILE_BYTES_MAX} tokens",
            INSTALLED_BYTES_MAX >> 20
        ),
    };
    reporter.unsupported(TextRange::default(), construct, "split it into files that it imports");
    Err(reporter.take())
}

struct Depth<'r, 'a> {
    reporter: &'r mut Reporter<'a>,
    depth: usize,
}

impl Depth<'_, '_> {
    fn descend(&mut self, at: TextRange, walk: impl FnOnce(&mut Self)) {
        if self.depth == DEPTH_MAX {
            let construct = format!("code that nests more than {DEPTH_MAX} deep");
            return self.reporter.unsupported(at, construct, "give its parts names");
        }
        self.depth += 1;
        walk(self);
        self.depth -= 1;
    }
}

impl<'t> Visitor<'t> for Depth<'_, '_> {
    fn visit_stmt(&mut self, statement: &'t Stmt) {
        self.descend(statement.range(), |this| visitor::walk_stmt(this, statement));
    }

    fn visit_expr(&mut self, expression: &'t Expr) {
        self.descend(expression.range(), |this| visitor::walk_expr(this, expression));
    }

    fn visit_pattern(&mut self, pattern: &'t Pattern) {
        self.descend(pattern.range(), |this| visitor::walk_pattern(this, pattern));
    }

    fn visit_interpolated_string_element(&mut self, element: &'t InterpolatedStringElement) {
        self.descend(element.range(), |this| {
            visitor::walk_interpolated_string_element(this, element);
        });
    }
}

/// Applies the rules that are not in Python's grammar, but need no scopes either: duplicate
/// parameters, misplaced stars, unreachable cases and the like.
struct Rules<'a> {
    checker: SemanticSyntaxChecker,
    context: &'a Context<'a>,
}

impl<'t> Visitor<'t> for Rules<'_> {
    fn visit_stmt(&mut self, statement: &'t Stmt) {
        self.checker.visit_stmt(statement, self.context);
        visitor::walk_stmt(self, statement);
    }

    fn visit_expr(&mut self, expression: &'t Expr) {
        self.checker.visit_expr(expression, self.context);
        visitor::walk_expr(self, expression);
    }
}

/// Gives the most lenient answer to each question about scopes, which the later passes judge.
struct Context<'a> {
    source: &'a str,
    errors: RefCell<Vec<SemanticSyntaxError>>,
}

macro_rules! answer {
    ($answer:literal: $($question:ident)*) => {
        $(fn $question(&self) -> bool { $answer })*
    };
}

impl SemanticSyntaxContext for Context<'_> {
    answer!(true: in_await_allowed_context in_yield_allowed_context in_function_scope);
    answer!(true: in_loop_context);
    answer!(false: future_annotations_or_stub in_async_context in_sync_comprehension);
    answer!(false: in_class_body_comprehension in_module_scope in_generator_context in_notebook);

    fn lazy_import_context(&self) -> Option<LazyImportContext> {
        None
    }

    fn python_version(&self) -> PythonVersion {
        PythonVersion::PY311
    }

    fn source(&self) -> &str {
        self.source
    }

    fn global(&self, _name: &str) -> Option<TextRange> {
        None
    }

    fn has_nonlocal_binding(&self, _name: &str) -> bool {
        true
    }

    fn is_bound_parameter(&self, _name: &str) -> bool {
        false
    }

    fn report_semantic_error(&self, error: SemanticSyntaxError) {
        use ruff_python_parser::semantic_errors::SemanticSyntaxErrorKind as Kind;
        if !matches!(error.kind, Kind::NonModuleImportStar(_) | Kind::AwaitOutsideAsyncFunction(_))
        {
            self.errors.borrow_mut().push(error);
        }
    }
}
