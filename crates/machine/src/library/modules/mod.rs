//! The modules that a program can import. Each is written in the agent language, over natives.

mod binary;
mod collections;
mod hashlib;
pub mod json;
mod records;
mod unicodedata;

pub use collections::ring::next_of_deque;

use super::Native;

pub const NATIVES: &[&[Native]] = &[
    binary::binascii::NATIVES,
    binary::structs::NATIVES,
    binary::zlib::NATIVES,
    unicodedata::NATIVES,
    hashlib::NATIVES,
    json::NATIVES,
    records::NATIVES,
    collections::NATIVES,
    collections::ring::NATIVES,
];

pub fn source(name: &str) -> Option<&'static str> {
    Some(match name {
        "collections.abc" => include_str!("collections/abc.py"),
        "_mixins" => concat!(
            include_str!("collections/mixins.py"),
            include_str!("collections/mapping_mixins.py")
        ),
        "_records" => include_str!("records.py"),
        "collections" => concat!(
            include_str!("collections/mappings.py"),
            include_str!("collections/deque.py"),
            include_str!("collections/ordered.py"),
            include_str!("collections/wrappers.py")
        ),
        "copy" => include_str!("copy.py"),
        "dataclasses" => include_str!("dataclasses.py"),
        "typing" => concat!(include_str!("typing/hints.py"), include_str!("typing/classes.py")),
        "array" => include_str!("binary/array.py"),
        "binascii" => include_str!("binary/binascii.py"),
        "struct" => include_str!("binary/struct.py"),
        "zlib" => include_str!("binary/zlib.py"),
        "cmath" => include_str!("cmath.py"),
        "unicodedata" => include_str!("unicodedata.py"),
        "hashlib" => include_str!("hashlib.py"),
        "json" => include_str!("json/json.py"),
        "math" => super::number::math::SOURCE,
        "bisect" => include_str!("bisect.py"),
        "functools" => include_str!("functools.py"),
        "heapq" => include_str!("heapq.py"),
        "itertools" => include_str!("itertools.py"),
        "operator" => include_str!("operator.py"),
        "string" => include_str!("string.py"),
        "waypoint" => include_str!("../../agent/waypoint.py"),
        _ => return None,
    })
}
