//! Sets of characters, categories such as `\w`, and case.

use std::sync::LazyLock;

use super::{Code, op};
use crate::library::text::unicode;

/// How an instruction ignores case. The only locale is "C".
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Case {
    Exact,
    Ascii,
    Locale,
    Unicode,
}

impl Case {
    #[inline]
    pub fn of(instruction: u32) -> Case {
        match instruction {
            ..op::GROUPREF_IGNORE => Case::Exact,
            op::GROUPREF_IGNORE..op::GROUPREF_LOC_IGNORE => Case::Ascii,
            op::GROUPREF_LOC_IGNORE..op::GROUPREF_UNI_IGNORE => Case::Locale,
            _ => Case::Unicode,
        }
    }

    #[inline]
    pub fn lower(self, code: u32) -> u32 {
        self.change(code, char::to_ascii_lowercase, unicode::to_lower)
    }

    pub fn upper(self, code: u32) -> u32 {
        self.change(code, char::to_ascii_uppercase, unicode::to_upper)
    }

    #[inline]
    fn change(self, code: u32, ascii: fn(&char) -> char, any: fn(char) -> unicode::Mapped) -> u32 {
        match char::from_u32(code).filter(|_| self != Case::Exact) {
            None => code,
            Some(character) if self == Case::Unicode && !character.is_ascii() => {
                any(character)[0].into()
            }
            Some(character) => ascii(&character).into(),
        }
    }
}

#[inline]
pub fn is_word(code: u32, is_unicode: bool) -> bool {
    match char::from_u32(code) {
        Some(character) if character.is_ascii() => {
            character.is_ascii_alphanumeric() || character == '_'
        }
        character => is_unicode && character.is_some_and(unicode::is_alphanumeric),
    }
}

/// The categories are numbered as `CHCODES` is in `re._constants`. Each odd one negates the one before it.
#[inline(always)]
fn in_category(category: u32, code: u32) -> bool {
    match OF_ASCII.get(code as usize) {
        Some(categories) => categories.rotate_right(category) & 1 == 1,
        None => look_up_category(category, code),
    }
}

#[inline(never)]
fn look_up_category(category: u32, code: u32) -> bool {
    let character = char::from_u32(code).unwrap_or_default();
    let is_in = match category / 2 {
        0 => character.is_ascii_digit(),
        1 => matches!(character, ' ' | '\t'..='\r'),
        2 | 4 => is_word(code, false),
        3 => character == '\n',
        5 => character.is_ascii_digit() || !character.is_ascii() && unicode::is_decimal(character),
        6 => unicode::is_space(character),
        7 => is_word(code, true),
        _ => unicode::is_line_break(character),
    };
    is_in != (category % 2 == 1)
}

/// Whether the set that starts at `pc` has the character. It adds a step for each further part that it reads.
#[inline(always)]
pub fn in_set(code: Code, pc: usize, character: u32, steps: &mut usize) -> bool {
    // Most sets are just `\d`, `\w` or `\s`.
    match code.0.get(pc..).and_then(<[_]>::first_chunk).map(|it| it.map(u32::from_le_bytes)) {
        Some([op::CATEGORY, category, 0]) => in_category(category, character),
        _ => in_any_part(code, pc, character, steps),
    }
}

fn in_any_part(code: Code, mut pc: usize, character: u32, steps: &mut usize) -> bool {
    let mut is_negated = false;
    let has_bit = |bitmap: usize| {
        code.word(bitmap + (character as usize & 255) / 32) >> (character % 32) & 1 == 1
    };
    loop {
        let (first, range) = (code.word(pc + 1), code.word(pc + 1)..=code.word(pc + 2));
        let (is_in, length) = match code.word(pc) {
            op::LITERAL => (character == first, 2),
            op::CATEGORY => (in_category(first, character), 2),
            op::RANGE => (range.contains(&character), 3),
            op::RANGE_UNI_IGNORE => {
                (range.contains(&character) || range.contains(&Case::Unicode.upper(character)), 3)
            }
            op::CHARSET => (character < 256 && has_bit(pc + 1), 9),
            // A byte for each block of 256 characters says which of the bitmaps is that block's.
            op::BIGCHARSET => {
                let block = character as usize / 256;
                let bitmap = code.word(pc + 2 + block / 4).to_le_bytes()[block % 4];
                (block < 256 && has_bit(pc + 66 + 8 * usize::from(bitmap)), 66 + 8 * first as usize)
            }
            op::NEGATE => {
                is_negated = !is_negated;
                (false, 1)
            }
            _ => return is_negated,
        };
        if is_in {
            return !is_negated;
        }
        (pc, *steps) = (pc + length, *steps + 1);
    }
}

/// For each ASCII character, a bit for each category.
static OF_ASCII: LazyLock<[u32; 128]> = LazyLock::new(|| {
    let bit = |category, code| u32::from(look_up_category(category, code)) << category;
    std::array::from_fn(|code| (0..u32::BITS).map(|category| bit(category, code as u32)).sum())
});

/// How many of these bytes are ASCII characters that the test at `pc` surely accepts, one after another.
#[inline]
pub fn ascii_run(code: Code, mut pc: usize, text: &[u8]) -> usize {
    /// A set with more parts is left to [`in_set`].
    const PARTS_MAX: usize = 6;
    let from = |least: u32| u128::MAX.checked_shl(least).unwrap_or(0);
    let between = |least, most: u32| from(least) & !from(most.saturating_add(1));
    let (mut members, mut categories, mut is_negated) = (0u128, 0u32, code.word(pc) != op::IN);
    match (code.word(pc), code.word(pc + 1)) {
        (op::ANY, _) => members = 1 << b'\n',
        (op::NOT_LITERAL, other) => members = between(other, other),
        (op::IN, _) => {
            pc += 2;
            for part in 0.. {
                let first = code.word(pc + 1);
                let (more, length) = match code.word(pc) {
                    0 => break,
                    _ if part == PARTS_MAX => return 0,
                    op::LITERAL => (between(first, first), 2),
                    op::RANGE => (between(first, code.word(pc + 2)), 3),
                    op::CHARSET => {
                        ((0..4).map(|at| u128::from(code.word(pc + 1 + at)) << (32 * at)).sum(), 9)
                    }
                    op::CATEGORY => {
                        categories |= 1u32.rotate_left(first);
                        (0, 2)
                    }
                    op::NEGATE if part == 0 => {
                        is_negated = true;
                        (0, 1)
                    }
                    _ => return 0,
                };
                (members, pc) = (members | more, pc + length);
            }
        }
        _ => return 0,
    }
    let (table, members) = (&*OF_ASCII, members.to_le_bytes());
    let is_accepted = |byte: &&u8| {
        table.get(usize::from(**byte)).is_some_and(|own| {
            (own & categories != 0
                || members[usize::from(**byte / 8 % 16)] >> (**byte % 8) & 1 == 1)
                != is_negated
        })
    };
    text.iter().take_while(is_accepted).count()
}
