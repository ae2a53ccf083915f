//! Reading the pages of a pinned state on worker threads, a few ahead of whoever takes them. Snapshots and backups
//! both do that.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;
use waypoint_place::{PageReader, VersionedState};

use crate::disk::GroupId;
use crate::settings::Settings;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub bytes: Bytes,
    pub is_last: bool,
    checksum: u32,
}

fn checksum(number: u64, bytes: &[u8], is_last: bool) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    [&number.to_le_bytes()[..], &[is_last.into()], bytes].iter().for_each(|it| hasher.update(it));
    hasher.finalize()
}

impl Page {
    /// Whether this is that page, as it was read.
    pub fn is_sound(&self, number: u64) -> bool {
        self.checksum == checksum(number, &self.bytes, self.is_last)
    }
}

/// One state's pages, which are numbered from 0.
pub struct PageSource {
    /// Two sources may encode one state differently, so pages fit together only if they agree on this.
    pub id: u64,
    /// The code that the state needs.
    pub programs: Vec<ProgramHash>,
    /// `None` while a job has it, and after the last page.
    reader: Option<Reader>,
    /// The number of the first of `pages`.
    first: u64,
    pages: VecDeque<Page>,
}

enum Reader {
    Pinned(Box<VersionedState>),
    Begun(Box<PageReader>),
}

/// A job, and afterwards its result.
pub struct PageRead {
    pub group: GroupId,
    pub source: u64,
    reader: Option<Reader>,
    page_bytes: usize,
    numbers: std::ops::Range<u64>,
    pages: Vec<Page>,
}

impl PageRead {
    pub fn run(&mut self) {
        let mut reader = match self.reader.take().expect("a job runs once") {
            Reader::Pinned(state) => Box::new(state.pages()),
            Reader::Begun(reader) => reader,
        };
        for number in self.numbers.clone() {
            let (bytes, is_last) = (reader.next_page(self.page_bytes), reader.is_done());
            self.pages.push(Page { checksum: checksum(number, &bytes, is_last), bytes, is_last });
            if is_last {
                return;
            }
        }
        self.reader = Some(Reader::Begun(reader));
    }
}

impl PageSource {
    pub fn new(id: u64, state: VersionedState) -> PageSource {
        let programs = state.programs().into_iter().collect();
        let reader = Some(Reader::Pinned(Box::new(state)));
        PageSource { id, programs, reader, first: 0, pages: VecDeque::new() }
    }

    /// The number of the first page that has not been released.
    pub fn first(&self) -> u64 {
        self.first
    }

    /// `None` if the page has been released, or has yet to be read.
    pub fn page(&self, number: u64) -> Option<&Page> {
        self.pages.get(number.checked_sub(self.first)? as usize)
    }

    pub fn release_before(&mut self, number: u64) {
        while self.first < number && self.pages.pop_front().is_some() {
            self.first += 1;
        }
    }

    /// The next job, unless the source holds more than one job's pages. Its result goes to [`PageSource::handle_read`].
    pub fn poll_read(&mut self, group: GroupId, settings: &Settings) -> Option<Box<PageRead>> {
        let (held, count) = (self.pages.len() as u64, settings.pages_at_once());
        let reader = Some(self.reader.take_if(|_| held <= count)?);
        let count = if self.first + held == 0 { 1 } else { count };
        let numbers = self.first + held..self.first + held + count;
        let (source, page_bytes) = (self.id, settings.page_bytes);
        Some(Box::new(PageRead { group, source, reader, page_bytes, numbers, pages: Vec::new() }))
    }

    pub fn handle_read(&mut self, read: PageRead) {
        assert_eq!(read.source, self.id, "pages go to the source that asked for them");
        self.reader = read.reader;
        self.pages.extend(read.pages);
    }
}
