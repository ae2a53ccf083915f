//! A *page* of rows: a few dozen small neighbours, packed end to end.

use smallvec::SmallVec;

pub const PAGE_ROWS_MAX: usize = 32;
pub const PAGED_ROW_BYTES_MAX: usize = 256;
const _: () = assert!(PAGE_ROWS_MAX * PAGED_ROW_BYTES_MAX <= u16::MAX as usize);

#[derive(Debug, Default)]
pub struct Page {
    text: Vec<u8>,
    /// Where each row's key begins, and where its value does.
    starts: SmallVec<[(u16, u16); PAGE_ROWS_MAX]>,
}

impl Clone for Page {
    /// A page is copied to be changed, and a changed number often gains a digit.
    fn clone(&self) -> Page {
        let mut text = Vec::with_capacity(self.text.len() + self.len());
        text.extend_from_slice(&self.text);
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
    pub fn row(&self, at: usize) -> (&[u8], &[u8]) {
        let (key, value) = (usize::from(self.starts[at].0), usize::from(self.starts[at].1));
        (&self.text[key..value], &self.text[value..self.start(at + 1)])
    }

    pub fn search(&self, key: &str) -> Result<usize, usize> {
        let key_of = |(key, value): (u16, u16)| &self.text[key.into()..value.into()];
        self.starts.binary_search_by(|starts| key_of(*starts).cmp(key.as_bytes()))
    }

    pub fn replace(&mut self, at: usize, value: &str) {
        self.resize(self.starts[at].1.into(), at + 1, value.len())
            .copy_from_slice(value.as_bytes());
    }

    pub fn insert(&mut self, at: usize, key: &str, value: &str) {
        let start = self.start(at);
        let (of_key, of_value) =
            self.resize(start, at, key.len() + value.len()).split_at_mut(key.len());
        of_key.copy_from_slice(key.as_bytes());
        of_value.copy_from_slice(value.as_bytes());
        self.starts.insert(at, (start as u16, (start + key.len()) as u16));
    }

    pub fn remove(&mut self, at: usize) {
        self.resize(self.start(at), at + 1, 0);
        self.starts.remove(at);
    }

    /// Makes the text from byte `start` up to the row `next` so long, and returns it to be filled.
    fn resize(&mut self, start: usize, next: usize, bytes: usize) -> &mut [u8] {
        let (end, length) = (self.start(next), self.text.len());
        if start + bytes == end {
            return &mut self.text[start..end];
        }
        let new_length = length - (end - start) + bytes;
        if new_length > self.text.capacity() {
            // Doubling the capacity would waste a third of all the memory that tables take.
            self.text.reserve_exact(bytes + (length / 4).max(2 * PAGED_ROW_BYTES_MAX));
        }
        self.text.resize(new_length.max(length), 0);
        self.text.copy_within(end..length, start + bytes);
        self.text.truncate(new_length);
        let moved = |byte: u16| (usize::from(byte) - end + start + bytes) as u16;
        for (key, value) in &mut self.starts[next..] {
            (*key, *value) = (moved(*key), moved(*value));
        }
        &mut self.text[start..start + bytes]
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
