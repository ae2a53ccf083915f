//! Writing the result of one merge.
//!
//! A block that no other run reaches into is copied as it is stored. It is checked, but not decompressed, decoded,
//! filtered or compressed again. That is most of a base whose changes are few, or lie together.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};

use crate::Error;
use crate::cursor::{Cursor, Flow};
use crate::keys::{SECTION_BYTES, Space, end_of_prefix};
use crate::merge::take_turns;
use crate::policy::Merge;
use crate::reading::Purpose;
use crate::writer::Writer;

/// A section of this share of a file ends its shard, since its neighbour may have other readers, or none.
const SECTION_DIVISOR: u64 = 8;

struct Rewrite<'a> {
    writer: &'a mut Writer,
    forgotten: &'a BTreeSet<Space>,
    is_base: bool,
    section_bytes_min: u64,
    /// Of the last entry.
    space: Option<Space>,
    section_bytes: u64,
    /// Where to go on after a forgotten space.
    resume_at: Option<Vec<u8>>,
}

pub fn rewrite(
    merge: &Merge,
    forgotten: &BTreeSet<Space>,
    file_bytes: u64,
    writer: &mut Writer,
) -> Result<(), Error> {
    let mut it = Rewrite {
        writer,
        forgotten,
        is_base: merge.first == 0,
        section_bytes_min: file_bytes / SECTION_DIVISOR,
        space: None,
        section_bytes: 0,
        resume_at: Some(Vec::new()),
    };
    while let Some(from) = it.resume_at.take() {
        let _ = take_turns(merge.runs(), &from, None, Purpose::Compaction, |cursor, limit| {
            let flow = cursor.visit_before(limit, &mut |key, value| it.add(key, value))?;
            if flow.is_continue() && cursor.has_ended_block() {
                it.copy_blocks(cursor, limit)?;
            }
            Ok(flow)
        })?;
    }
    Ok(())
}

impl Rewrite<'_> {
    #[inline]
    fn add(&mut self, key: &[u8], value: Option<&[u8]>) -> Flow {
        if self.space.replace(Space::of(key)) != self.space {
            if self.forgotten.contains(&Space::of(key)) {
                self.resume_at = end_of_prefix(key[..SECTION_BYTES].to_vec());
                return Ok(Break(()));
            }
            if self.is_base && std::mem::take(&mut self.section_bytes) >= self.section_bytes_min {
                self.writer.end_file()?;
            }
        }
        if value.is_some() || !self.is_base {
            self.section_bytes += (key.len() + value.map_or(0, <[u8]>::len)) as u64;
            self.writer.add(key, value)?;
        }
        Ok(Continue(()))
    }

    /// The cursor has just given the last entry of a block.
    fn copy_blocks(&mut self, cursor: &mut Cursor<'_>, limit: Option<&[u8]>) -> Result<(), Error> {
        while let Some(block) = cursor.next_whole_block(limit)?
            && Some(Space::of(block.last_key)) == self.space
            && self.writer.would_copy(&block)
        {
            let (block, stored) = cursor.pass_block()?;
            self.section_bytes += block.bytes;
            self.writer.copy(&block, stored)?;
        }
        Ok(())
    }
}
