//! The native part of `_sre`, the engine behind `re`. CPython's own `re` compiles the patterns.
//!
//! A native finds one match. What loops over matches is in `sre.py`, so an agent can hop from
//! inside the callback of `sub`. `methods.rs` has shortcuts for the cases that call nothing.

mod classes;
mod matcher;
mod methods;

use smallvec::SmallVec;

use self::classes::{Case, in_set};
use self::matcher::Matcher;
pub use self::methods::{FUNCTION_SHORTCUTS, SHORTCUTS};
use crate::error::Result;
use crate::heap::Heap;
use crate::library::text::offset;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::function("sre.find", find),
    Native::function("sre.lower", |_, args| {
        let [code, is_unicode] = args.exactly()?;
        let case = if is_unicode == Value::TRUE { Case::Unicode } else { Case::Ascii };
        Ok(Value::int(case.lower(number(args, code)? as u32).into()))
    }),
    Native::function("sre.is_cased", |_, args| {
        let [code, is_unicode] = args.exactly()?;
        let case = if is_unicode == Value::TRUE { Case::Unicode } else { Case::Ascii };
        let code = number(args, code)? as u32;
        Ok(Value::bool(case.lower(code) != code || case.upper(code) != code))
    }),
];

/// The instructions, numbered as `OPCODES` is in `re._constants`.
mod op {
    macro_rules! numbered {
        ($($name:ident $number:literal)*) => { $(pub const $name: u32 = $number;)* };
    }

    numbered! {
        SUCCESS 1 ANY 2 ANY_ALL 3 ASSERT 4 ASSERT_NOT 5 AT 6 BRANCH 7 CATEGORY 8 CHARSET 9 BIGCHARSET 10
        GROUPREF 11 GROUPREF_EXISTS 12 IN 13 INFO 14 JUMP 15 LITERAL 16 MARK 17 MAX_UNTIL 18 MIN_UNTIL 19
        NOT_LITERAL 20 NEGATE 21 RANGE 22 REPEAT 23 REPEAT_ONE 24 MIN_REPEAT_ONE 26 ATOMIC_GROUP 27
        POSSESSIVE_REPEAT 28 POSSESSIVE_REPEAT_ONE 29
        GROUPREF_IGNORE 30 IN_IGNORE 31 LITERAL_IGNORE 32 NOT_LITERAL_IGNORE 33
        GROUPREF_LOC_IGNORE 34 IN_LOC_IGNORE 35 LITERAL_LOC_IGNORE 36 NOT_LITERAL_LOC_IGNORE 37
        GROUPREF_UNI_IGNORE 38 IN_UNI_IGNORE 39 LITERAL_UNI_IGNORE 40 NOT_LITERAL_UNI_IGNORE 41
        RANGE_UNI_IGNORE 42
    }
}

/// The flags of an `INFO` instruction that say how every match starts.
const HAS_PREFIX: u32 = 1;
const HAS_SET: u32 = 4;

/// Looking for one byte.
const BYTES_PER_STEP: usize = 16;

/// The modes of [`find`], which `sre.py` names too.
const MATCH: usize = 0;
const FULL_MATCH: usize = 1;
const SEARCH: usize = 2;
const SEARCH_PAST_EMPTY: usize = 3;
const MATCH_PAST_EMPTY: usize = 4;

/// A compiled pattern, in words of 32 bits.
#[derive(Clone, Copy)]
struct Code<'a>(&'a [[u8; 4]]);

impl Code<'_> {
    #[inline]
    fn word(self, pc: usize) -> u32 {
        self.0.get(pc).map_or(0, |word| u32::from_le_bytes(*word))
    }
}

/// The text up to where matching must end.
#[derive(Clone, Copy)]
struct Subject<'a> {
    bytes: &'a [u8],
    /// The same, if it is a string in which some character takes more than a byte.
    wide: Option<&'a str>,
}

impl Subject<'_> {
    /// The character that starts here, and where it ends.
    #[inline]
    fn after(self, at: usize) -> Option<(u32, usize)> {
        match (*self.bytes.get(at)?, self.wide) {
            (128.., Some(text)) => {
                text.get(at..)?.chars().next().map(|it| (it.into(), at + it.len_utf8()))
            }
            (byte, _) => Some((byte.into(), at + 1)),
        }
    }

    /// The character that ends here, and where it starts.
    #[inline]
    fn before(self, at: usize) -> Option<(u32, usize)> {
        match (*self.bytes.get(at.checked_sub(1)?)?, self.wide) {
            (128.., Some(text)) => {
                text.get(..at)?.chars().next_back().map(|it| (it.into(), at - it.len_utf8()))
            }
            (byte, _) => Some((byte.into(), at - 1)),
        }
    }

    /// How many characters `to` is after `from`.
    #[inline]
    fn distance(self, heap: &Heap, from: usize, to: usize) -> Result<i64> {
        let Some(text) = self.wide else { return Ok(to as i64 - from as i64) };
        heap.charge_bytes(from.abs_diff(to))?;
        let count = text.get(from.min(to)..from.max(to)).map_or(0, |it| it.chars().count()) as i64;
        Ok(if to < from { -count } else { count })
    }
}

fn number(args: Args<'_>, value: Value) -> Result<usize> {
    value.as_int().and_then(|it| it.try_into().ok()).ok_or_else(|| args.error("needs a count"))
}

/// `find(code, groups, string, start, end, mode)`: `None`, or a tuple of the start and end of the match and of
/// each group, followed by the number of the last group.
fn find(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [code, groups, string, start, end, mode] = args.exactly()?;
    let (groups, start, end) = (number(args, groups)?, number(args, start)?, number(args, end)?);
    let operands = [code, machine.heap.plain(string)?];
    let marks = marks(&machine.heap, operands, groups, start..end, number(args, mode)?)?;
    marks.map_or(Ok(Value::NONE), |marks| machine.heap.new_tuple(&marks[..]))
}

type Marks = SmallVec<[Value; 11]>;

fn marks(
    heap: &Heap,
    [code, string]: [Value; 2],
    groups: usize,
    std::ops::Range { start, end }: std::ops::Range<usize>,
    mode: usize,
) -> Result<Option<Marks>> {
    let (subject, first) = match heap.bytes_like(string)? {
        Some(bytes) => (Subject { bytes: &bytes[..end.min(bytes.len())], wide: None }, start),
        None => {
            let (text, length) = (heap.str(&string)?, offset::length::<str>(heap, string)?);
            let offset = |position| offset::offset::<str>(heap, string, length, position);
            let part = &text[..offset(end)?];
            (
                Subject { bytes: part.as_bytes(), wide: (text.len() > length).then_some(part) },
                offset(start)?,
            )
        }
    };
    heap.charge(groups)?;
    heap.reserve(groups.saturating_mul(64))?;
    let code = Code(heap.buffer(code)?.as_chunks().0);
    let mut matcher = Matcher::new(heap, code, subject, groups);
    let found = search(&mut matcher, code, subject, first, mode);
    matcher.pay()?;
    let Some((from, to)) = found? else { return Ok(None) };
    let base = start as i64 + subject.distance(heap, first, from)?;
    let mut numbers = Marks::from_elem(Value::int(-1), 2 * groups + 3);
    for (group, pair) in (0u32..).zip(numbers.as_chunks_mut().0) {
        let span = group.checked_sub(1).map_or(Some((from, to)), |group| matcher.group(group));
        if let Some((start, end)) = span {
            let position =
                |mark| subject.distance(heap, from, mark).map(|it| Value::int(base + it));
            *pair = [position(start)?, position(end)?];
        }
    }
    numbers[2 * groups + 2] =
        matcher.last_group.map_or(Value::NONE, |group| Value::int(group.into()));
    Ok(Some(numbers))
}

fn search(
    matcher: &mut Matcher,
    code: Code,
    subject: Subject,
    first: usize,
    mode: usize,
) -> Result<Option<(usize, usize)>> {
    let may_end_at = |end| match mode {
        FULL_MATCH => end == subject.bytes.len(),
        SEARCH_PAST_EMPTY | MATCH_PAST_EMPTY => end != first,
        _ => true,
    };
    let (flags, body) =
        if code.word(0) == op::INFO { (code.word(2), 1 + code.word(1) as usize) } else { (0, 0) };
    let is_anchored = matches!(mode, MATCH | FULL_MATCH | MATCH_PAST_EMPTY)
        || code.word(body) == op::AT && matches!(code.word(body + 1), 0 | 2);
    let first_test = matcher.first_test(body);
    let mut at = first;
    while at <= subject.bytes.len() {
        if !is_anchored
            && flags & HAS_PREFIX != 0
            && let first @ ..128 = code.word(7)
        {
            let rest = &subject.bytes[at..];
            let passed = memchr::memchr(first as u8, rest).unwrap_or(rest.len());
            (at, matcher.steps) = (at + passed, matcher.steps + passed / BYTES_PER_STEP);
        }
        let next = subject.after(at);
        let may_start = match next {
            _ if is_anchored => true,
            _ if flags & (HAS_PREFIX | HAS_SET) == 0 => {
                first_test.is_none_or(|pc| matcher.passes(pc, at))
            }
            None => false,
            Some((character, _)) if flags & HAS_PREFIX != 0 => character == code.word(7),
            Some((character, _)) => in_set(code, 5, character, &mut matcher.steps),
        };
        if may_start && let Some(end) = matcher.run(at, may_end_at)? {
            return Ok(Some((at, end)));
        }
        matcher.count_step()?;
        let Some((_, next)) = next.filter(|_| !is_anchored) else { break };
        at = next;
    }
    Ok(None)
}
