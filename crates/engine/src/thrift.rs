//! Which codec a merge writes with (journal/decisions/1112-saving-room-by-what-is-left.md).

use crate::codec::Codec;
use crate::policy::{Merge, Target};

/// A base is *hot* if its readers' costs come to this share of its size. They have then read about all of it once.
const HOT_DIVISOR: u64 = 16;

/// How much time compactions spend, their own and that of later reads, to save room.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Thrift {
    #[default]
    None,
    /// They compress hard what lasts long and is seldom read. That is most of the bytes.
    Some,
    Utmost,
}

impl Thrift {
    /// For a file that has this merge.
    pub(crate) fn codec(self, merge: &Merge, target: Target) -> Option<Codec> {
        let (base, is_read) = (&merge.shard.runs[0], merge.shard.is_read());
        let is_hot = base.read_cost.get() > base.extent.bytes / HOT_DIVISOR;
        match (target, self) {
            // These are a small part of the bytes, but most of those that are written and read.
            (Target::Brief | Target::Lasting { is_read: true }, _) => None,
            (Target::Lasting { .. }, Thrift::None) => None,
            (Target::Lasting { .. }, Thrift::Some) => Some(Codec::Lz4),
            (Target::OwnFiles, Thrift::None) => Some(Codec::Lz4),
            (Target::OwnFiles, _) if merge.first > 0 && is_read => Some(Codec::Lz4),
            (Target::OwnFiles, Thrift::Some) if is_hot => Some(Codec::Lz4),
            _ => Some(Codec::Zstd),
        }
    }
}
