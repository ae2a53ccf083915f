//! Ends a file's rows before the second that has the same place and key.

use std::sync::mpsc::{Receiver, sync_channel};

use waypoint_client::api::Row;

use super::seen::Seen;
use crate::input::Source;

const CHUNK_ROWS: usize = 512;

type Next = Result<Option<(u64, Row)>, String>;

/// The rows are parsed on a thread of their own, so that the check need not slow that down.
pub struct WithoutRepeats {
    chunks: Receiver<Vec<Next>>,
    chunk: std::vec::IntoIter<Next>,
    seen: Seen,
}

impl WithoutRepeats {
    pub fn new(mut rows: impl Source<Item = Row>) -> WithoutRepeats {
        let (sender, chunks) = sync_channel(1);
        std::thread::spawn(move || {
            let mut chunk = Vec::new();
            loop {
                let next = rows.next();
                let is_last = !matches!(next, Ok(Some(_)));
                chunk.push(next);
                let is_due = is_last || chunk.len() == CHUNK_ROWS;
                if is_due && (sender.send(std::mem::take(&mut chunk)).is_err() || is_last) {
                    return;
                }
            }
        });
        WithoutRepeats { chunks, chunk: Default::default(), seen: Seen::default() }
    }
}

impl Source for WithoutRepeats {
    type Item = Row;

    fn next(&mut self) -> Next {
        if self.chunk.len() == 0 {
            self.chunk = self.chunks.recv().unwrap_or_default().into_iter();
        }
        let next = self.chunk.next().ok_or("the rest of the file could not be read")?;
        let Some((line, row)) = next? else { return Ok(None) };
        match self.seen.insert((&row.place, &row.key), line) {
            Ok(None) => Ok(Some((line, row))),
            Ok(Some(earlier)) => Err(format!(
                "line {line}: line {earlier} has the key `{:.80}` at {:.80} too: make one row of them, or give --later-wins",
                row.key, row.place
            )),
            Err(error) => Err(format!(
                "line {line}: cannot keep the keys so far in a temporary file: {error}: set TMPDIR"
            )),
        }
    }

    fn would_wait(&self) -> bool {
        false
    }
}
