//! Reading several runs as one.

use std::ops::ControlFlow;

use crate::Error;
use crate::cursor::Cursor;
use crate::shards::Run;

pub type Flow = Result<ControlFlow<()>, Error>;

/// Visits the newest entry of each key from `from` until before `to`, in order, deletions included.
pub fn merge(
    runs: &[Run],
    from: &[u8],
    to: Option<&[u8]>,
    caches: bool,
    mut visit: impl FnMut(&[u8], Option<&[u8]>) -> Flow,
) -> Flow {
    // In the order in which their entries are due. The newest run has the least age.
    let mut cursors = Vec::with_capacity(runs.len());
    for (age, Run { file, extent }) in runs.iter().rev().enumerate() {
        let to = to.map_or(&extent.to[..], |to| to.min(&extent.to));
        let cursor = Cursor::open(file, from.max(&extent.from), to, caches)?;
        cursors.extend(cursor.map(|cursor| (cursor, age)));
    }
    cursors.sort_by(|a, b| a.0.key().cmp(b.0.key()));
    while let Some(((first, _), others)) = cursors.split_first_mut() {
        let (key, value) = first.value()?;
        if visit(key, value)?.is_break() {
            return Ok(ControlFlow::Break(()));
        }
        let hidden = others.iter().take_while(|other| other.0.key() == key).count();
        for position in (0..=hidden).rev() {
            if !cursors[position].0.advance()? {
                cursors.remove(position);
                continue;
            }
            for at in position..cursors.len() - 1 {
                let [(moved, age), (next, next_age)] = [&cursors[at], &cursors[at + 1]];
                if (moved.key(), age) < (next.key(), next_age) {
                    break;
                }
                cursors.swap(at, at + 1);
            }
        }
    }
    Ok(ControlFlow::Continue(()))
}
