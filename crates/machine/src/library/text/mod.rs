//! Strings and bytes, and turning values into text.
//!
//! A string is UTF-8 that knows how many code points it has, so it cannot hold a lone surrogate.
//! [`kind`] lets one method serve both classes, and [`offset`] makes indexing take constant time.
//! From a value to its text there are three ways, each built on the one before: [`repr`], then `str`
//! in [`convert`], then [`format`](mod@format), which [`template`] and [`percent`] use for their fields.

pub mod byte_array;
mod bytes;
mod case;
mod codec;
mod convert;
mod encoding;
mod escapes;
mod exception;
mod format;
mod kind;
mod layout;
mod library_repr;
pub mod memory_view;
pub mod offset;
mod pad;
mod percent;
mod quote;
mod repr;
mod search;
mod sequence;
mod split;
mod subclass;
mod tables;
mod template;
mod translate;
pub mod unicode;

pub use convert::{builtin_str, short_decimal};
pub use format::builtin_format;
pub use kind::part;
pub use repr::{builtin_repr, describe, describe_whole, describe_within};
pub use sequence::{binary, contains, get_item};
pub use subclass::with_instance;

use super::Native;

pub const NATIVES: &[&[Native]] = &[
    byte_array::NATIVES,
    bytes::NATIVES,
    memory_view::NATIVES,
    case::NATIVES,
    case::STR_NATIVES,
    codec::NATIVES,
    convert::NATIVES,
    exception::NATIVES,
    format::NATIVES,
    pad::NATIVES,
    search::NATIVES,
    split::NATIVES,
    template::NATIVES,
    translate::NATIVES,
];
