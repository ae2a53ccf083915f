//! A place's tables, as its leader reads them. They are persistent maps, so a copy is cheap. A step works on its own view of the
//! tables, so the step can be discarded without undoing anything.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;

use imbl::OrdMap;
use waypoint_machine::{Answer, Clause, Problem, Rows, TableOperation, add_json};

use crate::common::sizes;
use crate::ids::Name;
use crate::store::base::{Base, SMALL_TABLES_BYTES_MAX};
use crate::store::changed_rows::ChangedRows;
use crate::store::clauses;
use crate::store::scan::scan;
use crate::store::table::{Table, size};
use crate::store::writes::Writes;

/// The most that one scan may return.
const SCAN_BYTES_MAX: usize = 512 << 20;
/// A larger scan takes too long to run inline.
pub const QUICK_SCAN_BYTES_MAX: usize = 128 << 10;
/// What a write counts for, besides its key and value.
const WRITE_BYTES: usize = 72;
/// To scan so much costs about as much as to look up one row, and to begin a scan as much as a few lookups.
const LOOKUP_BYTES: usize = 2 << 10;
const MEASURED_TOGETHER_MIN: usize = 16;
/// No table has a longer name.
pub const TABLE_NAME_BYTES_MAX: usize = 256;
/// A client's transaction may not go on once its answers have passed this.
const ANSWERS_BYTES_MAX: usize = 64 << 20;

#[derive(Clone, Debug, Default)]
pub struct Tables {
    /// Values are JSON text.
    tables: OrdMap<Name, Listed>,
    /// The size of those that are all in memory, when they were last opened or frozen.
    small_bytes: u64,
    /// Counts the changes to this copy and to the copies that it came from. Replicas need not agree on
    /// it.
    version: u64,
    last_drop_version: u64,
    last_write_version: u64,
}

#[derive(Clone, Debug)]
struct Listed {
    table: Arc<Table>,
    /// The version at its last change.
    changed_at: u64,
}

/// Sets a row, or with `None` deletes it.
#[derive(Clone, Debug, PartialEq)]
pub struct Write {
    pub table: Name,
    pub key: Name,
    pub value: Option<Name>,
    /// The size of the row that it replaces, or zero if there is none. It spares each replica a read of its disk.
    /// A step knows it if it has read the row, and commits only if that is unchanged. Otherwise the leader adds it.
    pub old_bytes: Option<u64>,
}

impl Tables {
    pub(super) fn of(tables: impl Iterator<Item = (Name, Table)>) -> Tables {
        let list = |(name, table)| (name, Listed { table: Arc::new(table), changed_at: 0 });
        let mut all = Tables { tables: tables.map(list).collect(), ..Tables::default() };
        all.count_small_bytes();
        all
    }

    pub fn create(&mut self, name: Name) {
        if !self.exists(&name) {
            self.version += 1;
            self.tables.insert(name, Listed { table: Arc::default(), changed_at: self.version });
        }
    }

    /// Drops a table with all its rows.
    pub fn remove(&mut self, name: &str) {
        if self.tables.remove(name).is_some() {
            self.version += 1;
            self.last_drop_version = self.version;
        }
    }

    fn get(&self, name: &str) -> Option<&Table> {
        self.tables.get(name).map(|listed| &*listed.table)
    }

    /// A copy that has only this table.
    pub fn only(&self, name: &Name) -> Option<Tables> {
        Some(Tables::of([(name.clone(), self.get(name)?.clone())].into_iter()))
    }

    pub fn names(&self) -> impl Iterator<Item = &Name> {
        self.tables.keys()
    }

    /// The length of a row's value, or zero if there is no such row, unless the base would have to be read.
    pub fn bytes_at_hand(&self, table: &str, key: &str) -> Option<usize> {
        self.get(table)?.bytes_at_hand(key)
    }

    pub fn exists(&self, name: &str) -> bool {
        self.tables.contains_key(name)
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// The version at the last change to a row. Creating or dropping a table leaves it as it is.
    pub fn last_write_version(&self) -> u64 {
        self.last_write_version
    }

    pub fn has_changed_since(&self, table: &str, version: u64) -> bool {
        self.tables.get(table).map_or(self.last_drop_version, |it| it.changed_at) > version
    }

    /// About how much memory they take that no flush would free.
    pub fn small_bytes(&self) -> u64 {
        self.small_bytes
    }

    /// How much larger the table would be if this row were set.
    pub fn growth_bytes(&self, table: &str, key: &str, value: Option<&str>) -> i64 {
        self.row_bytes(table, key).map_or(0, |old_bytes| size(key, value) as i64 - old_bytes as i64)
    }

    pub fn growth_by(&self, Write { table, key, value, old_bytes }: &Write) -> i64 {
        match old_bytes {
            Some(old_bytes) => size(key, value.as_deref()) as i64 - *old_bytes as i64,
            None => self.growth_bytes(table, key, value.as_deref()),
        }
    }

    /// Stops the node if a step is wrong about the row that it replaces. To take a row for new could bring it back after
    /// its deletion, so that is always checked. A size is checked if that needs no read of the base.
    pub fn verify(&self, Write { table, key, old_bytes, .. }: &Write) {
        let is_right = match *old_bytes {
            None => true,
            Some(0) => self.row_bytes(table, key) == Some(0),
            Some(old_bytes) => self.bytes_at_hand(table, key).is_none_or(|bytes| {
                bytes > 0 && old_bytes == super::rows::with_overhead(key.len() + bytes)
            }),
        };
        assert!(is_right, "a step has replaced another row than it read");
    }

    /// Fills in [`Write::old_bytes`].
    pub fn measure(&self, write: &mut Write) {
        let measured = || self.row_bytes(&write.table, &write.key);
        debug_assert!(write.old_bytes.is_none() || write.old_bytes == measured());
        write.old_bytes = write.old_bytes.or_else(measured);
    }

    /// The same for writes to one table, in the order of their keys. Neighbours share one scan.
    pub fn measure_all(&self, mut writes: &mut [Write]) {
        while let Some(Write { table, key, .. }) = writes.first()
            && let Some(table) = self.get(table).filter(|_| writes.len() >= MEASURED_TOGETHER_MIN)
        {
            let (from, mut count, mut passed_bytes) = (key.clone(), 0, 0);
            let prefix = common_prefix(&from, &writes[writes.len() - 1].key);
            let flow = table.scan(prefix, &from, |key, value| {
                while let Some(write) = writes.get_mut(count).filter(|it| *it.key <= *key) {
                    write.old_bytes = Some(size(key, (write.key == key).then_some(value)));
                    count += 1;
                }
                passed_bytes += key.len() + value.len();
                let is_worthwhile = count < writes.len() && passed_bytes < count * LOOKUP_BYTES;
                if is_worthwhile { Continue(()) } else { Break(()) }
            });
            writes = &mut writes[count..];
            if flow.is_continue() {
                return writes.iter_mut().for_each(|write| write.old_bytes = Some(0));
            }
            let apart = writes.split_off_mut(..writes.len().min(MEASURED_TOGETHER_MIN));
            apart.into_iter().flatten().for_each(|write| self.measure(write));
        }
        writes.iter_mut().for_each(|write| self.measure(write));
    }

    fn row_bytes(&self, table: &str, key: &str) -> Option<u64> {
        Some(size(key, self.get(table)?.get(key).as_deref()))
    }

    /// The rows from `first_key` on that fit in `bytes_max`, but at least one, as a scan gives them. The
    /// key of the next row comes with them.
    pub fn page(
        &self,
        name: &str,
        first_key: &str,
        bytes_max: usize,
    ) -> Option<(String, Option<String>)> {
        let mut json = String::from("[");
        let next_key = self.get(name)?.scan("", first_key, |key, value| {
            // A byte of the key can take six when it is escaped.
            let most_bytes = json.len() + 6 * key.len() + value.len() + r#",["",]]"#.len();
            if json.len() > 1 && most_bytes > bytes_max {
                return Break(key.to_owned());
            }
            push_row(&mut json, key, value);
            Continue(())
        });
        Some((json + "]", next_key.break_value()))
    }

    /// Call this when a flush of exactly these rows begins. Tables of `small_bytes` in all stay in memory.
    pub fn freeze(&mut self, mut small_bytes: u64) {
        self.replace_each(|_, table| table.frozen(&mut small_bytes));
        self.count_small_bytes();
    }

    /// Moves onto the base that the latest flush has made.
    pub fn rebase(&mut self, base: &Arc<dyn Base>) {
        self.replace_each(|name, table| table.rebased(name, base));
    }

    /// Takes the memory of tables that have the same rows, and keeps its own versions.
    pub fn replace_by_equal(&mut self, other: Tables) {
        self.replace_each(|name, table| {
            debug_assert!(
                other.get(name) == Some(table),
                "a leader reads other rows than it stores"
            );
            other.get(name).cloned()
        });
        self.small_bytes = other.small_bytes;
    }

    /// Each replacement must have the same rows.
    fn replace_each(&mut self, mut replacement: impl FnMut(&str, &Arc<Table>) -> Option<Table>) {
        for (name, Listed { table, changed_at }) in &self.tables.clone() {
            if let Some(table) = replacement(name, table).map(Arc::new) {
                self.tables.insert(name.clone(), Listed { table, changed_at: *changed_at });
            }
        }
    }

    fn count_small_bytes(&mut self) {
        let whole_bytes = self.tables.values().filter_map(|it| it.table.whole_bytes()).sum();
        self.small_bytes = SMALL_TABLES_BYTES_MAX.min(whole_bytes);
    }

    /// For a worker's copy. If that lacks a table, the gate will discard the step that has written to it.
    pub fn write_all(&mut self, writes: &[Write]) {
        for writes in writes.chunk_by(|a, b| a.table == b.table) {
            if let Some(table) = self.change(&writes[0].table, writes.len()) {
                table.set_all(writes.iter().map(|it| (&*it.key, it.value.as_deref())));
            }
        }
    }

    pub fn write_packed(&mut self, writes: &Writes) {
        let table = self.change(&writes.table, writes.count());
        let table = table.expect("a leader records no write to a table that is missing");
        table.set_all(writes.iter().map(|it| (it.key, it.value)));
    }

    /// Each write makes a version.
    fn change(&mut self, name: &str, writes: usize) -> Option<&mut Table> {
        let Listed { table, changed_at } = self.tables.get_mut(name)?;
        self.version += writes as u64;
        *changed_at = self.version;
        self.last_write_version = self.version;
        Some(Arc::make_mut(table))
    }
}

/// A series of operations whose writes are buffered, so that the underlying tables do not change.
pub struct Transaction<'a> {
    tables: &'a Tables,
    buffer: Buffer,
}

/// What a transaction has done so far.
#[derive(Default)]
pub struct Buffer {
    changed: ChangedRows,
    /// The table, key and size of the last row that was read. A row that is written has usually just been read.
    last_row: Option<(Name, Name, u64)>,
    last_scan: Option<(Name, Arc<Rows>)>,
    /// A copy of each changed table that has been scanned, with the changes applied. Merging the
    /// changes with the table during a scan would instead pass over every deleted row on every scan,
    /// and no fuel pays for that.
    scanned: BTreeMap<Name, Table>,
    written_bytes: usize,
    /// The size of the row that the last clause has read.
    examined_bytes: usize,
}

impl<'a> Transaction<'a> {
    pub fn new(tables: &'a Tables) -> Transaction<'a> {
        Transaction::resume(tables, Buffer::default())
    }

    /// Goes on after [`Transaction::suspend`], with the same tables.
    pub fn resume(tables: &'a Tables, buffer: Buffer) -> Transaction<'a> {
        Transaction { tables, buffer }
    }

    pub fn suspend(self) -> Buffer {
        self.buffer
    }

    pub fn written_bytes(&self) -> usize {
        self.buffer.written_bytes
    }

    pub fn perform(&mut self, name: &str, operation: &TableOperation) -> Answer {
        self.perform_within(name, operation, SCAN_BYTES_MAX).unwrap_or_else(too_large)
    }

    /// Performs a client's operations. Returns `None` if their scans would together return more than
    /// `scan_bytes_max`. A small request can ask for one large row many times, so the transaction also
    /// fails if another operation follows very large reads. A failure is its only answer.
    pub fn perform_all(
        &mut self,
        name: &str,
        operations: &[TableOperation],
        scan_bytes_max: usize,
    ) -> Option<Vec<Answer>> {
        let (mut answers, mut bytes, mut scan_bytes) = (Vec::with_capacity(operations.len()), 0, 0);
        for operation in operations {
            if bytes > ANSWERS_BYTES_MAX {
                return Some(vec![too_many_answers()]);
            }
            let answer =
                self.perform_within(name, operation, scan_bytes_max.saturating_sub(scan_bytes))?;
            if matches!(answer, Answer::Error(..)) {
                return Some(vec![answer]);
            }
            bytes += answer_bytes(&answer) + std::mem::take(&mut self.buffer.examined_bytes);
            if matches!(operation, TableOperation::Scan { .. }) {
                scan_bytes += answer_bytes(&answer);
            }
            answers.push(for_client(answer));
        }
        Some(answers)
    }

    /// Like `perform_all`, for a worker thread, which has time for large scans.
    pub fn read_all(
        &mut self,
        name: &str,
        operations: &[TableOperation],
        bytes_max: usize,
    ) -> Option<Vec<Answer>> {
        let answers = self.perform_all(name, operations, bytes_max.min(SCAN_BYTES_MAX));
        answers.or_else(|| (bytes_max >= SCAN_BYTES_MAX).then(|| vec![too_large()]))
    }

    /// Performs one operation. Returns `None` as soon as a scan would return more than
    /// `scan_bytes_max`.
    pub fn perform_within(
        &mut self,
        name: &str,
        operation: &TableOperation,
        scan_bytes_max: usize,
    ) -> Option<Answer> {
        let Some((name, Listed { table: rows, .. })) = self.tables.tables.get_key_value(name)
        else {
            return Some(no_such_table(name));
        };
        Some(match operation {
            TableOperation::Check => Answer::Done,
            TableOperation::Get { key } => {
                let row = self.get(name, rows, key).map(Cow::into_owned);
                self.buffer.last_row = Some((name.clone(), key.into(), size(key, row.as_deref())));
                row.map_or(Answer::Missing, Answer::Json)
            }
            TableOperation::Put { key, value } => self.set(name, key, Some(value)),
            TableOperation::Delete { key } => self.set(name, key, None),
            TableOperation::Add { key, amount } => {
                match add_json(self.get(name, rows, key).as_deref().unwrap_or("0"), amount) {
                    Ok(sum) => {
                        self.set(name, key, Some(&sum));
                        Answer::Json(sum)
                    }
                    Err((problem, message)) => Answer::Error(problem, message),
                }
            }
            TableOperation::Clause { key, clause } => {
                let row = self.get(name, rows, key);
                let (answer, changed) = clauses::apply(clause, key, row.as_deref());
                self.buffer.examined_bytes = row.map_or(0, |row| row.len());
                changed.inspect(|row| _ = self.set(name, key, Some(row)));
                answer
            }
            TableOperation::Scan { prefix, after, limit }
            | TableOperation::Page { prefix, after, limit } => {
                let is_page = matches!(operation, TableOperation::Page { .. });
                let page_bytes = if is_page { QUICK_SCAN_BYTES_MAX } else { usize::MAX };
                let rows = self.current_rows(name, rows);
                let limit = limit.map_or(usize::MAX, |limit| limit as usize);
                let found =
                    scan(rows, prefix, after.as_deref(), limit, page_bytes, scan_bytes_max)?;
                self.buffer.last_scan = Some((name.clone(), found.clone()));
                Answer::Rows(found)
            }
        })
    }

    pub fn into_writes(self) -> Vec<Write> {
        self.buffer.changed.into_writes()
    }

    fn get<'s>(&'s self, name: &Name, rows: &'s Table, key: &str) -> Option<Cow<'s, str>> {
        match self.buffer.changed.get(name, key) {
            Some(value) => value.map(Cow::Borrowed),
            None => rows.get(key),
        }
    }

    fn set(&mut self, name: &Name, key: &str, value: Option<&str>) -> Answer {
        let got =
            self.buffer.last_row.as_ref().filter(|it| it.0 == *name && it.1 == key).map(|it| it.2);
        let scanned = || self.buffer.last_scan.as_ref().filter(|it| it.0 == *name)?.1.find(key);
        let old_bytes = got.or_else(|| Some(size(key, Some(scanned()?))));
        let (value_bytes, value) = (value.map_or(0, str::len), value.map(Name::from));
        if let Some(rows) = self.buffer.scanned.get_mut(name) {
            rows.set_all([(key, value.as_deref())].into_iter());
        }
        self.buffer.written_bytes += value_bytes;
        match self.buffer.changed.set(Write {
            table: name.clone(),
            key: key.into(),
            value,
            old_bytes,
        }) {
            Some(earlier) => self.buffer.written_bytes -= earlier.map_or(0, |it| it.len()),
            None => self.buffer.written_bytes += WRITE_BYTES + key.len(),
        }
        Answer::Done
    }

    fn current_rows<'s>(&'s mut self, name: &Name, stored: &'s Table) -> &'s Table {
        let mut changed = self.buffer.changed.of_table(name).peekable();
        if changed.peek().is_none() {
            return stored;
        }
        self.buffer.scanned.entry(name.clone()).or_insert_with(|| {
            let mut rows = stored.clone();
            rows.set_all(changed);
            rows
        })
    }
}

fn common_prefix<'a>(one: &'a str, other: &str) -> &'a str {
    let bytes = one.bytes().zip(other.bytes()).take_while(|(a, b)| a == b).count();
    &one[..one.floor_char_boundary(bytes)]
}

/// A client gets a scan's rows as JSON.
fn for_client(answer: Answer) -> Answer {
    let Answer::Rows(rows) = answer else { return answer };
    let mut json = String::from("[");
    rows.iter().for_each(|(key, value)| push_row(&mut json, key, value));
    Answer::Json(json + "]")
}

fn push_row(json: &mut String, key: &str, value: &str) {
    let separator = if json.len() > 1 { ",[" } else { "[" };
    json.extend([separator, &serde_json::Value::from(key).to_string(), ",", value, "]"]);
}

pub fn too_large() -> Answer {
    Answer::Error(Problem::ValueError, "the scan is too large: give it a limit".to_owned())
}

pub fn too_many_answers() -> Answer {
    let message = "the answers are too large: read less at once, and apart from writing";
    Answer::Error(Problem::ValueError, message.to_owned())
}

pub fn answer_bytes(answer: &Answer) -> usize {
    match answer {
        Answer::Json(json) => json.len(),
        Answer::Rows(rows) => rows.size_bytes(),
        _ => 0,
    }
}

pub fn no_such_table(name: &str) -> Answer {
    let name = &name[..name.floor_char_boundary(TABLE_NAME_BYTES_MAX)];
    Answer::Error(Problem::NoSuchResource, format!("this place has no resource named '{name}'"))
}

pub fn is_write(operation: &TableOperation) -> bool {
    written_key(operation).is_some()
}

pub fn written_key(operation: &TableOperation) -> Option<&String> {
    match operation {
        TableOperation::Put { key, .. }
        | TableOperation::Add { key, .. }
        | TableOperation::Delete { key } => Some(key),
        TableOperation::Clause { key, clause } => {
            matches!(**clause, Clause::Add { .. }).then_some(key)
        }
        TableOperation::Check
        | TableOperation::Get { .. }
        | TableOperation::Scan { .. }
        | TableOperation::Page { .. } => None,
    }
}

pub fn operation_bytes(operation: &TableOperation) -> usize {
    let contents = match operation {
        TableOperation::Check => 0,
        TableOperation::Clause { key, clause } => key.len() + clause.size_bytes(),
        TableOperation::Get { key } | TableOperation::Delete { key } => key.len(),
        TableOperation::Put { key, value } | TableOperation::Add { key, amount: value } => {
            key.len() + value.len()
        }
        TableOperation::Scan { prefix, after, .. } | TableOperation::Page { prefix, after, .. } => {
            prefix.len() + after.as_ref().map_or(0, String::len)
        }
    };
    sizes::TABLE_OPERATION + contents
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_that_are_measured_together_get_the_sizes_of_their_own_rows() {
        let (mut random, mut tables) = (fastrand::Rng::with_seed(1), Tables::default());
        tables.create("t".into());
        for round in 0..100 {
            let odds = random.choice([1, 2, 40]).unwrap();
            let mut writes = Vec::from_iter((0..20 * round).filter_map(|key| {
                let value = random.bool().then(|| "7".repeat(random.usize(1..600)).into());
                let write = Write {
                    table: "t".into(),
                    key: format!("{key:04}").into(),
                    value,
                    old_bytes: None,
                };
                (random.u8(..odds) == 0).then_some(write)
            }));
            tables.measure_all(&mut writes);
            assert!(writes.iter().all(|it| it.old_bytes == tables.row_bytes("t", &it.key)));
            tables.write_all(&writes);
        }
    }
}
