//! Writing a stream of rows.
//!
//! Rows wait by place, and go out in transactions of a few thousand. Writes can overtake each other, so a row waits while
//! an earlier write of its key is under way.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::pin::pin;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use futures_util::{Stream, StreamExt};
use tokio::task::JoinSet;
use waypoint_place::PlaceId;

use crate::api::{Code, Operation, Problem, Row, check_name};
use crate::{Client, Error, Result};

/// The most bytes of rows that have been read, and are not durable yet.
const BACKLOG_BYTES_MAX: usize = 128 << 20;
const WRITES_MAX: usize = 32;
/// A place gets another write at the same time only if that is a full one.
const WRITES_PER_PLACE_MAX: usize = 3;
/// A write is full once it has reached either of these.
const WRITE_ROWS_MAX: usize = 4096;
const WRITE_BYTES_MAX: usize = 1 << 20;
/// What a waiting row takes besides its text.
const ROW_OVERHEAD_BYTES: usize = 96;

#[derive(Default)]
struct Backlog {
    queues: HashMap<PlaceId, Queue>,
    /// The places that may be able to take a write, each at most once.
    ready: VecDeque<PlaceId>,
    bytes: usize,
}

#[derive(Default)]
struct Queue {
    rows: VecDeque<Row>,
    is_listed: bool,
    writes: usize,
    /// The hashes of the keys in those writes.
    keys_under_way: HashSet<u64>,
}

/// What must be undone in the backlog once a write is durable.
struct Receipt {
    place: PlaceId,
    keys: Vec<u64>,
    bytes: usize,
}

impl Client {
    /// Writes the rows, and returns their number once all are durable. If two rows have the same
    /// key, the later one wins. An invalid row gives `BadLine`, after all earlier rows are durable.
    pub async fn load(&self, table: &str, rows: impl Stream<Item = Row>) -> Result<u64> {
        check_name("a table's name", table)?;
        // An old map would show a retired place as open.
        self.refresh_map().await;
        let (table, mut chunks) =
            (Arc::<str>::from(table), pin!(rows.ready_chunks(WRITE_ROWS_MAX)));
        let (mut backlog, mut writes) = (Backlog::default(), JoinSet::new());
        let mut places = HashMap::default();
        // How the input ended, once it has.
        let (mut count, mut ending) = (0, None);
        loop {
            while writes.len() < WRITES_MAX
                && let Some((receipt, puts)) = backlog.take_write()
            {
                writes.spawn(self.clone().write_rows(table.clone(), receipt, puts));
            }
            if let Some(ending) = ending.take_if(|_| writes.is_empty()) {
                return ending;
            }
            tokio::select! {
                biased;
                Some(written) = writes.join_next() => match written.expect("a write does not panic") {
                    Ok(receipt) => backlog.end_write(receipt),
                    // It has retired meanwhile. The rows that were read for other places still stand.
                    Err(error) if error.code() == Some(Code::PlaceRetired) => ending = Some(Err(error)),
                    Err(error) => return Err(error),
                },
                chunk = chunks.next(), if ending.is_none() && backlog.bytes < BACKLOG_BYTES_MAX => {
                    ending = match chunk {
                        Some(rows) => {
                            self.admit_rows(rows, &mut count, &mut places, &mut backlog).await.err().map(Err)
                        }
                        None => Some(Ok(count)),
                    };
                }
            }
        }
    }

    async fn admit_rows(
        &self,
        rows: Vec<Row>,
        count: &mut u64,
        places: &mut HashMap<String, PlaceId>,
        backlog: &mut Backlog,
    ) -> Result<()> {
        for mut row in rows {
            *count += 1;
            let bad_line = |problem| Error::BadLine { number: *count, problem };
            row.check().map_err(bad_line)?;
            let name = std::mem::take(&mut row.place);
            let place = match places.get(&name) {
                Some(place) => *place,
                None => {
                    let place = self.find_living_place(&name).await.map_err(bad_line)?;
                    *places.entry(name).or_insert(place)
                }
            };
            backlog.push(place, row);
        }
        Ok(())
    }

    async fn find_living_place(&self, name: &str) -> std::result::Result<PlaceId, Problem> {
        let place = self.find_place(name).await?;
        if self.directory().resolve(place) != place {
            return Err(Problem::new(
                Code::PlaceRetired,
                format!("{name} has retired or is lost: give its rows another `place`"),
            ));
        }
        Ok(place)
    }

    async fn write_rows(
        self,
        table: Arc<str>,
        receipt: Receipt,
        rows: Vec<Row>,
    ) -> Result<Receipt> {
        let puts = rows.into_iter().map(|Row { key, value, .. }| Operation::Put { key, value });
        self.transact(self.directory().name(receipt.place), &table, puts.collect()).await?;
        Ok(receipt)
    }
}

impl Backlog {
    fn push(&mut self, place: PlaceId, row: Row) {
        self.bytes += row_bytes(&row);
        let queue = self.queues.entry(place).or_default();
        queue.rows.push_back(row);
        self.ready.extend(queue.becomes_ready().then_some(place));
    }

    fn take_write(&mut self) -> Option<(Receipt, Vec<Row>)> {
        loop {
            let place = self.ready.pop_front()?;
            let queue = self.queues.get_mut(&place)?;
            queue.is_listed = false;
            let mut receipt = Receipt { place, keys: Vec::new(), bytes: 0 };
            for row in queue.rows.iter().take(WRITE_ROWS_MAX) {
                let key = queue.keys_under_way.hasher().hash_one(&row.key);
                if receipt.bytes >= WRITE_BYTES_MAX || queue.keys_under_way.contains(&key) {
                    break;
                }
                receipt.keys.push(key);
                receipt.bytes += row_bytes(row);
            }
            if !receipt.keys.is_empty() {
                let rows = queue.rows.drain(..receipt.keys.len()).collect();
                queue.keys_under_way.extend(&receipt.keys);
                queue.writes += 1;
                self.ready.extend(queue.becomes_ready().then_some(place));
                return Some((receipt, rows));
            }
        }
    }

    fn end_write(&mut self, Receipt { place, keys, bytes }: Receipt) {
        self.bytes -= bytes;
        let Some(queue) = self.queues.get_mut(&place) else { return };
        queue.writes -= 1;
        if queue.writes == 0 && queue.rows.is_empty() {
            self.queues.remove(&place);
            return;
        }
        keys.iter().for_each(|key| _ = queue.keys_under_way.remove(key));
        self.ready.extend(queue.becomes_ready().then_some(place));
    }
}

impl Queue {
    /// Returns whether it should now be added to the list of those that are ready.
    fn becomes_ready(&mut self) -> bool {
        let rows_min = if self.writes == 0 { 1 } else { WRITE_ROWS_MAX };
        let is_ready = self.writes < WRITES_PER_PLACE_MAX && self.rows.len() >= rows_min;
        is_ready && !std::mem::replace(&mut self.is_listed, true)
    }
}

fn row_bytes(row: &Row) -> usize {
    ROW_OVERHEAD_BYTES + row.key.len() + row.value.text().len()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::Json;

    #[test]
    fn two_writes_of_one_key_are_never_under_way_together() {
        let mut backlog = Backlog::default();
        for key in (0..WRITE_ROWS_MAX + 10).chain(0..2 * WRITE_ROWS_MAX) {
            let value = Json::parse("0").unwrap();
            backlog.push(PlaceId(0), Row { place: String::new(), key: key.to_string(), value });
        }
        let (first, _) = backlog.take_write().unwrap();
        assert_eq!(backlog.take_write().unwrap().1.len(), 10);
        assert!(backlog.take_write().is_none());
        backlog.end_write(first);
        assert_eq!(backlog.take_write().unwrap().1.len(), WRITE_ROWS_MAX);
    }
}
