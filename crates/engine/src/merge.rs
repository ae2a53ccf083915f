//! Reading several runs as one.

use std::cmp::Ordering;
use std::ops::ControlFlow;

use crate::Error;
use crate::cursor::{Cursor, Flow};
use crate::reading::Purpose;
use crate::shards::Run;

/// Visits the newest entry of each key from `from` until before `to`, in order, deletions included.
pub fn merge(
    runs: &[Run],
    from: &[u8],
    to: Option<&[u8]>,
    purpose: Purpose,
    mut visit: impl FnMut(&[u8], Option<&[u8]>) -> Flow,
) -> Flow {
    take_turns(runs, from, to, purpose, |cursor, limit| cursor.visit_before(limit, &mut visit))
}

/// Gives the turn to the cursor that has the least key, with the next key of any other. `turn` must visit that key.
#[inline]
pub fn take_turns(
    runs: &[Run],
    from: &[u8],
    to: Option<&[u8]>,
    purpose: Purpose,
    mut turn: impl FnMut(&mut Cursor<'_>, Option<&[u8]>) -> Flow,
) -> Flow {
    // `order` has positions in `cursors`, by their present keys, of which no two are equal.
    let (mut cursors, mut order) = (Vec::with_capacity(runs.len()), Vec::with_capacity(runs.len()));
    Run::prefetch(runs);
    for run in runs {
        if let Some(cursor) = Cursor::open(run, from, to.unwrap_or(&run.extent.to), purpose)? {
            order.insert(0, cursors.len());
            cursors.push(cursor);
            reorder(&mut cursors, &mut order)?;
        }
    }
    while let Some(&first) = order.first() {
        let (cursor, limit) = match order.get(1) {
            None => (&mut cursors[first], None),
            Some(&second) => {
                let [cursor, next] =
                    cursors.get_disjoint_mut([first, second]).expect("they differ");
                (cursor, Some(next.key()))
            }
        };
        if turn(cursor, limit)?.is_break() {
            return Ok(ControlFlow::Break(()));
        }
        match cursor.settle()? {
            true => reorder(&mut cursors, &mut order)?,
            false => _ = order.remove(0),
        }
    }
    Ok(ControlFlow::Continue(()))
}

/// Moves the first of `order` to its place. Of two cursors at one key, the older passes over it.
#[inline]
fn reorder(cursors: &mut [Cursor<'_>], order: &mut Vec<usize>) -> Result<(), Error> {
    for at in 1..order.len() {
        let (moved, next) = (order[at - 1], order[at]);
        match cursors[moved].key().cmp(cursors[next].key()) {
            Ordering::Less => break,
            Ordering::Greater => order.swap(at - 1, at),
            Ordering::Equal => {
                (order[at - 1], order[at]) = (moved.max(next), moved.min(next));
                if !cursors[order[at]].skip()? {
                    order.remove(at);
                    break;
                }
            }
        }
    }
    Ok(())
}
