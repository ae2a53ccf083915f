//! The rows that a transaction has written so far.
//!
//! Most transactions write in the order of the keys, as one does that corrects the rows of a scan or loads a sorted file.
//! Their writes form a list, which is their result as it stands. Only a write out of order turns that into a tree.

use std::collections::BTreeMap;

use super::tables::Write;
use crate::ids::Name;

/// The list begins with room for so many, because growing it costs as much as several writes.
const USUAL_WRITES: usize = 16;

/// One of the two is empty.
#[derive(Default)]
pub struct ChangedRows {
    list: Vec<Write>,
    /// Each new value and its [`Write::old_bytes`], by table and key.
    tree: BTreeMap<(Name, Name), (Option<Name>, Option<u64>)>,
}

impl ChangedRows {
    fn search(&self, table: &str, key: &str) -> Result<usize, usize> {
        let order = |it: &Write| (&*it.table, &*it.key).cmp(&(table, key));
        match self.list.last().is_none_or(|last| order(last).is_lt()) {
            true => Err(self.list.len()),
            false => self.list.binary_search_by(order),
        }
    }

    /// The inner `None` is for a row that has been deleted.
    pub fn get(&self, table: &Name, key: &str) -> Option<Option<&str>> {
        match self.tree.is_empty() {
            true => Some(self.list[self.search(table, key).ok()?].value.as_deref()),
            false => Some(self.tree.get(&(table.clone(), key.into()))?.0.as_deref()),
        }
    }

    /// Returns the value of an earlier write to the row, if there was one. Only the first replaces the row that is stored,
    /// so its `old_bytes` is kept.
    pub fn set(&mut self, write: Write) -> Option<Option<Name>> {
        match self.search(&write.table, &write.key) {
            Ok(at) => return Some(std::mem::replace(&mut self.list[at].value, write.value)),
            Err(at) if at == self.list.len() && self.tree.is_empty() => {
                self.list.reserve(USUAL_WRITES.saturating_sub(at));
                self.list.push(write);
                return None;
            }
            Err(_) => {}
        }
        let entry = |it: Write| ((it.table, it.key), (it.value, it.old_bytes));
        self.tree.extend(std::mem::take(&mut self.list).into_iter().map(entry));
        let count = self.tree.len();
        let (value, _) =
            self.tree.entry((write.table, write.key)).or_insert((None, write.old_bytes));
        Some(std::mem::replace(value, write.value)).filter(|_| self.tree.len() == count)
    }

    /// In the order of their keys.
    pub fn of_table(&self, name: &Name) -> impl Iterator<Item = (&str, Option<&str>)> {
        let listed = &self.list[self.search(name, "").unwrap_or_else(|at| at)..];
        let listed = listed.iter().map(|it| (&it.table, &it.key, &it.value));
        let in_tree = self.tree.range((name.clone(), Name::default())..);
        let later = listed.chain(in_tree.map(|((table, key), (value, _))| (table, key, value)));
        later.take_while(move |it| it.0 == name).map(|(_, key, value)| (&**key, value.as_deref()))
    }

    /// By table and key.
    pub fn into_writes(mut self) -> Vec<Write> {
        let write = |((table, key), (value, old_bytes))| Write { table, key, value, old_bytes };
        self.list.extend(self.tree.into_iter().map(write));
        self.list
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_value_and_the_first_old_size_are_kept_in_any_order_of_writes() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let (mut changed, mut expected) = (ChangedRows::default(), BTreeMap::<_, Write>::new());
            for number in 0..random.u64(..8) {
                let [table, key] =
                    [2, 3].map(|count| Name::from("k".repeat(random.usize(..count))));
                let (row, value) = (
                    (table.clone(), key.clone()),
                    random.bool().then(|| number.to_string().into()),
                );
                let earlier = expected.get(&row).map(|it| it.value.clone());
                assert_eq!(changed.get(&table, &key), earlier.as_ref().map(Option::as_deref));
                let write = Write { table: table.clone(), key, value, old_bytes: Some(number) };
                assert_eq!(changed.set(write.clone()), earlier);
                expected.entry(row).or_insert(write.clone()).value = write.value.clone();
                let of_table = expected.values().filter(|it| it.table == table);
                assert!(
                    changed.of_table(&table).eq(of_table.map(|it| (&*it.key, it.value.as_deref())))
                );
            }
            assert_eq!(changed.into_writes(), Vec::from_iter(expected.into_values()));
        }
    }
}
