//! The rows of one table: an ordered map from text to text that is cheap to copy.

use std::ops::Bound;
use std::sync::Arc;

use imbl::OrdMap;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use waypoint_primitives::ids::Name;

const VOLUME_PAGES_MAX: usize = 256;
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

    /// How much larger the rows would be after this call of [`Rows::set`].
    pub fn growth_bytes(&self, key: &str, value: Option<&str>) -> i64 {
        let size = |value: Option<&str>| value.map_or(0, |value| row_bytes(key, value) as i64);
        size(value) - size(self.get(key))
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

    /// With `None` it deletes the row.
    pub fn set(&mut self, key: Name, value: Option<Name>) {
        self.bytes = self.bytes.saturating_add_signed(self.growth_bytes(&key, value.as_deref()));
        if self.large.contains_key(&key) {
            self.large.remove(&key);
        }
        match value {
            Some(value) if is_paged(&key, &value) => self.put(key, &value),
            Some(value) => {
                self.remove_paged(&key);
                self.large.insert(key, value);
            }
            None => self.remove_paged(&key),
        }
    }

    fn put(&mut self, key: Name, value: &str) {
        if self.volumes.is_empty() {
            self.volumes.push((key.clone(), Arc::new(vec![(key.clone(), Arc::default())])));
        }
        let in_rows = find(&self.volumes, &key);
        let volume = Arc::make_mut(&mut self.volumes[in_rows].1);
        let in_volume = find(volume, &key);
        let page = Arc::make_mut(&mut volume[in_volume].1);
        match page.search(&key) {
            Ok(at) => page.replace(at, value),
            Err(at) if page.starts.len() < PAGE_ROWS_MAX => {
                page.insert(at, &key, value);
                self.paged_count += 1;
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
                self.put(key, value);
            }
        }
    }

    fn remove_paged(&mut self, key: &str) {
        let in_rows = find(&self.volumes, key);
        let Some((_, volume)) = self.volumes.get_mut(in_rows) else { return };
        let in_volume = find(volume, key);
        let page = &volume[in_volume].1;
        let Ok(at) = page.search(key) else { return };
        self.paged_count -= 1;
        if page.starts.len() > 1 {
            Arc::make_mut(&mut Arc::make_mut(volume)[in_volume].1).remove(at);
        } else if volume.len() > 1 {
            Arc::make_mut(volume).remove(in_volume);
        } else {
            self.volumes.remove(in_rows);
        }
    }
}

fn is_paged(key: &str, value: &str) -> bool {
    key.len() + value.len() <= PAGED_ROW_BYTES_MAX
}

fn row_bytes(key: &str, value: &str) -> u64 {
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
