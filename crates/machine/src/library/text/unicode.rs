//! Classes and cases of characters, as CPython 3.11 has them.
//!
//! That is Unicode 14. Rust's own tables are newer, and change with the compiler, so they are
//! believed only about characters that Unicode 14 had. Every node then gives the same answers.

use smallvec::{SmallVec, smallvec};
use unicode_general_category::{GeneralCategory as Category, get_general_category as category};

/// One character becomes three at most.
pub type Mapped = SmallVec<[char; 3]>;

/// Digits that are not decimal, such as superscripts and circled ones.
#[rustfmt::skip]
const OTHER_DIGITS: &[(u32, u32)] = &[
    (0xb2, 0xb3), (0xb9, 0xb9), (0x1369, 0x1371), (0x19da, 0x19da), (0x2070, 0x2070),
    (0x2074, 0x2079), (0x2080, 0x2089), (0x2460, 0x2468), (0x2474, 0x247c), (0x2488, 0x2490),
    (0x24ea, 0x24ea), (0x24f5, 0x24fd), (0x24ff, 0x24ff), (0x2776, 0x277e), (0x2780, 0x2788),
    (0x278a, 0x2792), (0x10a40, 0x10a43), (0x10e60, 0x10e68), (0x11052, 0x1105a),
    (0x1f100, 0x1f10a),
];

/// The ideographs that have a numeric value.
const NUMERIC_LETTERS: &str = "\
    \u{3405}\u{3483}\u{382a}\u{3b4d}\u{4e00}\u{4e03}\u{4e07}\u{4e09}\u{4e5d}\u{4e8c}\
    \u{4e94}\u{4e96}\u{4ebf}\u{4ec0}\u{4edf}\u{4ee8}\u{4f0d}\u{4f70}\u{5104}\u{5146}\
    \u{5169}\u{516b}\u{516d}\u{5341}\u{5343}\u{5344}\u{5345}\u{534c}\u{53c1}\u{53c2}\
    \u{53c3}\u{53c4}\u{56db}\u{58f1}\u{58f9}\u{5e7a}\u{5efe}\u{5eff}\u{5f0c}\u{5f0d}\
    \u{5f0e}\u{5f10}\u{62fe}\u{634c}\u{67d2}\u{6f06}\u{7396}\u{767e}\u{8086}\u{842c}\
    \u{8cae}\u{8cb3}\u{8d30}\u{9621}\u{9646}\u{964c}\u{9678}\u{96f6}\u{f96b}\u{f973}\
    \u{f978}\u{f9b2}\u{f9d1}\u{f9d3}\u{f9fd}\u{20001}\u{20064}\u{200e2}\u{20121}\u{2092a}\
    \u{20983}\u{2098c}\u{2099c}\u{20aea}\u{20afd}\u{20b19}\u{22390}\u{22998}\u{23b1b}\u{2626d}\
    \u{2f890}";

fn is_assigned(character: char) -> bool {
    category(character) != Category::Unassigned
}

#[inline]
pub fn is_space(character: char) -> bool {
    character.is_whitespace() || matches!(character, '\x1c'..='\x1f')
}

#[inline]
pub fn is_line_break(character: char) -> bool {
    matches!(character, '\n'..='\r' | '\x1c'..='\x1e' | '\u{85}' | '\u{2028}' | '\u{2029}')
}

#[inline]
pub fn is_printable(character: char) -> bool {
    use Category::*;
    if character.is_ascii() {
        return !character.is_ascii_control();
    }
    let class = category(character);
    !matches!(class, Control | Format | PrivateUse | Unassigned)
        && !matches!(class, SpaceSeparator | LineSeparator | ParagraphSeparator)
}

#[inline]
pub fn is_alpha(character: char) -> bool {
    use Category::*;
    if character.is_ascii() {
        return character.is_ascii_alphabetic();
    }
    matches!(
        category(character),
        UppercaseLetter | LowercaseLetter | TitlecaseLetter | ModifierLetter | OtherLetter
    )
}

#[inline]
pub fn is_decimal(character: char) -> bool {
    if character.is_ascii() {
        return character.is_ascii_digit();
    }
    category(character) == Category::DecimalNumber
}

#[inline]
pub fn is_digit(character: char) -> bool {
    let holds = |&(first, last): &(u32, u32)| (first..=last).contains(&u32::from(character));
    is_decimal(character) || (!character.is_ascii() && OTHER_DIGITS.iter().any(holds))
}

pub fn is_numeric(character: char) -> bool {
    match category(character) {
        Category::DecimalNumber | Category::LetterNumber | Category::OtherNumber => true,
        Category::OtherLetter => NUMERIC_LETTERS.contains(character),
        _ => false,
    }
}

#[inline]
pub fn is_alphanumeric(character: char) -> bool {
    is_alpha(character) || is_numeric(character)
}

pub fn is_identifier_start(character: char) -> bool {
    character == '_' || (unicode_ident::is_xid_start(character) && is_assigned(character))
}

pub fn is_identifier_part(character: char) -> bool {
    let was_admitted_later = matches!(character, '\u{200c}' | '\u{200d}' | '\u{30fb}' | '\u{ff65}');
    unicode_ident::is_xid_continue(character) && is_assigned(character) && !was_admitted_later
}

#[inline]
pub fn is_lower(character: char) -> bool {
    match character {
        '\0'..='\x7f' => character.is_ascii_lowercase(),
        // Later versions of Unicode changed their minds about these.
        '\u{295}' => true,
        '\u{10fc}' | '\u{a7f2}'..='\u{a7f4}' | '\u{ab69}' => false,
        _ => character.is_lowercase() && is_assigned(character),
    }
}

#[inline]
pub fn is_upper(character: char) -> bool {
    character.is_uppercase() && (character.is_ascii() || is_assigned(character))
}

/// A digraph such as `ǅ`, which is neither upper nor lower case.
#[inline]
pub fn is_title(character: char) -> bool {
    !character.is_ascii() && category(character) == Category::TitlecaseLetter
}

#[inline]
pub fn is_cased(character: char) -> bool {
    is_lower(character) || is_upper(character) || is_title(character)
}

/// Whether it is skipped in deciding that a sigma ends its word.
pub fn is_case_ignorable(character: char) -> bool {
    use Category::*;
    const INSIDE_WORDS: &str = "'.:\u{b7}\u{387}\u{55f}\u{5f4}\u{2018}\u{2019}\u{2024}\u{2027}\
        \u{fe13}\u{fe52}\u{fe55}\u{ff07}\u{ff0e}\u{ff1a}";
    let class = category(character);
    matches!(class, NonspacingMark | EnclosingMark | Format | ModifierLetter | ModifierSymbol)
        || INSIDE_WORDS.contains(character)
}

fn if_assigned(character: char, mapped: Mapped) -> Mapped {
    let is_known = is_assigned(character) && mapped.iter().copied().all(is_assigned);
    if is_known { mapped } else { smallvec![character] }
}

pub fn to_lower(character: char) -> Mapped {
    if_assigned(character, character.to_lowercase().collect())
}

pub fn to_upper(character: char) -> Mapped {
    if_assigned(character, character.to_uppercase().collect())
}

/// Upper case, except for Georgian, the digraphs, the ligatures and the Greek iota subscript.
pub fn to_title(character: char) -> Mapped {
    let code = u32::from(character);
    let single = |code| smallvec![char::from_u32(code).unwrap_or(character)];
    let mut upper = to_upper(character);
    match code {
        0x149 => upper,
        0x1c4..=0x1cc => single(code - (code - 0x1c4) % 3 + 1),
        0x1f1..=0x1f3 => single(0x1f2),
        0x10d0..=0x10ff => single(code),
        0x1f80..=0x1faf => single(code | 8),
        0x1fb3 | 0x1fbc | 0x1fc3 | 0x1fcc | 0x1ff3 | 0x1ffc => single(code & !0xf | 0xc),
        _ => {
            for rest in upper.iter_mut().skip(1) {
                *rest = if *rest == '\u{399}' { '\u{345}' } else { to_lower(*rest)[0] };
            }
            upper
        }
    }
}

/// Case folding is a round trip through upper case, except for the dotless i and for Cherokee.
pub fn to_folded(character: char) -> Mapped {
    match character {
        '\u{131}' => smallvec![character],
        '\u{13a0}'..='\u{13fd}' | '\u{ab70}'..='\u{abbf}' => to_upper(character),
        _ => to_lower(character).into_iter().flat_map(to_upper).flat_map(to_lower).collect(),
    }
}
