//! Patterns that name a range of surrogates, as in `"[\ud800-\udfff]"`.
//!
//! No string can hold a surrogate. But `re` reads the escapes themselves just as it would the characters, so an installed
//! package's literal that has such a range keeps them as they are written, if nothing but `re` gets it.

use std::collections::{BTreeMap, HashSet};

use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{Expr, Stmt, StringLiteral};
use ruff_text_size::TextRange;

use crate::imports::last_name;

/// The literals of a file that become a part of the first argument of a function of `re`, and of nothing else.
pub fn patterns(body: &[Stmt]) -> HashSet<TextRange> {
    let mut uses = Uses::default();
    uses.visit_body(body);
    let is_pattern = |goal: &Goal| uses.is_pattern(*goal, VARIABLES_MAX);
    uses.literals.iter().filter(|it| is_pattern(&it.1)).map(|it| it.0).collect()
}

/// A pattern is followed through so many variables.
const VARIABLES_MAX: u8 = 3;

/// What becomes of the text that an expression is a part of.
#[derive(Clone, Copy, Default)]
enum Goal<'t> {
    Pattern,
    Variable(&'t str),
    #[default]
    Unknown,
}

#[derive(Default)]
struct Uses<'t> {
    goal: Goal<'t>,
    literals: Vec<(TextRange, Goal<'t>)>,
    reads: BTreeMap<&'t str, Vec<Goal<'t>>>,
}

impl<'t> Uses<'t> {
    fn is_pattern(&self, goal: Goal, variables: u8) -> bool {
        match goal {
            Goal::Pattern => true,
            Goal::Variable(name) if variables > 0 => self
                .reads
                .get(name)
                .is_some_and(|all| all.iter().all(|it| self.is_pattern(*it, variables - 1))),
            _ => false,
        }
    }

    fn visit_for(&mut self, goal: Goal<'t>, expression: &'t Expr) {
        let outer = std::mem::replace(&mut self.goal, goal);
        self.visit_expr(expression);
        self.goal = outer;
    }
}

impl<'t> Visitor<'t> for Uses<'t> {
    fn visit_stmt(&mut self, statement: &'t Stmt) {
        match statement {
            Stmt::Assign(it) if let [Expr::Name(name)] = &it.targets[..] => {
                self.visit_for(Goal::Variable(&name.id), &it.value)
            }
            _ => visitor::walk_stmt(self, statement),
        }
    }

    fn visit_string_literal(&mut self, literal: &'t StringLiteral) {
        if literal.value.contains(char::REPLACEMENT_CHARACTER) {
            self.literals.push((literal.range, self.goal));
        }
    }

    fn visit_expr(&mut self, expression: &'t Expr) {
        let goal = self.goal;
        if let Some(name) = last_name(expression) {
            self.reads.entry(name).or_default().push(goal);
        }
        match expression {
            Expr::StringLiteral(_) | Expr::FString(_) | Expr::BinOp(_) => {
                visitor::walk_expr(self, expression)
            }
            Expr::Call(call)
                if let Expr::Attribute(function) = &*call.func
                    && matches!(last_name(&function.value), Some("re" | "_re"))
                    && function.attr.as_str() != "escape"
                    && let [pattern, rest @ ..] = &*call.arguments.args =>
            {
                self.visit_for(Goal::Pattern, pattern);
                let keywords = call.arguments.keywords.iter().map(|it| &it.value);
                rest.iter().chain(keywords).for_each(|it| self.visit_for(Goal::Unknown, it));
            }
            _ => {
                self.goal = Goal::Unknown;
                visitor::walk_expr(self, expression);
                self.goal = goal;
            }
        }
    }
}

/// Each escape of a surrogate or of U+FFFD in a literal's source, and each plain U+FFFD, with its offset. The parser gives U+FFFD for all.
fn replaced(source: &str) -> Vec<(usize, u32)> {
    let (mut found, mut characters) = (Vec::new(), source.char_indices());
    while let Some((at, character)) = characters.next() {
        let digits = |count| u32::from_str_radix(source.get(at + 2..at + 2 + count)?, 16).ok();
        let code = match character {
            '\\' => match characters.next() {
                Some((_, 'u')) => digits(4),
                Some((_, 'U')) => digits(8),
                other => other.map(|(_, it)| it.into()),
            },
            plain => Some(plain.into()),
        };
        found.extend(code.filter(|it| matches!(it, 0xD800..=0xDFFF | 0xFFFD)).map(|it| (at, it)));
    }
    found
}

/// The value of a literal that has a range of surrogates, with each written as an escape.
pub fn as_pattern(literal: &StringLiteral, file: &str) -> Option<String> {
    if !literal.value.contains(char::REPLACEMENT_CHARACTER) {
        return None;
    }
    let source = &file[literal.range];
    let codes = replaced(source);
    let is_range = |pair: &[(usize, u32)]| {
        pair.iter().all(|(_, code)| *code != 0xFFFD)
            && source.get(pair[0].0 + 6..pair[1].0) == Some("-")
    };
    let mut pieces = literal.value.split(char::REPLACEMENT_CHARACTER);
    if !codes.windows(2).any(is_range) || pieces.clone().count() != codes.len() + 1 {
        return None;
    }
    let mut pattern = pieces.next()?.to_owned();
    for ((_, code), piece) in codes.into_iter().zip(pieces) {
        let is_escaped = pattern.bytes().rev().take_while(|it| *it == b'\\').count() % 2 == 1;
        pattern += &format!("{}u{code:04x}{piece}", if is_escaped { "" } else { "\\" });
    }
    Some(pattern)
}
