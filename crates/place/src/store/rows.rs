//! The rows that a table has in memory: an ordered map from text to text that is cheap to copy.
//!
//! Most rows are a few dozen bytes, and an entry in a tree would take several times that. So
//! neighbouring rows are packed into *pages*, which are the leaves of a B-tree. Copies of the map share
//! its nodes, and a write to a copy duplicates only the path to one page. Large rows are stored
//! separately, so that a write to a neighbouring row never has to move them.
//!
//! The boundaries between pages depend on the order of the writes, and have no meaning.

use std::iter::Peekable;
use std::ops::Bound;
use std::sync::Arc;

use imbl::OrdMap;
use smallvec::SmallVec;

use super::row_page::{PAGE_ROWS_MAX, PAGED_ROW_BYTES_MAX, Page};
use crate::ids::Name;

/// To copy a branch touches each of its children.
const CHILDREN_MAX: usize = if cfg!(test) { 4 } else { 16 };
/// What a row takes besides its key and value.
const PAGED_OVERHEAD_BYTES: usize = 12;
const LARGE_OVERHEAD_BYTES: usize = 128;

#[derive(Clone, Debug, Default)]
pub struct Rows {
    root: Option<Arc<Node>>,
    large: OrdMap<Name, Name>,
    bytes: u64,
}

/// It is never empty.
#[derive(Clone, Debug)]
enum Node {
    Page(Page),
    Branch(Vec<Child>),
}

/// Each except a branch's first is listed with the lowest key that it may hold.
type Child = (Name, Arc<Node>);

/// A position among the paged rows.
struct Cursor<'a> {
    /// At each level, the children that come after the one that it is in.
    later: SmallVec<[&'a [Child]; 8]>,
    /// `None` at the end.
    page: Option<&'a Page>,
    at: usize,
}

type Row<'a> = (&'a str, &'a str);

impl Rows {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// About how much memory the rows take.
    pub fn size_bytes(&self) -> u64 {
        self.bytes
    }

    pub fn get(&self, key: &str) -> Option<&str> {
        self.get_paged(key).or_else(|| self.large.get(key).map(Name::as_str))
    }

    /// Of a row's value.
    pub fn length_of(&self, key: &str) -> Option<usize> {
        self.paged_bytes(key).map(<[u8]>::len).or_else(|| Some(self.large.get(key)?.len()))
    }

    fn get_paged(&self, key: &str) -> Option<&str> {
        Some(simdutf8::basic::from_utf8(self.paged_bytes(key)?).expect("it was text"))
    }

    fn paged_bytes(&self, key: &str) -> Option<&[u8]> {
        let page = self.root.as_ref()?.page_for(key, |_| ());
        Some(page.row(page.search(key).ok()?).1)
    }

    /// In order, from this key on.
    pub fn starting_at<'a>(&'a self, key: &str) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        let mut paged = Cursor::new(self.root.as_deref(), key);
        let later = (Bound::Included(key), Bound::Unbounded);
        let mut later =
            (!self.large.is_empty()).then(|| Box::new(self.large.range::<_, str>(later)));
        let mut next_large =
            move || later.as_mut()?.next().map(|it| (it.0.as_bytes(), it.1.as_bytes()));
        let mut large = next_large();
        std::iter::from_fn(move || {
            let row = paged.page.map(|page| page.row(paged.at));
            match large.is_some_and(|large| row.is_none_or(|row| large.0 < row.0)) {
                true => std::mem::replace(&mut large, next_large()),
                false => row.inspect(|_| paged.advance_by(1)),
            }
        })
    }

    pub fn insert(&mut self, key: &str, value: &str) {
        self.bytes += row_bytes(key, value);
        if is_paged(key, value) {
            self.bytes -= self.remove_large(key) + self.put(key, value);
        } else {
            self.remove(key);
            self.large.insert(key.into(), value.into());
        }
    }

    pub fn remove(&mut self, key: &str) {
        self.bytes -= self.remove_large(key) + self.remove_paged(key);
    }

    /// Takes and sets the first rows, for as long as they fit in the page of the first one. Returns how many that is.
    pub fn set_neighbours<'a>(
        &mut self,
        rows: &mut Peekable<impl Iterator<Item = (&'a str, Option<&'a str>)>>,
    ) -> usize {
        let small = |&(key, value): &(&'a str, Option<&'a str>)| {
            Some((key, value.filter(|it| is_paged(key, it) && !self.large.contains_key(key))?))
        };
        let Some((root, (first, _))) = self.root.as_mut().zip(rows.peek().and_then(small)) else {
            return 0;
        };
        let ((page, end), mut done) = (Arc::make_mut(root).page_mut(first, None), 0);
        let may_hold = |(key, _): &Row| first <= *key && end.is_none_or(|end| *key < end);
        while let Some((key, value)) = rows.peek().and_then(small).filter(may_hold) {
            let Ok(old_bytes) = put_unless_full(page, key, value) else { break };
            self.bytes = self.bytes + row_bytes(key, value) - old_bytes;
            rows.next();
            done += 1;
        }
        done
    }

    /// This and the next two give the [`row_bytes`] of the row that was there, or zero.
    fn remove_large(&mut self, key: &str) -> u64 {
        let Some(old_bytes) = self.large.get(key).map(|old| row_bytes(key, old)) else { return 0 };
        self.large.remove(key);
        old_bytes
    }

    fn put(&mut self, key: &str, value: &str) -> u64 {
        let root = self.root.get_or_insert_with(|| Node::Page(Page::default()).into());
        let (old_bytes, upper) = Arc::make_mut(root).put(key, value);
        if let Some(upper) = upper {
            *root = Node::Branch(vec![(Name::default(), root.clone()), upper]).into();
        }
        old_bytes
    }

    fn remove_paged(&mut self, key: &str) -> u64 {
        let Some(old_bytes) = self.get_paged(key).map(|old| row_bytes(key, old)) else { return 0 };
        self.root.take_if(|root| Arc::make_mut(root).remove(key));
        old_bytes
    }
}

impl Node {
    /// `pass` is given the children that come after each one on the way.
    fn page_for<'a>(&'a self, key: &str, mut pass: impl FnMut(&'a [Child])) -> &'a Page {
        let mut node = self;
        loop {
            let children = match node {
                Node::Page(page) => return page,
                Node::Branch(children) => &children[find(children, key)..],
            };
            pass(&children[1..]);
            node = &children[0].1;
        }
    }

    /// The page for this key, and the lowest key of the pages after it. `end` is that of the pages after this node.
    fn page_mut<'a>(
        &'a mut self,
        key: &str,
        end: Option<&'a str>,
    ) -> (&'a mut Page, Option<&'a str>) {
        let children = match self {
            Node::Page(page) => return (page, end),
            Node::Branch(children) => children,
        };
        let at = find(children, key);
        let (upto, later) = children.split_at_mut(at + 1);
        Arc::make_mut(&mut upto[at].1).page_mut(key, later.first().map(|it| it.0.as_str()).or(end))
    }

    /// Gives the size of the row that was there, and the node's upper part if it has split.
    fn put(&mut self, key: &str, value: &str) -> (u64, Option<Child>) {
        let children = match self {
            Node::Page(page) => return put_in_page(page, key, value),
            Node::Branch(children) => children,
        };
        let at = find(children, key);
        let (old_bytes, upper) = Arc::make_mut(&mut children[at].1).put(key, value);
        upper.into_iter().for_each(|upper| children.insert(at + 1, upper));
        let upper = (children.len() == CHILDREN_MAX).then(|| children.split_off(CHILDREN_MAX / 2));
        (old_bytes, upper.map(|upper| (upper[0].0.clone(), Node::Branch(upper).into())))
    }

    /// The row must be there. Returns whether the node is now empty.
    fn remove(&mut self, key: &str) -> bool {
        match self {
            Node::Page(page) => {
                page.remove(page.search(key).expect("the row was just found"));
                page.len() == 0
            }
            Node::Branch(children) => {
                let at = find(children, key);
                if Arc::make_mut(&mut children[at].1).remove(key) {
                    children.remove(at);
                }
                children.is_empty()
            }
        }
    }
}

/// Gives the size of the row that was there, or else the position at which the page has no room for a new one.
fn put_unless_full(page: &mut Page, key: &str, value: &str) -> Result<u64, usize> {
    match page.search(key) {
        Ok(at) => {
            let old_bytes = (PAGED_OVERHEAD_BYTES + key.len() + page.row(at).1.len()) as u64;
            page.replace(at, value);
            Ok(old_bytes)
        }
        Err(at) if page.len() < PAGE_ROWS_MAX => {
            page.insert(at, key, value);
            Ok(0)
        }
        Err(at) => Err(at),
    }
}

fn put_in_page(page: &mut Page, key: &str, value: &str) -> (u64, Option<Child>) {
    let at = match put_unless_full(page, key, value) {
        Ok(old_bytes) => return (old_bytes, None),
        Err(at) => at,
    };
    // When appending, start an empty page, so that rows which arrive in order leave full pages.
    let kept = if at == PAGE_ROWS_MAX { at } else { PAGE_ROWS_MAX / 2 };
    let mut upper = page.split_off(kept);
    match at.checked_sub(kept) {
        Some(at) => upper.insert(at, key, value),
        None => page.insert(at, key, value),
    }
    let lowest = std::str::from_utf8(upper.row(0).0).expect("it was text").into();
    (0, Some((lowest, Node::Page(upper).into())))
}

impl<'a> Cursor<'a> {
    fn new(root: Option<&'a Node>, key: &str) -> Cursor<'a> {
        let mut later = SmallVec::new();
        let page = root.map(|root| root.page_for(key, |children| later.push(children)));
        let at = page.map_or(0, |page| page.search(key).unwrap_or_else(|at| at));
        let mut cursor = Cursor { later, page, at };
        cursor.advance_by(0);
        cursor
    }

    #[inline]
    fn advance_by(&mut self, rows: usize) {
        self.at += rows;
        if self.page.is_some_and(|page| self.at == page.len()) {
            self.next_page();
        }
    }

    fn next_page(&mut self) {
        (self.page, self.at) = (None, 0);
        while let Some(children) = self.later.pop() {
            let Some(((_, next), rest)) = children.split_first() else { continue };
            self.later.push(rest);
            self.page = Some(next.page_for("", |children| self.later.push(children)));
            break;
        }
    }
}

pub fn is_paged(key: &str, value: &str) -> bool {
    key.len() + value.len() <= PAGED_ROW_BYTES_MAX
}

pub fn row_bytes(key: &str, value: &str) -> u64 {
    with_overhead(key.len() + value.len())
}

/// The size of a row whose key and value have this length together.
pub fn with_overhead(length: usize) -> u64 {
    let overhead =
        if length <= PAGED_ROW_BYTES_MAX { PAGED_OVERHEAD_BYTES } else { LARGE_OVERHEAD_BYTES };
    (overhead + length) as u64
}

/// The position of the child that holds this key, if any does.
fn find(children: &[Child], key: &str) -> usize {
    children[1..].partition_point(|(lowest, _)| lowest.as_bytes() <= key.as_bytes())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn assert_same(rows: &Rows, tree: &BTreeMap<Name, Name>, key: &Name) {
        assert_eq!(rows.get(key), tree.get(key).map(Name::as_str));
        let later = tree.range(key.clone()..).map(|it| (it.0.as_bytes(), it.1.as_bytes()));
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
                match value {
                    Some(value) => (rows.insert(&key, &value), tree.insert(key.clone(), value)),
                    None => (rows.remove(&key), tree.remove(&key)),
                };
                assert_same(&rows, &tree, &key);
                assert_same(&copy, &copied_tree, &key);
            }
            assert!(
                rows.starting_at("").eq(tree.iter().map(|it| (it.0.as_bytes(), it.1.as_bytes())))
            );
            let sizes = tree.iter().map(|(key, value)| row_bytes(key, value));
            assert_eq!(rows.size_bytes(), sizes.sum::<u64>());
        }
    }
}
