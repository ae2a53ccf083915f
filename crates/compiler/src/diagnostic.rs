//! What is wrong with a source file: where, what, and what to do about it.

use std::fmt;
use std::ops::Range;

use annotate_snippets::{AnnotationKind, Level, Renderer, Snippet};
use ruff_text_size::{Ranged, TextSize};

/// Beyond this many, more errors in one file help nobody.
const DIAGNOSTICS_MAX: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// CPython 3.11 would reject it too.
    SyntaxError,
    /// It names something that cannot be imported. Only `check` looks for that.
    ImportError,
    /// It is Python, but outside the agent language.
    Unsupported,
}

impl Kind {
    pub fn name(self) -> &'static str {
        match self {
            Kind::SyntaxError => "SyntaxError",
            Kind::ImportError => "ImportError",
            Kind::Unsupported => "Unsupported",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Diagnostic {
    pub kind: Kind,
    pub message: String,
    pub remedy: Option<String>,
    /// It is only a problem if the program reaches it.
    pub is_warning: bool,
    /// From 1.
    pub line: u32,
    /// Bytes of the source.
    pub span: Range<usize>,
}

/// All the errors or all the warnings of one file, in the order of the source. They display with their source lines.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Diagnostics {
    pub file: String,
    pub source: String,
    pub errors: Vec<Diagnostic>,
}

impl Diagnostics {
    pub fn render(&self, in_colour: bool) -> String {
        let renderer = if in_colour { Renderer::styled() } else { Renderer::plain() };
        let each: Vec<String> =
            self.errors.iter().map(|error| self.render_one(&renderer, error)).collect();
        each.join("\n\n")
    }

    fn render_one(&self, renderer: &Renderer, error: &Diagnostic) -> String {
        let title = format!("{}: {} (line {})", error.kind.name(), error.message, error.line);
        let snippet = Snippet::source(&self.source)
            .path(&self.file)
            .annotation(AnnotationKind::Primary.span(error.span.clone()));
        let remedy = error.remedy.iter().map(|remedy| Level::HELP.message(remedy));
        let level = if error.is_warning { Level::WARNING } else { Level::ERROR };
        renderer.render(&[level.primary_title(title).element(snippet).elements(remedy)])
    }
}

impl fmt::Display for Diagnostics {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.render(false))
    }
}

impl std::error::Error for Diagnostics {}

/// Gathers the errors of one file, so that every pass can go on after it finds one.
pub(crate) struct Reporter<'a> {
    pub file: &'a str,
    pub source: &'a str,
    line_starts: Vec<usize>,
    errors: Vec<Diagnostic>,
    warnings: Vec<Diagnostic>,
}

impl<'a> Reporter<'a> {
    pub fn new(file: &'a str, source: &'a str) -> Reporter<'a> {
        let after_newlines = source.match_indices('\n').map(|(at, _)| at + 1);
        let line_starts = std::iter::once(0).chain(after_newlines).collect();
        Reporter { file, source, line_starts, errors: Vec::new(), warnings: Vec::new() }
    }

    pub fn line(&self, offset: TextSize) -> u32 {
        self.line_starts.partition_point(|start| *start <= offset.to_usize()) as u32
    }

    pub fn syntax_error(&mut self, at: impl Ranged, message: impl Into<String>, remedy: &str) {
        self.report(Kind::SyntaxError, at, message.into(), remedy);
    }

    pub fn unsupported(&mut self, at: impl Ranged, construct: impl Into<String>, remedy: &str) {
        self.report(Kind::Unsupported, at, construct.into(), remedy);
    }

    /// For a construct that stops the program only if it is reached.
    pub fn warn(&mut self, at: impl Ranged, construct: impl Into<String>, remedy: &str) {
        std::mem::swap(&mut self.errors, &mut self.warnings);
        self.unsupported(at, construct, remedy);
        std::mem::swap(&mut self.errors, &mut self.warnings);
    }

    pub fn take_warnings(&mut self) -> Diagnostics {
        self.errors = std::mem::take(&mut self.warnings);
        self.errors.iter_mut().for_each(|warning| warning.is_warning = true);
        self.take()
    }

    pub fn report(&mut self, kind: Kind, at: impl Ranged, message: String, remedy: &str) {
        let start = self.source.floor_char_boundary(at.start().to_usize());
        let end = self.source.floor_char_boundary(at.end().to_usize());
        // Of a construct of many lines, the first says enough.
        let end = self.source[start..end].find('\n').map_or(end, |length| start + length);
        // A `finally` block is compiled several times, and a confused parser repeats itself.
        let is_repeat = self.errors.iter().any(|earlier| earlier.span.start == start);
        if is_repeat || self.errors.len() == DIAGNOSTICS_MAX {
            return;
        }
        let remedy = (!remedy.is_empty()).then(|| remedy.to_owned());
        let line = self.line(at.start());
        self.errors.push(Diagnostic {
            kind,
            message,
            remedy,
            is_warning: false,
            line,
            span: start..end,
        });
    }

    /// Fails with the errors so far, if there are any.
    pub fn verdict(&mut self) -> Result<(), Diagnostics> {
        if self.errors.is_empty() { Ok(()) } else { Err(self.take()) }
    }

    pub fn take(&mut self) -> Diagnostics {
        let mut errors = std::mem::take(&mut self.errors);
        errors.sort_by_key(|error| error.span.start);
        Diagnostics { file: self.file.to_owned(), source: self.source.to_owned(), errors }
    }
}
