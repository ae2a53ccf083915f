//! The one encoding of values and objects, which images, parcels and modules share.
//!
//! Objects are numbered, and refer to each other by number. An [`Arena`] is their encodings end to
//! end, with a table of their lengths, so any one of them can be read, or copied, without looking
//! at another. `docs/internals/images.md` describes the bytes.

mod arena;
mod decode;
mod decode_object;
mod encode;
mod encode_object;
mod externals;
mod lengths;
mod numbering;
mod parts;
mod shapes;
mod wire;

pub use arena::{Arena, Leaf};
pub use decode::{Context, Decoder, Locals};
pub use encode::Encoder;
pub use externals::{Externals, Names};
pub use numbering::Numbering;

/// The first byte of a value.
mod tag {
    pub const UNBOUND: u8 = 0;
    pub const EXHAUSTED: u8 = 1;
    pub const NONE: u8 = 2;
    pub const NOT_IMPLEMENTED: u8 = 3;
    pub const ELLIPSIS: u8 = 4;
    pub const FALSE: u8 = 5;
    pub const TRUE: u8 = 6;
    pub const INT: u8 = 7;
    pub const FLOAT: u8 = 8;
    pub const TYPE: u8 = 9;
    pub const NATIVE: u8 = 10;
    pub const MODULE: u8 = 11;
    pub const LOCAL: u8 = 12;
    pub const FROZEN: u8 = 13;
    /// Only in a sequence or a record: objects with consecutive numbers, as the records of a list usually are.
    pub const RUN: u8 = 14;
    pub const PADDED_FLOAT: u8 = 15;
    /// Plus the string's length.
    pub const SHORT_STR: u8 = 16;
    /// Plus the integer. The tags from here up are all small integers.
    pub const SMALL_INT: u8 = 32;
}

/// The first byte of an object.
mod kind {
    // The leaves: the rest of the object is its contents, and refers to nothing.
    pub const STR: u8 = 0;
    pub const BYTES: u8 = 1;
    pub const POSITIVE_INT: u8 = 2;
    pub const NEGATIVE_INT: u8 = 3;
    pub const MOVED: u8 = 4;
    pub const LAST_LEAF: u8 = MOVED;

    pub const LIST: u8 = 5;
    pub const TUPLE: u8 = 6;
    pub const DICT: u8 = 7;
    pub const SET: u8 = 8;
    pub const FROZEN_SET: u8 = 9;
    pub const RANGE: u8 = 10;
    pub const SLICE: u8 = 11;
    pub const DICT_VIEW: u8 = 12;
    pub const ITERATOR: u8 = 13;
    pub const CELL: u8 = 14;
    pub const FUNCTION: u8 = 15;
    pub const METHOD: u8 = 16;
    pub const GENERATOR: u8 = 17;
    pub const CLASS: u8 = 18;
    pub const INSTANCE: u8 = 19;
    pub const EXCEPTION: u8 = 20;
    pub const PROPERTY: u8 = 21;
    pub const STATIC_METHOD: u8 = 22;
    pub const CLASS_METHOD: u8 = 23;
    pub const SUPER: u8 = 24;
    pub const WIDE_RANGE: u8 = 25;
    pub const NAN: u8 = 26;
    /// The snapshots of its keys, and then a dict, set, frozenset or class.
    pub const WITH_SNAPSHOTS: u8 = 27;
    /// A class, and then its metaclass, its bases and its method resolution order.
    pub const CLASS_WITH_LINEAGE: u8 = 28;
    pub const BYTE_ARRAY: u8 = 29;
    pub const MEMORY_VIEW: u8 = 30;
    pub const COMPLEX: u8 = 31;
    /// A set or frozenset whose entries are the slots of CPython's table.
    pub const SLOTTED_SET: u8 = 32;
    pub const SPELLED_FLOAT: u8 = 33;
    pub const PACKED_INSTANCE: u8 = 34;

    // A *flat* list or tuple is short, and holds only immediate data, so it is a leaf too. Its
    // count is added to its kind.
    pub const FLAT_ITEMS_MAX: u8 = 63;
    pub const FLAT_LIST: u8 = 128;
    pub const FLAT_TUPLE: u8 = FLAT_LIST + FLAT_ITEMS_MAX + 1;
}
