//! A *page* of rows: a few dozen small neighbours, packed end to end.

use smallvec::SmallVec;

pub const PAGE_ROWS_MAX: usize = 32;
pub const PAGED_ROW_BYTES_MAX: usize = 256;
const _: () = assert!(PAGE_ROWS_MAX * PAGED_ROW_BYTES_MAX <= u16::MAX as usize);

#[derive(Debug, Default)]
pub struct Page {
    text: String,
    /// Where each row's key begins, and where its value does.
    starts: SmallVec<[(u16, u16); PAGE_ROWS_MAX]>,
}

impl Clone for Page {
    /// A page is copied to be changed, and a changed number often gains a digit.
    fn clone(&self) -> Page {
        let mut text = String::with_capacity(self.text.len() + self.len());
        text.push_str(&self.text);
        Page { text, starts: SmallVec::from_slice(&self.starts) }
    }
}

impl Page {
    pub fn len(&self) -> usize {
        self.starts.len()
    }

    /// Where a row begins, or for the one after the last, where the text ends.
    fn start(&self, at: usize) -> usize {
        self.starts.get(at).map_or(self.text.len(), |(key, _)| usize::from(*key))
    }

    #[inline]
    pub fn row(&self, at: usize) -> (&str, &str) {
        let (key, value) = (usize::from(self.starts[at].0), usize::from(self.starts[at].1));
        (&self.text[key..value], &self.text[value..self.start(at + 1)])
    }

    pub fn search(&self, key: &str) -> Result<usize, usize> {
        let key_of = |(key, value): (u16, u16)| &self.text.as_bytes()[key.into()..value.into()];
        self.starts.binary_search_by(|starts| key_of(*starts).cmp(key.as_bytes()))
    }

    pub fn replace(&mut self, at: usize, value: &str) {
        self.splice(self.starts[at].1.into(), at + 1, value);
    }

    pub fn insert(&mut self, at: usize, key: &str, value: &str) {
        let start = self.start(at);
        self.splice(start, at, key);
        self.splice(start + key.len(), at, value);
        self.starts.insert(at, (start as u16, (start + key.len()) as u16));
    }

    pub fn remove(&mut self, at: usize) {
        self.splice(self.start(at), at + 1, "");
        self.starts.remove(at);
    }

    /// Replaces the text from byte `start` up to the row `next`.
    fn splice(&mut self, start: usize, next: usize, text: &str) {
        let (end, length) = (self.start(next), self.text.len());
        if length - (end - start) + text.len() > self.text.capacity() {
            // Doubling the capacity would waste a third of all the memory that tables take.
            self.text.reserve_exact(text.len() + (length / 4).max(2 * PAGED_ROW_BYTES_MAX));
        }
        // `replace_range` would copy a byte at a time.
        self.text.drain(start..end);
        self.text.insert_str(start, text);
        let moved = |byte: u16| (usize::from(byte) - end + start + text.len()) as u16;
        for (key, value) in &mut self.starts[next..] {
            (*key, *value) = (moved(*key), moved(*value));
        }
    }

    pub fn split_off(&mut self, at: usize) -> Page {
        let start = self.start(at) as u16;
        let starts = self.starts.drain(at..).map(|(key, value)| (key - start, value - start));
        let mut upper = Page { starts: starts.collect(), text: self.text.split_off(start.into()) };
        // Rows that arrive in order will fill it.
        upper.text.reserve_exact(if upper.len() == 0 { self.text.len() } else { 0 });
        self.text.shrink_to_fit();
        upper
    }
}
