//! The modules that we write ourselves, in the agent language over natives. Most stand for CPython's C modules. The
//! compiler has CPython's own source for the rest of the standard library.

mod binary;
pub mod collections;
mod copy;
mod csv;
pub mod datetime;
pub mod decimal;
mod hashlib;
mod heapq;
pub mod itertools;
mod itertools_steps;
pub mod json;
mod operator;
mod random;
pub mod record_order;
pub mod records;
mod shortcuts;
mod sre;
mod unicodedata;

pub use collections::ring::{length_of_deque, next_of_deque};
pub use shortcuts::{cache_hit, remembered_by_abc};

use super::Native;

pub const NATIVES: &[&[Native]] = &[
    binary::binascii::NATIVES,
    binary::structs::NATIVES,
    binary::zlib::NATIVES,
    unicodedata::NATIVES,
    decimal::NATIVES,
    hashlib::NATIVES,
    itertools::NATIVES,
    json::NATIVES,
    random::NATIVES,
    records::NATIVES,
    sre::NATIVES,
    collections::NATIVES,
    collections::ring::NATIVES,
];

pub const SHORTCUTS: &[super::shortcut::Shortcuts] = &[
    super::quick::PRELUDE_SHORTCUTS,
    copy::SHORTCUTS,
    csv::SHORTCUTS,
    csv::IO_SHORTCUTS,
    heapq::SHORTCUTS,
    heapq::BISECT_SHORTCUTS,
    itertools_steps::SHORTCUTS,
    operator::SHORTCUTS,
    shortcuts::ABC_SHORTCUTS,
    shortcuts::COLLECTION_SHORTCUTS,
    shortcuts::COUNTER_SHORTCUTS,
    operator::FUNCTION_SHORTCUTS,
    shortcuts::RECORD_SHORTCUTS,
    sre::SHORTCUTS,
    sre::FUNCTION_SHORTCUTS,
    datetime::SHORTCUTS,
    datetime::ZONE_SHORTCUTS,
    decimal::SHORTCUTS,
    decimal::GENERAL_SHORTCUTS,
];

pub fn source(name: &str) -> Option<&'static str> {
    Some(match name {
        "_abc" => include_str!("abc.py"),
        "_ast" => include_str!("syntax/nodes.py"),
        "_blake2" => include_str!("blake2.py"),
        "_codecs" => include_str!("codecs.py"),
        "_collections" => concat!(
            include_str!("collections/mappings.py"),
            include_str!("collections/deque.py"),
            include_str!("collections/ordered.py")
        ),
        "_contextvars" => include_str!("contextvars.py"),
        "_csv" => include_str!("csv.py"),
        "_expressions" => include_str!("syntax/parser.py"),
        "_functools" => include_str!("functools.py"),
        "_heapq" => include_str!("heapq.py"),
        "_internals" => include_str!("system/internals.py"),
        "_operator" => include_str!("operator.py"),
        "_files" => include_str!("system/files.py"),
        "_random" => include_str!("random.py"),
        "_records" => include_str!("records.py"),
        "_shake" => include_str!("shake.py"),
        "_signatures" => include_str!("signatures/table.py"),
        "_sre" => include_str!("sre/sre.py"),
        "_string" => include_str!("string.py"),
        "_thread" => include_str!("system/thread.py"),
        "_unicode_tables" => include_str!("unicode/tables.py"),
        "_waypoint_sql" => include_str!("../../agent/sql.py"),
        "_weakref" => include_str!("system/weakref.py"),
        "asyncio" => include_str!("system/asyncio.py"),
        "atexit" => include_str!("system/atexit.py"),
        "dataclasses" => include_str!("dataclasses.py"),
        "array" => include_str!("binary/array.py"),
        "binascii" => include_str!("binary/binascii.py"),
        "struct" => include_str!("binary/struct.py"),
        "zlib" => include_str!("binary/zlib.py"),
        "_fastdecimal" => include_str!("decimal/decimal.py"),
        "cmath" => include_str!("cmath.py"),
        "unicodedata" => include_str!("unicodedata.py"),
        "encodings" => include_str!("encodings.py"),
        "errno" => include_str!("system/errno.py"),
        "gc" => include_str!("system/gc.py"),
        "hashlib" => include_str!("hashlib.py"),
        "importlib" => include_str!("importlib/init.py"),
        "importlib.machinery" => include_str!("importlib/machinery.py"),
        "importlib.metadata" => include_str!("importlib/metadata.py"),
        "importlib.util" => include_str!("importlib/util.py"),
        "importlib.resources" => include_str!("importlib/resources.py"),
        "io" => concat!(include_str!("io/io.py"), include_str!("io/buffered.py")),
        "itertools" => include_str!("itertools.py"),
        "json" => include_str!("json/json.py"),
        "json.decoder" => include_str!("json/decoder.py"),
        "linecache" => include_str!("system/linecache.py"),
        "locale" => include_str!("system/locale.py"),
        "math" => super::number::math::SOURCE,
        "multiprocessing" => include_str!("system/multiprocessing.py"),
        "os" => include_str!("system/os.py"),
        "pkgutil" => include_str!("importlib/pkgutil.py"),
        "pyexpat" => concat!(include_str!("xml/pyexpat.py"), include_str!("xml/doctype.py")),
        "sys" => include_str!("system/sys.py"),
        "time" => include_str!("system/time.py"),
        "waypoint" => {
            concat!(
                include_str!("../../agent/waypoint.py"),
                include_str!("../../agent/lending.py"),
                include_str!("../../agent/returning.py"),
                include_str!("../../agent/outside.py")
            )
        }
        "zoneinfo._tzpath" => include_str!("system/tzpath.py"),
        _ => return None,
    })
}
