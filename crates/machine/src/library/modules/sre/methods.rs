//! The shortcuts of patterns and matches, for plain strings. `sre.py` says what their slots hold.

use smallvec::SmallVec;

use super::{FULL_MATCH, MATCH, MATCH_PAST_EMPTY, Marks, SEARCH, SEARCH_PAST_EMPTY, marks};
use crate::heap::{Dict, Heap, Object};
use crate::library::shortcut::{Known, Shortcuts, require};
use crate::library::text::{offset, part};
use crate::types::Type;
use crate::value::Value;

pub const SHORTCUTS: Shortcuts = (
    "_sre",
    &[
        ("Pattern.match", |heap, args| find(heap, args, MATCH)),
        ("Pattern.fullmatch", |heap, args| find(heap, args, FULL_MATCH)),
        ("Pattern.search", |heap, args| find(heap, args, SEARCH)),
        ("Pattern.findall", find_all),
        ("Pattern.split", split),
        ("Pattern.sub", |heap, args| Some(substitute(heap, args)?[0])),
        ("Pattern.subn", |heap, args| {
            substitute(heap, args).and_then(|it| heap.new_tuple(it).ok())
        }),
        ("_search", |heap, args| Search::new(heap, args)?.store(heap)),
        ("_new_match", |heap, args| new_match(heap, *args.first()?, *args.get(1)?)),
        ("_Scanner.match", |heap, args| scan(heap, *args.first()?, [MATCH, MATCH_PAST_EMPTY])),
        ("_Scanner.search", |heap, args| scan(heap, *args.first()?, [SEARCH, SEARCH_PAST_EMPTY])),
        ("Match.__getitem__", group),
        ("Match.group", |heap, args| {
            require(heap.items(*args.get(2)?).ok()?.is_empty()).and_then(|()| group(heap, args))
        }),
        ("Match.groups", |heap, args| {
            groups(heap, args).and_then(|it| heap.new_tuple(&it[..]).ok())
        }),
        ("Match.groupdict", group_dict),
        ("Match.start", |heap, args| Some(span(heap, args)?.1[0])),
        ("Match.end", |heap, args| Some(span(heap, args)?.1[1])),
        ("Match.span", |heap, args| heap.new_tuple(span(heap, args)?.1).ok()),
    ],
);

pub const FUNCTION_SHORTCUTS: Shortcuts = ("re", &[("_compile", cached_pattern)]);

/// Making one piece of a result.
const PIECE_FUEL: usize = 4;
const EMPTY: Value = Value::name("");

fn cached_pattern(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[pattern, flags] = args else { return None };
    heap.exact_str(&pattern)?;
    require(flags.as_int().is_some() || heap.has_class(flags, Known::RegexFlag))?;
    let key = [Value::builtin_type(Type::Str), pattern, heap.plain(flags).ok()?];
    let key = heap.new_tuple(key).ok()?;
    heap.lookup(heap.dict(heap.known(Known::PatternCache)?).ok()?, key).ok()?
}

/// What all the matches of one search have in common.
#[derive(Clone, Copy)]
struct Search {
    pattern: Value,
    code: Value,
    groups: usize,
    text: Value,
    start: usize,
    end: usize,
}

impl Search {
    fn new(heap: &Heap, args: &[Value]) -> Option<Search> {
        let &[pattern, text, start, end] = args else { return None };
        heap.exact_str(&text)?;
        require(heap.slot(pattern, "_kind")? == Value::builtin_type(Type::Str))?;
        let length = offset::length::<str>(heap, text).ok()? as i64;
        let clamp = |it: Value| Some(it.as_int()?.clamp(0, length) as usize);
        let (code, groups) = (heap.slot(pattern, "_code")?, index(heap.slot(pattern, "_groups")?)?);
        Some(Search { pattern, code, groups, text, start: clamp(start)?, end: clamp(end)? })
    }

    fn of_whole(heap: &Heap, pattern: Value, text: Value) -> Option<Search> {
        Search::new(heap, &[pattern, text, Value::int(0), Value::int(i64::MAX)])
    }

    fn store(self, heap: &mut Heap) -> Option<Value> {
        let Search { pattern, text, start, end, .. } = self;
        heap.new_tuple([pattern, text, text, Value::count(start), Value::count(end)]).ok()
    }

    fn marks_from(self, heap: &Heap, start: usize, mode: usize) -> Option<Option<Marks>> {
        marks(heap, [self.code, self.text], self.groups, start..self.end, mode).ok()
    }

    /// Visits so many matches, or all if that is zero, and counts them.
    fn for_each(
        self,
        heap: &mut Heap,
        most: usize,
        mut visit: impl FnMut(&mut Heap, &[Value]) -> Option<()>,
    ) -> Option<usize> {
        let (mut start, mut mode, mut count) = (self.start, SEARCH, 0);
        while (most == 0 || count < most)
            && let Some(marks) = self.marks_from(heap, start, mode)?
        {
            heap.pay(PIECE_FUEL * (1 + self.groups))?;
            visit(heap, &marks)?;
            mode = if marks[0] == marks[1] { SEARCH_PAST_EMPTY } else { SEARCH };
            (start, count) = (index(marks[1])?, count + 1);
        }
        Some(count)
    }
}

#[inline(always)]
fn index(number: Value) -> Option<usize> {
    number.as_int()?.try_into().ok()
}

/// The bytes between two positions in the text.
#[inline]
fn bytes_between(heap: &Heap, text: Value, span: [Value; 2]) -> Option<std::ops::Range<usize>> {
    let length = offset::length::<str>(heap, text).ok()?;
    let offset = |position| offset::offset::<str>(heap, text, length, index(position)?).ok();
    Some(offset(span[0])?..offset(span[1])?).filter(|it| it.start <= it.end)
}

/// The text of a group, or the default if it took no part in the match.
#[inline]
fn piece(heap: &mut Heap, text: Value, span: [Value; 2], default: Value) -> Option<Value> {
    if span[0].as_int()? < 0 {
        return Some(default);
    }
    if let Some(Object::Str { text, chars }) = heap.peek(text)
        && *chars == text.len()
        && let Some(short) =
            Value::short_if_ascii(text.as_bytes().get(index(span[0])?..index(span[1])?)?)
    {
        return Some(short);
    }
    part::<str>(heap, text, bytes_between(heap, text, span)?).ok()
}

type Pieces = SmallVec<[Value; 8]>;

fn group_texts(heap: &mut Heap, text: Value, marks: &[Value], default: Value) -> Option<Pieces> {
    let mut pieces = Pieces::new();
    for span in marks.as_chunks().0.get(1..)? {
        pieces.push(piece(heap, text, *span, default)?);
    }
    Some(pieces)
}

fn find(heap: &mut Heap, args: &[Value], mode: usize) -> Option<Value> {
    let search = Search::new(heap, args)?;
    let Some(marks) = search.marks_from(heap, search.start, mode)? else {
        return Some(Value::NONE);
    };
    let (search, marks) = (search.store(heap)?, heap.new_tuple(&marks[..]).ok()?);
    new_match(heap, search, marks)
}

fn new_match(heap: &mut Heap, search: Value, marks: Value) -> Option<Value> {
    let names = const { [Value::name("_search"), Value::name("_marks")] };
    heap.with_slots(heap.known(Known::Match)?, vec![(names[0], search), (names[1], marks)])
}

fn scan(heap: &mut Heap, scanner: Value, modes: [usize; 2]) -> Option<Value> {
    let common = heap.slot(scanner, "_search")?;
    let &[pattern, _, text, start, end] = heap.items(common).ok()? else { return None };
    let search = Search::new(heap, &[pattern, text, start, end])?;
    let mode = modes[usize::from(heap.slot(scanner, "_was_empty")? == Value::TRUE)];
    let Some(marks) = search.marks_from(heap, index(heap.slot(scanner, "_start")?)?, mode)? else {
        return heap.set_slot(scanner, "_start", Value::NONE).and(Some(Value::NONE));
    };
    let found = heap.new_tuple(&marks[..]).ok().and_then(|it| new_match(heap, common, it))?;
    heap.set_slot(scanner, "_start", marks[1])?;
    heap.set_slot(scanner, "_was_empty", Value::bool(marks[0] == marks[1])).and(Some(found))
}

fn find_all(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let (search, found) = (Search::new(heap, args)?, heap.new_list(Vec::new()).ok()?);
    search.for_each(heap, 0, |heap, marks| {
        let item = match search.groups {
            0 | 1 => piece(heap, search.text, marks.as_chunks().0[search.groups], EMPTY)?,
            _ => group_texts(heap, search.text, marks, EMPTY)
                .and_then(|it| heap.new_tuple(&it[..]).ok())?,
        };
        heap.append(found, item).ok()
    })?;
    Some(found)
}

fn split(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[pattern, text, most] = args else { return None };
    let (search, mut done) = (Search::of_whole(heap, pattern, text)?, Value::int(0));
    let pieces = heap.new_list(Vec::new()).ok()?;
    search.for_each(heap, index(most)?, |heap, marks| {
        let before = [std::mem::replace(&mut done, marks[1]), marks[0]];
        [&before].into_iter().chain(&marks.as_chunks().0[1..]).try_for_each(|span| {
            piece(heap, text, *span, Value::NONE).and_then(|it| heap.append(pieces, it).ok())
        })
    })?;
    let rest = piece(heap, text, [done, Value::count(search.end)], EMPTY)?;
    heap.append(pieces, rest).ok().and(Some(pieces))
}

enum Part {
    Byte(u8),
    Group(usize),
}

/// A replacement whose only escapes are the usual ones.
fn template(heap: &Heap, search: Search, mut rest: &[u8]) -> Option<SmallVec<[Part; 16]>> {
    heap.pay(rest.len())?;
    heap.reserve(rest.len() * size_of::<Part>()).ok()?;
    let mut parts = SmallVec::new();
    loop {
        let part;
        (part, rest) = match rest {
            [] => return Some(parts),
            [b'\\', b'\\', rest @ ..] => (Part::Byte(b'\\'), rest),
            [b'\\', b'n', rest @ ..] => (Part::Byte(b'\n'), rest),
            [b'\\', b'1'..=b'9', b'0'..=b'9', ..] => return None,
            [b'\\', digit @ b'1'..=b'9', rest @ ..] => (Part::Group((digit - b'0').into()), rest),
            [b'\\', b'g', b'<', digit @ b'0'..=b'9', b'>', rest @ ..] => {
                (Part::Group((digit - b'0').into()), rest)
            }
            [b'\\', b'g', b'<', rest @ ..] => {
                let (name, rest) = rest.split_at(rest.iter().position(|it| *it == b'>')?);
                let name = Value::short_if_ascii(name)?;
                (Part::Group(number_of(heap, search.pattern, name)?), &rest[1..])
            }
            [b'\\', ..] => return None,
            [byte, rest @ ..] => (Part::Byte(*byte), rest),
        };
        require(!matches!(part, Part::Group(group) if group > search.groups))?;
        parts.push(part);
    }
}

/// The new text, and the number of replacements.
fn substitute(heap: &mut Heap, args: &[Value]) -> Option<[Value; 2]> {
    let &[pattern, replacement, text, most] = args else { return None };
    let search = Search::of_whole(heap, pattern, text)?;
    let parts = template(heap, search, heap.exact_str(&replacement)?)?;
    let (mut new, mut done) = (Vec::new(), Value::int(0));
    let copy = |heap: &Heap, new: &mut Vec<u8>, span: [Value; 2]| {
        if span[0].as_int()? >= 0 {
            let bytes = heap.exact_str(&text)?.get(bytes_between(heap, text, span)?)?;
            heap.charge_bytes(bytes.len()).and(heap.reserve(new.len() + bytes.len())).ok()?;
            new.extend_from_slice(bytes);
        }
        Some(())
    };
    let count = search.for_each(heap, index(most)?, |heap, marks| {
        heap.pay(parts.len())?;
        copy(heap, &mut new, [std::mem::replace(&mut done, marks[1]), marks[0]])?;
        for part in &parts {
            match *part {
                Part::Byte(byte) => new.push(byte),
                Part::Group(group) => copy(heap, &mut new, marks.as_chunks().0[group])?,
            }
        }
        Some(())
    })?;
    if count == 0 {
        return Some([text, Value::int(0)]);
    }
    copy(heap, &mut new, [done, Value::count(search.end)])?;
    Some([heap.new_str(String::from_utf8(new).ok()?).ok()?, Value::count(count)])
}

/// A match's pattern, text and marks.
#[inline]
fn read_match(heap: &Heap, found: Value) -> Option<(Value, Value, &[Value])> {
    let &[pattern, _, text, ..] = heap.items(heap.slot(found, "_search")?).ok()? else {
        return None;
    };
    heap.exact_str(&text)?;
    Some((pattern, text, heap.items(heap.slot(found, "_marks")?).ok()?))
}

fn number_of(heap: &Heap, pattern: Value, name: Value) -> Option<usize> {
    heap.exact_str(&name)?;
    index(heap.lookup(heap.dict(heap.slot(pattern, "_numbers")?).ok()?, name).ok()??)
}

/// The text of a match, and the span of one of its groups.
#[inline]
fn span(heap: &Heap, args: &[Value]) -> Option<(Value, [Value; 2])> {
    let &[found, group, ..] = args else { return None };
    let (pattern, text, marks) = read_match(heap, found)?;
    let group = index(group).or_else(|| number_of(heap, pattern, group))?;
    Some((text, *marks.as_chunks().0.get(group)?))
}

fn group(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let (text, span) = span(heap, args)?;
    heap.pay(PIECE_FUEL)?;
    piece(heap, text, span, Value::NONE)
}

fn groups(heap: &mut Heap, args: &[Value]) -> Option<Pieces> {
    let &[found, default] = args else { return None };
    let (_, text, marks) = read_match(heap, found)?;
    heap.pay(PIECE_FUEL * marks.len() / 2)?;
    let marks = Marks::from_slice(marks);
    group_texts(heap, text, &marks, default)
}

fn group_dict(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let texts = groups(heap, args)?;
    let numbers = heap.dict(heap.slot(read_match(heap, args[0])?.0, "_numbers")?).ok()?;
    heap.charge_for_index(numbers).ok()?;
    let entry = |(name, number)| Some((name, *texts.get(index(number)?.checked_sub(1)?)?));
    let entries = numbers.iter().map(entry).collect::<Option<_>>()?;
    heap.allocate(Object::Dict(Dict::from_entries(entries))).ok()
}
