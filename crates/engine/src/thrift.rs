//! Which codec a merge writes with (journal/decisions/1112-saving-room-by-what-is-left.md).

use crate::codec::Codec;
use crate::policy::{Merge, Target};

/// How much time compactions spend, their own and that of later reads, to save room.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Thrift {
    #[default]
    None,
    /// They compress hard what lasts long and is seldom read. That is most of the bytes.
    Some,
    /// They do so with hot bases too.
    Much,
    /// Trimming also leaves less garbage, which takes several times as long.
    Utmost,
}

impl Thrift {
    /// For a file that has this merge.
    pub(crate) fn codec(self, merge: &Merge, target: Target) -> Option<Codec> {
        let (is_hot, is_read) = (merge.shard.is_hot(), merge.shard.is_read());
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
