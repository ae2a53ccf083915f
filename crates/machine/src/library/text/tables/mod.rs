//! The encodings that are only tables: CPython's code pages, and its East Asian encodings that have no state.
//!
//! `make.py` writes `codecs.bin` by asking CPython, because the web's tables, which crates have, differ from its.
//! For each encoding the file has its names and then its compressed entries, each after a length of four bytes.
//! An entry is its use, the length of its sequence, the sequence in three bytes, and its character in two.
//! The entries are stored a column at a time.

use std::io::Read;
use std::sync::{LazyLock, OnceLock};

use foldhash::HashMap;

use super::encoding::Problem;

const ENTRY_BYTES: usize = 7;
/// The uses of an entry. The last is for a sequence that only begins a character.
const BOTH_WAYS: u8 = 0;
const DECODES: u8 = 1;
const ENCODES: u8 = 2;
const BEGINS: u8 = 3;

/// A length, and so many bytes with zeros after them.
type Sequence = [u8; 4];

pub struct Table {
    /// The first is the one that errors show.
    names: &'static str,
    compressed: &'static [u8],
    maps: OnceLock<Maps>,
}

#[derive(Default)]
struct Maps {
    /// `None` if more bytes must follow.
    characters: HashMap<Sequence, Option<char>>,
    sequences: HashMap<char, Sequence>,
    is_multibyte: bool,
}

static TABLES: LazyLock<Vec<Table>> = LazyLock::new(|| {
    let mut rest: &[u8] = include_bytes!("codecs.bin");
    let mut part = move || {
        let length = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?);
        rest.split_off(..length as usize)
    };
    let table = || {
        Some(Table {
            names: str::from_utf8(part()?).ok()?,
            compressed: part()?,
            maps: OnceLock::new(),
        })
    };
    std::iter::from_fn(table).collect()
});

impl PartialEq for Table {
    fn eq(&self, other: &Table) -> bool {
        self.names == other.names
    }
}

impl Table {
    pub fn named(name: &str) -> Option<&'static Table> {
        static BY_NAME: LazyLock<HashMap<&str, &Table>> = LazyLock::new(|| {
            TABLES.iter().flat_map(|it| it.names.split(' ').map(move |name| (name, it))).collect()
        });
        BY_NAME.get(name).copied()
    }

    fn maps(&self) -> &Maps {
        self.maps.get_or_init(|| {
            let (mut maps, mut columns) = (Maps::default(), Vec::new());
            let mut reader = flate2::read::ZlibDecoder::new(self.compressed);
            reader.read_to_end(&mut columns).expect("the file is intact");
            let count = columns.len() / ENTRY_BYTES;
            for entry in 0..count {
                let [usage, sequence @ .., high, low]: [u8; ENTRY_BYTES] =
                    std::array::from_fn(|column| columns[column * count + entry]);
                let character = char::from_u32(u16::from_be_bytes([high, low]).into());
                if matches!(usage, BOTH_WAYS | DECODES | BEGINS) {
                    maps.characters.insert(sequence, character.filter(|_| usage != BEGINS));
                }
                if matches!(usage, BOTH_WAYS | ENCODES) {
                    maps.sequences.extend(character.map(|it| (it, sequence)));
                }
                maps.is_multibyte |= usage == BEGINS;
            }
            maps
        })
    }

    pub fn encode(&self, character: char) -> Option<&[u8]> {
        let [length, bytes @ ..] = self.maps().sequences.get(&character)?;
        bytes.get(..usize::from(*length))
    }

    /// Decodes from `start` to the end, or to the first bytes that mean nothing.
    pub fn decode(&self, bytes: &[u8], mut start: usize, out: &mut String) -> Option<Problem> {
        let (characters, mut sequence) = (&self.maps().characters, Sequence::default());
        for (end, byte) in (start + 1..).zip(&bytes[start..]) {
            sequence[0] += 1;
            sequence[end - start] = *byte;
            match characters.get(&sequence) {
                None => return Some(self.problem(start..start + 1)),
                Some(None) => continue,
                Some(Some(character)) => out.push(*character),
            }
            (start, sequence) = (end, Sequence::default());
        }
        let reason = "incomplete multibyte sequence";
        (start < bytes.len()).then(|| Problem { reason, ..self.problem(start..bytes.len()) })
    }

    pub fn problem(&self, range: std::ops::Range<usize>) -> Problem {
        match (self.is_multibyte(), self.names.split(' ').next()) {
            (true, Some(encoding)) => {
                Problem { encoding, range, reason: "illegal multibyte sequence" }
            }
            _ => Problem { encoding: "charmap", range, reason: "character maps to <undefined>" },
        }
    }

    pub fn is_multibyte(&self) -> bool {
        self.maps().is_multibyte
    }
}
