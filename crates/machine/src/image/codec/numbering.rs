//! Gives objects their numbers in a new arena, in the order in which they are first referred to.
//! That order is also the queue of what remains to be written, so tracing needs nothing else.

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::heap::{Id, Region};
use crate::value::Value;

const PAGE_IDS: usize = 64;
/// The lists of pages may grow by this much for each object that has a number.
const PAGES_PER_OBJECT: usize = 64;

type Page = Box<[u32; PAGE_IDS]>;

#[derive(Default)]
pub struct Numbering {
    /// Restored objects below this index keep it as their number.
    kept: u32,
    /// The object that has each number from `kept` up.
    queue: SmallVec<[Id; 64]>,
    /// By region, then by index: one more than the number, or zero. It is in pages so that a small
    /// parcel from a large heap costs little.
    pages: [SmallVec<[Option<Page>; 2]>; 3],
    /// The numbers of the first few objects, if listing the pages up to theirs would cost too much.
    far: HashMap<Id, u32>,
}

impl Numbering {
    /// For an arena that begins with all the restored objects, in their places.
    pub fn keeping(restored_count: usize) -> Numbering {
        Numbering { kept: restored_count as u32, ..Numbering::default() }
    }

    /// The objects that were given new numbers, in order.
    pub fn queue(&self) -> &[Id] {
        &self.queue
    }

    /// How many objects have numbers so far.
    pub fn count(&self) -> u32 {
        self.kept + self.queue.len() as u32
    }

    #[inline]
    pub fn get(&self, id: Id) -> Option<u32> {
        if id.region() == Region::Restored && (id.index() as u32) < self.kept {
            return Some(id.index() as u32);
        }
        let page = self.pages.get(id.region() as usize)?.get(id.index() / PAGE_IDS);
        let near = page.and_then(|page| page.as_ref()?[id.index() % PAGE_IDS].checked_sub(1));
        near.or_else(|| self.far.get(&id).copied())
    }

    /// Every object that has a number, in order, unless there are no fewer than `count` of them. A
    /// caller with a table of `count` objects can then go through whichever is smaller.
    pub fn all_if_fewer(&self, count: usize) -> Option<impl Iterator<Item = Id>> {
        let all = (0..self.kept as usize).map(Id::restored).chain(self.queue.iter().copied());
        ((self.count() as usize) < count).then_some(all)
    }

    /// The number of an object that goes into the arena.
    #[inline]
    pub fn number(&mut self, id: Id) -> u32 {
        self.get(id).unwrap_or_else(|| self.add(id))
    }

    /// How many of these values, from the first, are consecutive objects that keep their numbers.
    /// It only compares bits, which is what makes a long restored list cheap to write again.
    #[inline]
    pub fn kept_run(&self, values: &[Value]) -> usize {
        let first = values.first().and_then(|value| value.as_object());
        let Some(first) = first.filter(|id| id.region() == Region::Restored) else { return 0 };
        let expected = (first.index()..self.kept as usize).map(Id::restored).map(Value::object);
        values.iter().zip(expected).take_while(|(value, expected)| *value == expected).count()
    }

    fn add(&mut self, id: Id) -> u32 {
        let number = self.count();
        self.queue.push(id);
        let pages = &mut self.pages[id.region() as usize];
        let page = id.index() / PAGE_IDS;
        if pages.len() <= page {
            if page > PAGES_PER_OBJECT * self.queue.len() {
                self.far.insert(id, number);
                return number;
            }
            pages.resize(page + 1, None);
        }
        let page = pages[page].get_or_insert_with(|| Box::new([0; PAGE_IDS]));
        page[id.index() % PAGE_IDS] = number + 1;
        number
    }
}
