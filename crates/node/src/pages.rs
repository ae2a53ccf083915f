//! Reading the pages of a pinned state on worker threads, a few ahead of whoever takes them. Snapshots and backups
//! both do that. The digests of a copy are read in the same way, as pages of a list each.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;
use waypoint_place::{Base, DigestReader, Digests, PageReader, VersionedState};

use crate::disk::GroupId;
use crate::settings::Settings;

/// A digest covers this part of a page.
const RANGES_PER_PAGE: usize = 32;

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
#[derive(Default)]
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
    /// The receiver's digests that the reader will need next.
    pub digests: Option<Digests>,
}

enum Reader {
    Pinned { state: Box<VersionedState>, is_for_a_copy: bool },
    Begun(Box<PageReader>),
    Digesting(DigestReader),
}

impl Reader {
    /// With whether it is the last. It is `None` if more digests are needed first.
    fn next_page(
        &mut self,
        page_bytes: usize,
        digests: &mut Option<Digests>,
    ) -> Option<(Bytes, bool)> {
        match self {
            Reader::Pinned { state, is_for_a_copy } => {
                let pages = if *is_for_a_copy { state.pages().for_a_copy() } else { state.pages() };
                *self = Reader::Begun(Box::new(pages));
                self.next_page(page_bytes, digests)
            }
            Reader::Begun(reader) => {
                digests.take().inspect(|digests| reader.compare(digests));
                reader.has_a_page().then(|| (reader.next_page(page_bytes), reader.is_done()))
            }
            Reader::Digesting(reader) => {
                let list = reader.next_list(page_bytes / RANGES_PER_PAGE);
                Some((postcard::to_stdvec(&list).expect("it is plain data").into(), list.is_last))
            }
        }
    }

    fn needs_digests(&self) -> bool {
        match self {
            Reader::Pinned { is_for_a_copy, .. } => *is_for_a_copy,
            Reader::Begun(reader) => !reader.has_a_page(),
            Reader::Digesting(_) => false,
        }
    }
}

/// A job, and afterwards its result.
pub struct PageRead {
    pub group: GroupId,
    pub source: u64,
    reader: Option<Reader>,
    digests: Option<Digests>,
    page_bytes: usize,
    numbers: std::ops::Range<u64>,
    pages: Vec<Page>,
}

impl PageRead {
    pub fn run(&mut self) {
        let mut reader = self.reader.take().expect("a job runs once");
        for number in self.numbers.clone() {
            let Some((bytes, is_last)) = reader.next_page(self.page_bytes, &mut self.digests)
            else {
                break;
            };
            self.pages.push(Page { checksum: checksum(number, &bytes, is_last), bytes, is_last });
            if is_last {
                return;
            }
        }
        self.reader = Some(reader);
    }
}

impl PageSource {
    /// If it is for a receiver that has a copy, it must be given that copy's digests.
    pub fn new(id: u64, state: VersionedState, is_for_a_copy: bool) -> PageSource {
        let programs = state.programs().into_iter().collect();
        let reader = Some(Reader::Pinned { state: Box::new(state), is_for_a_copy });
        PageSource { id, programs, reader, ..PageSource::default() }
    }

    pub fn of_digests(id: u64, copy: Arc<dyn Base>) -> PageSource {
        PageSource {
            id,
            reader: Some(Reader::Digesting(DigestReader::new(copy))),
            ..PageSource::default()
        }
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
        let needs_digests = self.reader.as_ref().filter(|_| held <= count)?.needs_digests();
        let digests = if needs_digests { Some(self.digests.take()?) } else { None };
        let reader = self.reader.take();
        let count = if self.first + held == 0 { 1 } else { count };
        let numbers = self.first + held..self.first + held + count;
        let (source, page_bytes) = (self.id, settings.page_bytes);
        Some(Box::new(PageRead {
            group,
            source,
            reader,
            digests,
            page_bytes,
            numbers,
            pages: Vec::new(),
        }))
    }

    pub fn handle_read(&mut self, read: PageRead) {
        assert_eq!(read.source, self.id, "pages go to the source that asked for them");
        self.reader = read.reader;
        self.pages.extend(read.pages);
    }
}
