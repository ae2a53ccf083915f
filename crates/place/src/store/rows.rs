//! The rows that a table has in memory: an ordered map from text to text that is cheap to copy.
//!
//! Most rows are a few dozen bytes, and an entry in a tree would take several times that. So
//! neighbouring rows are packed end to end into a *page*, and pages are listed in *volumes* of one or
//! two thousand rows. Copies of the map share their volumes and pages. A copy costs one pointer per
//! volume, and a write to a copy duplicates one page and one volume's list. Large rows are stored
//! separately, so that a write to a neighbouring row never has to move them.
//!
//! The boundaries between pages depend on the order of the writes, and have no meaning.

use std::ops::Bound;
use std::sync::Arc;

use imbl::OrdMap;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::ids::Name;

const VOLUME_PAGES_MAX: usize = if cfg!(test) { 4 } else { 64 };
const PAGE_ROWS_MAX: usize = 32;
const PAGED_ROW_BYTES_MAX: usize = 256;
const _: () = assert!(PAGE_ROWS_MAX * PAGED_ROW_BYTES_MAX <= u16::MAX as usize);

/// A sorted list of non-empty pages or volumes. Each except the first is listed with the lowest key
/// that it may hold.
type Parts<T> = Vec<(Name, Arc<T>)>;

#[derive(Clone, Debug, Default)]
pub struct Rows {
    volumes: Parts<Parts<Page>>,
    paged_count: usize,
    large: OrdMap<Name, Name>,
    bytes: u64,
}

#[derive(Clone, Debug, Default)]
struct Page {
    text: String,
    /// Where each row's key begins, and where its value does.
    starts: SmallVec<[(u16, u16); PAGE_ROWS_MAX]>,
}

impl Rows {
    pub fn len(&self) -> usize {
        self.paged_count + self.large.len()
    }

    /// About how much memory the rows take.
    pub fn size_bytes(&self) -> u64 {
        self.bytes
    }

    pub fn get(&self, key: &str) -> Option<&str> {
        let paged = self.pages_from(key).next();
        let paged = paged.and_then(|page| Some(page.row(page.search(key).ok()?).1));
        paged.or_else(|| self.large.get(key).map(Name::as_str))
    }

    /// The pages in order, starting with the page where this key belongs.
    fn pages_from<'a>(&'a self, key: &str) -> impl Iterator<Item = &'a Page> + use<'a> {
        let mut volumes = self.volumes[find(&self.volumes, key)..].iter();
        let first = volumes.next().map_or(&[][..], |(_, volume)| &volume[find(volume, key)..]);
        first.iter().chain(volumes.flat_map(|(_, volume)| volume.iter())).map(|(_, page)| &**page)
    }

    /// In order, from this key on.
    pub fn starting_at<'a>(&'a self, key: &str) -> impl Iterator<Item = (&'a str, &'a str)> {
        let mut pages = self.pages_from(key).peekable();
        let passed = pages.peek().map_or(0, |page| page.search(key).unwrap_or_else(|at| at));
        let mut paged = pages.flat_map(Page::rows).skip(passed).peekable();
        let large = self.large.range::<_, str>((Bound::Included(key), Bound::Unbounded));
        let mut large = large.map(|(key, value)| (key.as_str(), value.as_str())).peekable();
        std::iter::from_fn(move || {
            let is_next = |row: &(&str, &str)| paged.peek().is_none_or(|other| row.0 < other.0);
            large.next_if(is_next).or_else(|| paged.next())
        })
    }

    /// In order, each key whose row differs from that in `earlier`, with its value now.
    pub fn changes_since<'a>(
        &'a self,
        earlier: &'a Rows,
    ) -> impl Iterator<Item = (&'a str, Option<&'a str>)> {
        let (mut now, mut then) =
            (self.starting_at("").peekable(), earlier.starting_at("").peekable());
        std::iter::from_fn(move || {
            loop {
                let next = now.peek().map(|(key, _)| *key);
                if let Some((gone, _)) =
                    then.next_if(|(key, _)| next.is_none_or(|next| *key < next))
                {
                    return Some((gone, None));
                }
                let (key, value) = now.next()?;
                if then.next_if(|old| old.0 == key).is_none_or(|old| old.1 != value) {
                    return Some((key, Some(value)));
                }
            }
        })
    }

    /// With `None` it deletes the row. Returns the [`row_bytes`] of the row that was there, or zero.
    pub fn set(&mut self, key: Name, value: Option<Name>) -> u64 {
        let large_bytes = self.large.get(&key).map_or(0, |old| row_bytes(&key, old));
        if large_bytes > 0 {
            self.large.remove(&key);
        }
        self.bytes += value.as_ref().map_or(0, |value| row_bytes(&key, value));
        let paged_bytes = match value {
            Some(value) if is_paged(&key, &value) => self.put(key, &value),
            large => {
                let paged_bytes = self.remove_paged(&key);
                self.large.extend(large.map(|value| (key, value)));
                paged_bytes
            }
        };
        self.bytes -= large_bytes + paged_bytes;
        large_bytes + paged_bytes
    }

    /// A copy that shares no page with this map, and has no unused capacity.
    pub fn repacked(&self) -> Rows {
        let page =
            |(lowest, page): &(Name, Arc<Page>)| (lowest.clone(), Arc::new(Page::clone(page)));
        let volume = |(lowest, volume): &(Name, Arc<Parts<Page>>)| {
            (lowest.clone(), Arc::new(volume.iter().map(page).collect()))
        };
        let volumes = self.volumes.iter().map(volume).collect();
        Rows { volumes, large: self.large.clone(), ..*self }
    }

    fn put(&mut self, key: Name, value: &str) -> u64 {
        if self.volumes.is_empty() {
            self.volumes.push((key.clone(), Arc::new(vec![(key.clone(), Arc::default())])));
        }
        let in_rows = find(&self.volumes, &key);
        let volume = Arc::make_mut(&mut self.volumes[in_rows].1);
        let in_volume = find(volume, &key);
        let page = Arc::make_mut(&mut volume[in_volume].1);
        match page.search(&key) {
            Ok(at) => {
                let old_bytes = row_bytes(&key, page.row(at).1);
                page.replace(at, value);
                old_bytes
            }
            Err(at) if page.starts.len() < PAGE_ROWS_MAX => {
                page.insert(at, &key, value);
                self.paged_count += 1;
                0
            }
            Err(at) => {
                // When appending, start an empty page, so that rows which arrive in order leave full
                // pages.
                let upper =
                    page.split_off(if at == PAGE_ROWS_MAX { at } else { PAGE_ROWS_MAX / 2 });
                let lowest = upper.rows().next().map_or_else(|| key.clone(), |row| row.0.into());
                volume.insert(in_volume + 1, (lowest, Arc::new(upper)));
                if volume.len() >= VOLUME_PAGES_MAX {
                    let upper = volume.split_off(VOLUME_PAGES_MAX / 2);
                    self.volumes.insert(in_rows + 1, (upper[0].0.clone(), Arc::new(upper)));
                }
                self.put(key, value)
            }
        }
    }

    fn remove_paged(&mut self, key: &str) -> u64 {
        let in_rows = find(&self.volumes, key);
        let Some((_, volume)) = self.volumes.get_mut(in_rows) else { return 0 };
        let in_volume = find(volume, key);
        let page = &volume[in_volume].1;
        let Ok(at) = page.search(key) else { return 0 };
        let old_bytes = row_bytes(key, page.row(at).1);
        self.paged_count -= 1;
        if page.starts.len() > 1 {
            Arc::make_mut(&mut Arc::make_mut(volume)[in_volume].1).remove(at);
        } else if volume.len() > 1 {
            Arc::make_mut(volume).remove(in_volume);
        } else {
            self.volumes.remove(in_rows);
        }
        old_bytes
    }
}

pub fn is_paged(key: &str, value: &str) -> bool {
    key.len() + value.len() <= PAGED_ROW_BYTES_MAX
}

pub fn row_bytes(key: &str, value: &str) -> u64 {
    let overhead = if is_paged(key, value) { 12 } else { 128 };
    (overhead + key.len() + value.len()) as u64
}

/// The position of the part that holds this key, if any does.
fn find<T>(parts: &[(Name, T)], key: &str) -> usize {
    parts.get(1..).unwrap_or_default().partition_point(|(lowest, _)| lowest.as_str() <= key)
}

impl Page {
    fn of(rows: &[(&str, &str)]) -> Page {
        let size_bytes = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
        let mut page = Page { text: String::with_capacity(size_bytes), starts: SmallVec::new() };
        for (key, value) in rows {
            page.starts.push((page.text.len() as u16, (page.text.len() + key.len()) as u16));
            page.text.extend([*key, *value]);
        }
        page
    }

    /// Where a row begins, or for the one after the last, where the text ends.
    fn start(&self, at: usize) -> usize {
        self.starts.get(at).map_or(self.text.len(), |(key, _)| usize::from(*key))
    }

    fn row(&self, at: usize) -> (&str, &str) {
        let (key, value) = (usize::from(self.starts[at].0), usize::from(self.starts[at].1));
        (&self.text[key..value], &self.text[value..self.start(at + 1)])
    }

    fn rows(&self) -> impl Iterator<Item = (&str, &str)> {
        (0..self.starts.len()).map(|at| self.row(at))
    }

    fn search(&self, key: &str) -> Result<usize, usize> {
        let key_of = |(key, value): (u16, u16)| &self.text.as_bytes()[key.into()..value.into()];
        self.starts.binary_search_by(|starts| key_of(*starts).cmp(key.as_bytes()))
    }

    fn replace(&mut self, at: usize, value: &str) {
        self.splice(self.starts[at].1.into(), at + 1, value);
    }

    fn insert(&mut self, at: usize, key: &str, value: &str) {
        let start = self.start(at);
        self.splice(start, at, key);
        self.splice(start + key.len(), at, value);
        self.starts.insert(at, (start as u16, (start + key.len()) as u16));
    }

    fn remove(&mut self, at: usize) {
        self.splice(self.start(at), at + 1, "");
        self.starts.remove(at);
    }

    /// Replaces the text from byte `start` up to the row `next`.
    fn splice(&mut self, start: usize, next: usize, text: &str) {
        let (end, length) = (self.start(next), self.text.len());
        if length - (end - start) + text.len() > self.text.capacity() {
            // Doubling the capacity would waste a third of all the memory that tables take.
            self.text.reserve_exact(text.len() + length / 8);
        }
        self.text.replace_range(start..end, text);
        let moved = |byte: u16| (usize::from(byte) - end + start + text.len()) as u16;
        for (key, value) in &mut self.starts[next..] {
            (*key, *value) = (moved(*key), moved(*value));
        }
    }

    fn split_off(&mut self, at: usize) -> Page {
        let start = self.start(at) as u16;
        let starts = self.starts.drain(at..).map(|(key, value)| (key - start, value - start));
        let upper = Page { starts: starts.collect(), text: self.text.split_off(start.into()) };
        self.text.shrink_to_fit();
        upper
    }
}

impl PartialEq for Rows {
    fn eq(&self, other: &Rows) -> bool {
        self.starting_at("").eq(other.starting_at(""))
    }
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, bytes: S) -> Result<S::Ok, S::Error> {
        let mut list = bytes.serialize_seq(Some(self.len()))?;
        self.starting_at("").try_for_each(|row| list.serialize_element(&row))?;
        list.end()
    }
}

impl<'de> Deserialize<'de> for Rows {
    fn deserialize<D: Deserializer<'de>>(bytes: D) -> Result<Rows, D::Error> {
        let mut rows = Vec::<(&str, &str)>::deserialize(bytes)?;
        if !rows.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(serde::de::Error::custom("a table's rows are out of order"));
        }
        let bytes = rows.iter().map(|(key, value)| row_bytes(key, value)).sum();
        let large = rows.extract_if(.., |(key, value)| !is_paged(key, value)).collect();
        let page = |rows: &[(&str, &str)]| (rows[0].0.into(), Arc::new(Page::of(rows)));
        let volume = |rows: &[(&str, &str)]| {
            (rows[0].0.into(), Arc::new(rows.chunks(PAGE_ROWS_MAX).map(page).collect()))
        };
        let volumes = rows.chunks(PAGE_ROWS_MAX * VOLUME_PAGES_MAX / 2).map(volume).collect();
        Ok(Rows { volumes, paged_count: rows.len(), large, bytes })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn assert_same(rows: &Rows, tree: &BTreeMap<Name, Name>, key: &Name) {
        assert_eq!(rows.len(), tree.len());
        assert_eq!(rows.get(key), tree.get(key).map(Name::as_str));
        let later = tree.range(key.clone()..).map(|(key, value)| (key.as_str(), value.as_str()));
        assert!(rows.starting_at(key).take(70).eq(later.take(70)));
    }

    #[test]
    fn rows_agree_with_a_tree_as_they_come_and_go_and_a_copy_stays_as_it_was() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut rows, mut tree) = (Rows::default(), BTreeMap::new());
        for deletes_percent in [0, 50, 100, 10, 95, 0] {
            let (copy, copied_tree) = (rows.clone(), tree.clone());
            for _ in 0..4000 {
                let key =
                    Name::from(random.u32(..900).to_string().replace('0', "é").replace('7', ""));
                assert_same(&rows, &tree, &key);
                let value = Name::from("ü".repeat(random.usize(..150)));
                let value = (random.u8(..100) >= deletes_percent).then_some(value);
                rows.set(key.clone(), value.clone());
                match value {
                    Some(value) => tree.insert(key.clone(), value),
                    None => tree.remove(&key),
                };
                assert_same(&rows, &tree, &key);
                assert_same(&copy, &copied_tree, &key);
            }
            let earlier = rows;
            rows = postcard::from_bytes(&postcard::to_stdvec(&earlier).unwrap()).unwrap();
            assert_eq!((&rows, rows.size_bytes()), (&earlier, earlier.size_bytes()));
        }
    }

    #[test]
    fn repacked_rows_are_the_same_and_hold_none_of_the_old_pages() {
        let mut rows = Rows::default();
        for number in 0..1000 {
            rows.set((number * 7 % 1000).to_string().into(), Some("v".repeat(number % 300).into()));
        }
        let repacked = rows.repacked();
        assert_eq!((&repacked, repacked.len()), (&rows, 1000));
        for (_, volume) in &rows.volumes {
            assert_eq!(Arc::strong_count(volume), 1);
            assert!(volume.iter().all(|(_, page)| Arc::strong_count(page) == 1));
        }
    }
}
