//! The cleanups of stored programs, where their compiler has not marked them.
//!
//! Release 0.2 marked none, and 0.3 left out `except*`. A `finally` block is compiled once for each way out, and the usual copy
//! looks like any other code. But a module keeps its source, and a clause shares its lines with no other statement.

use std::ops::RangeInclusive;

use crate::bytecode::{Code, Constant, Op};
use crate::program::{ModuleId, Program, Routine};

/// Lines of one module's source.
#[derive(Debug, Default, PartialEq)]
pub struct CleanupLines {
    /// Its `finally` blocks, and its `except` clauses that end with `raise`. They are in order, and apart.
    clauses: Vec<RangeInclusive<u32>>,
    /// The heads of its `with` statements, likewise.
    with_heads: Vec<RangeInclusive<u32>>,
}

impl Program {
    pub(super) fn marks_every_cleanup(&self) -> bool {
        self.global(ModuleId::PRELUDE, "_MARKS_EVERY_CLEANUP").is_some()
    }

    pub(super) fn is_unmarked_cleanup(&self, routine: &Routine, pc: u32) -> bool {
        let by_module = self.unmarked_cleanups.get_or_init(|| {
            let is_marked = self.marks_every_cleanup();
            let modules = self.modules.iter().filter(|_| !is_marked);
            modules.map(|it| CleanupLines::of(&it.source)).collect()
        });
        let Some(lines) = by_module.get(routine.module.0 as usize) else { return false };
        let Some(line) = routine.code.lines.get(pc as usize) else { return false };
        let is_in = |all: &[RangeInclusive<u32>]| {
            all.get(all.partition_point(|it| it.end() < line)).is_some_and(|it| it.contains(line))
        };
        is_in(&lines.clauses)
            || routine.code.name == "__exit__"
            || (is_in(&lines.with_heads) && calls_exit(&routine.code, pc as usize))
    }
}

/// For an op of a `with` statement's own: whether it is the call that ends the block, without an exception or with one.
fn calls_exit(code: &Code, pc: usize) -> bool {
    let is_none =
        |op: &Op| matches!(op, Op::Const(at) if code.constants[*at as usize] == Constant::None);
    match (&code.ops[..pc], &code.ops[pc..]) {
        ([.., a, b, c], [Op::Call(3), Op::Pop, ..]) => [a, b, c].into_iter().all(is_none),
        ([.., Op::Call(1), none], [Op::CallSpread, Op::JumpIfTrue(_), ..]) => is_none(none),
        _ => false,
    }
}

/// What Python's grammar calls a logical line.
struct Line<'a> {
    numbers: RangeInclusive<u32>,
    indent: usize,
    first_word: &'a [u8],
    /// Whether the keyword `raise` is in it.
    raises: bool,
}

impl CleanupLines {
    fn of(source: &str) -> CleanupLines {
        let (lines, mut found) = (logical_lines(source.as_bytes()), CleanupLines::default());
        for (index, head) in lines.iter().enumerate() {
            let is_inside = |it: &RangeInclusive<u32>| it.contains(head.numbers.start());
            let body = || lines[index + 1..].iter().take_while(|it| it.indent > head.indent);
            let is_cleanup = match head.first_word {
                _ if found.clauses.last().is_some_and(is_inside) => false,
                b"finally" => true,
                b"except" => match body().next().zip(body().last()) {
                    Some((first, last)) => last.indent == first.indent && last.ends_with_raise(),
                    None => head.raises,
                },
                _ => false,
            };
            if is_cleanup {
                let last = body().last().unwrap_or(head);
                found.clauses.push(*head.numbers.start()..=*last.numbers.end());
            }
            found.with_heads.extend((head.first_word == b"with").then(|| head.numbers.clone()));
        }
        found
    }
}

impl Line<'_> {
    /// In a compound statement on one line, the `raise` belongs to the inner block.
    fn ends_with_raise(&self) -> bool {
        const COMPOUND: &str = "if elif else for while with try except finally def class";
        self.raises && !COMPOUND.split(' ').any(|it| it.as_bytes() == self.first_word)
    }
}

fn logical_lines(source: &[u8]) -> Vec<Line<'_>> {
    let is_in_word = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_' || !byte.is_ascii();
    let (mut lines, mut open) = (Vec::new(), None::<Line>);
    let (mut rest, mut number, mut indent, mut brackets) = (source, 1, 0, 0usize);
    while let Some(first) = rest.first() {
        let length = match rest {
            [b'#', ..] => rest.iter().take_while(|it| **it != b'\n').count(),
            [b'"' | b'\'', ..] => string_length(rest),
            [b'\\', b'\r', b'\n', ..] => 3,
            [b'\\', b'\n', ..] => 2,
            _ => rest.iter().copied().take_while(is_in_word).count().max(1),
        };
        let token;
        (token, rest) = rest.split_at(length);
        let start = number;
        number += token.iter().filter(|it| **it == b'\n').count() as u32;
        match first {
            b'\n' if brackets == 0 => {
                lines.extend(open.take());
                indent = 0;
            }
            b' ' | b'\t' => indent += 1,
            b'\n' | b'\r' | b'\x0c' | b'#' | b'\\' => {}
            _ => {
                let numbers = start..=number;
                let line =
                    open.get_or_insert(Line { numbers, indent, first_word: token, raises: false });
                line.numbers = *line.numbers.start()..=number;
                line.raises |= token == b"raise";
                brackets += usize::from(b"([{".contains(first));
                brackets = brackets.saturating_sub(usize::from(b")]}".contains(first)));
            }
        }
    }
    lines.extend(open);
    lines
}

/// For a text that begins with a quote. Even in a raw string, a backslash keeps the next quote from ending it.
fn string_length(text: &[u8]) -> usize {
    let quotes = &text[..if text.starts_with(&[text[0]; 3]) { 3 } else { 1 }];
    let mut at = quotes.len();
    while at < text.len() && !text[at..].starts_with(quotes) {
        at += if text[at] == b'\\' { 2 } else { 1 };
    }
    text.len().min(at + quotes.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lines_of_a_cleanup_are_found_whatever_their_layout() {
        // The lines that end with `#!` are the cleanups.
        let source = r#"
def main():
    '''Its last line reads
    finally:
        like code.'''
    try: work("\"", ')')
    finally:  #!
        undo(1,  #!
  2)  #!
# This comment ends nothing. #!
        try: pass  #!
        finally: more()  #!
    finally_done = 1
    try: pass
    except A: undo(); raise  #!
    except B: print("raise")  # raise
    except C:
        if x: raise
    except D:
        if x:
            raise
    except* (E,  #!
F):  #!
        if x: undo()  #!
        raise G from None  #!
    else: raise H
    with a \
 as b: pass
"#;
        for source in [source.to_owned(), source.replace('\n', "\r\n")] {
            let found = CleanupLines::of(&source);
            let marked = (1..).zip(source.lines()).filter(|it| it.1.ends_with("#!"));
            let lines = Vec::from_iter(found.clauses.into_iter().flatten());
            assert_eq!(lines, Vec::from_iter(marked.map(|it| it.0)));
            assert_eq!(found.with_heads, [27..=28]);
        }
    }

    #[test]
    fn a_source_that_is_cut_anywhere_is_read_without_a_panic() {
        let source = "try: ('''a\\\n''', \"\\\\\")) \\\r\nfinally:\n\té";
        for (end, _) in source.char_indices() {
            assert!(CleanupLines::of(&source[..end]).clauses.len() <= 1);
        }
    }
}
