//! *Unread* rows: dicts that a scan has given the program, and that are still their JSON text.
//!
//! The scan has checked and measured each, and paid for it in memory and fuel. So reading one is free, and a program
//! cannot tell when that happens. Subscripting makes only the one field. Any other use gets an ordinary dict,
//! so only [`Heap::glance`] ever shows an [`Object::Unread`].
//!
//! Most code only borrows the heap. What it causes to be made is *late*: it waits in a list whose items never move,
//! with addresses that follow the young region's, until the heap can be changed and takes it in.

use std::cell::{Cell, OnceCell, RefCell};

use super::{Dict, Heap, Id, Instance, OBJECT_BYTES, Object, Region};
use crate::error::{Result, fault};
use crate::library::modules::json::{Made, Spot, Text};
use crate::value::Value;

/// A sheet outlasts a collection only if its text is at most this many times the size of its live, unread rows.
const TEXT_PER_LIVE_BYTE_MAX: usize = 2;
const LATE_OBJECTS_AT_FIRST: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct Unread {
    sheet: u32,
    first_cell: u32,
    /// Of the dict, and of those of its values that have not been made.
    pub(super) size_bytes: usize,
}

/// The rows of one scan that have the same fields.
pub struct Sheet {
    pub text: Text,
    /// The value of each name is its position, from 1.
    pub names: Dict,
    /// Each row has one for its dict, and then one for each field, which is at first in the text.
    pub cells: Vec<Cell<Spot>>,
}

#[derive(Default)]
pub(super) struct Sheets {
    all: Vec<Option<Sheet>>,
    vacant: Vec<u32>,
    late: OnceCell<Box<Late>>,
}

#[derive(Default)]
struct Late {
    /// Each is twice as long as the last.
    segments: [OnceCell<Box<[OnceCell<Object>]>>; Id::INDEX_BITS as usize],
    count: Cell<usize>,
    /// The rows whose dicts are here, each with that dict's address.
    rows: RefCell<Vec<(Id, Id)>>,
}

impl Late {
    #[inline(always)]
    fn locate(index: usize) -> (usize, usize) {
        let segment = (index / LATE_OBJECTS_AT_FIRST + 1).ilog2() as usize;
        (segment, index + LATE_OBJECTS_AT_FIRST - (LATE_OBJECTS_AT_FIRST << segment))
    }

    fn get(&self, index: usize) -> Option<&Object> {
        let (segment, at) = Late::locate(index);
        self.segments[segment].get()?[at].get()
    }

    /// Returns its index too.
    #[inline]
    fn add_slot(&self) -> (usize, &OnceCell<Object>) {
        let index = self.count.replace(self.count.get() + 1);
        let (segment, at) = Late::locate(index);
        let empty = || (0..LATE_OBJECTS_AT_FIRST << segment).map(|_| OnceCell::new()).collect();
        (index, &self.segments[segment].get_or_init(empty)[at])
    }

    fn move_to(&mut self, young: &mut Vec<Object>) {
        let mut left = self.count.take();
        for segment in self.segments.iter_mut().map_while(OnceCell::get_mut) {
            let count = left.min(segment.len());
            young.extend(segment[..count].iter_mut().map(|it| it.take().expect("it was filled")));
            left -= count;
        }
    }
}

impl Sheets {
    #[inline(always)]
    fn of(&self, row: &Unread) -> Option<&Sheet> {
        self.all.get(row.sheet as usize)?.as_ref()
    }
}

impl Sheet {
    fn held(&self) -> impl Iterator<Item = Value> {
        self.names.keys().chain(self.text.held())
    }

    fn cells_of(&self, row: &Unread) -> &[Cell<Spot>] {
        &self.cells[row.first_cell as usize..][..=self.names.len()]
    }
}

#[inline(always)]
fn made(cell: &Cell<Spot>) -> Option<Id> {
    cell.get().as_object()
}

#[inline(always)]
fn remember(cell: &Cell<Spot>, value: Value) {
    value.as_object().inspect(|id| cell.set(Spot::object(*id)));
}

impl Heap {
    /// Returns its number.
    pub fn add_sheet(&mut self, sheet: Sheet) -> u32 {
        let Sheets { all, vacant, .. } = &mut self.sheets;
        let number = vacant.pop().unwrap_or_else(|| {
            all.push(None);
            all.len() as u32 - 1
        });
        all[number as usize] = Some(sheet);
        number
    }

    /// The caller pays for it.
    #[inline(always)]
    pub fn store_unread(&mut self, sheet: u32, first_cell: u32, size_bytes: usize) -> Value {
        self.store_with(|| Object::Unread(Unread { sheet, first_cell, size_bytes }))
    }

    #[inline(always)]
    fn unread(&self, id: Id) -> Option<&Unread> {
        let Object::Unread(row) = self.young.get(id.to_bits() as usize)? else { return None };
        Some(row)
    }

    /// `container[key]`, if that is a field of an unread row.
    #[inline(always)]
    pub fn unread_item(&mut self, container: Value, key: Value) -> Option<Value> {
        self.unread_field(container, key)?
    }

    /// If the container is an unread row, its field of this name, if it has one. It declines a key that would cost
    /// fuel to look up in a dict.
    #[inline(always)]
    pub fn unread_field(&mut self, container: Value, key: Value) -> Option<Option<Value>> {
        let id = container.as_object()?;
        self.read_field(id, *self.unread(id)?, key).map(|it| (!it.is_unbound()).then_some(it))
    }

    #[inline(never)]
    fn read_field(&mut self, id: Id, row: Unread, name: Value) -> Option<Value> {
        self.field_of(id, row, name)
    }

    /// The same, given the row at this address. A field that is missing is unbound.
    #[inline(always)]
    pub fn field_of(&mut self, id: Id, row: Unread, name: Value) -> Option<Value> {
        let (sheet, first) = (self.sheets.of(&row)?, row.first_cell as usize);
        if let Some(position) = self.hinted_position(&sheet.names, name)
            && name.is_short_str()
            && let Some(cell) = sheet.cells.get(first + 1 + position)
            && made(&sheet.cells[first]).is_none()
        {
            match sheet.text.small_value(cell.get()) {
                Some(Made::Value(value)) => return Some(value),
                Some(Made::Decimal(class, packed)) if let Some(free) = self.free.pop() => {
                    cell.set(Spot::object(free));
                    let slot = self.young.get_mut(free.to_bits() as usize)?;
                    let decimal = Instance::of_packed(class, packed, Value::NONE);
                    std::mem::forget(std::mem::replace(slot, Object::Instance(decimal)));
                    self.shrink_unread(id, OBJECT_BYTES);
                    return Some(Value::object(free));
                }
                _ => {}
            }
        }
        self.read_any_field(id, name)
    }

    #[inline(never)]
    fn read_any_field(&mut self, id: Id, name: Value) -> Option<Value> {
        self.take_in_late();
        let row = self.unread(id)?;
        let sheet = self.sheets.of(row)?;
        let position = match name.is_short_str() {
            true => self.lookup_name(&sheet.names, name),
            false => self.lookup_long_name(&sheet.names, name)?,
        };
        let Some(position) = position else { return Some(Value::UNBOUND) };
        let cell = sheet.cells_of(row).get(position.as_int()? as usize)?;
        let value = sheet.text.value(cell.get(), self)?;
        remember(cell, value);
        let first_new = self.young.len();
        self.take_in_late();
        self.shrink_unread(id, self.young[first_new..].iter().map(Object::size_bytes).sum());
        Some(value)
    }

    #[inline(never)]
    fn lookup_long_name(&self, names: &Dict, name: Value) -> Option<Option<Value>> {
        let text = self.exact_str(&name).filter(|_| self.is_free_key(name))?;
        let mut long = names.iter().filter(|(key, _)| !key.is_short_str());
        Some(long.find(|(key, _)| self.exact_str(key) == Some(text)).map(|it| it.1))
    }

    #[inline(always)]
    fn shrink_unread(&mut self, id: Id, made_bytes: usize) {
        if let Some(Object::Unread(row)) = self.young.get_mut(id.to_bits() as usize) {
            row.size_bytes -= made_bytes;
        }
    }

    /// For part of an unread row, which has been paid for.
    #[inline(always)]
    pub fn store_late(&self, make: impl FnOnce() -> Object) -> Value {
        let (index, slot) = self.sheets.late.get_or_init(Box::default).add_slot();
        std::mem::forget(slot.set(make()));
        Value::object(Id::new(Region::Young, self.young.len() + index))
    }

    /// A young object, which is read first if it is unread.
    #[inline]
    pub(super) fn young_object(&self, id: Id) -> Option<&Object> {
        match self.young.get(id.index()) {
            None | Some(Object::Unread(_)) => self.late_object(id),
            object => object,
        }
    }

    #[inline(never)]
    fn late_object(&self, id: Id) -> Option<&Object> {
        let late = self.unread(id).map_or(Some(id), |row| self.read_row(id, row))?;
        self.sheets.late.get()?.get(late.index() - self.young.len())
    }

    /// Returns the late address of its dict.
    fn read_row(&self, id: Id, row: &Unread) -> Option<Id> {
        let sheet = self.sheets.of(row)?;
        let (own, fields) = sheet.cells_of(row).split_first()?;
        if made(own).is_none() {
            let mut entries = sheet.names.entries().to_vec();
            for ((_, value), cell) in entries.iter_mut().zip(fields) {
                *value = sheet.text.value(cell.get(), self)?;
            }
            let dict = Dict::of_names(entries, !sheet.names.has_only_simple_keys());
            remember(own, self.store_late(|| Object::Dict(dict)));
            self.sheets.late.get()?.rows.borrow_mut().push((id, made(own)?));
        }
        made(own)
    }

    /// Gives a young object its own slot, so that it can be changed.
    pub(super) fn read_in_place(&mut self, id: Id) -> Result<()> {
        self.young_object(id).ok_or_else(|| fault("a reference leads to no object"))?;
        self.take_in_late();
        Ok(())
    }

    /// It must come before any change in the length of the young region.
    #[inline]
    pub(super) fn take_in_late(&mut self) {
        let Some(late) = self.sheets.late.get_mut().filter(|it| it.count.get() > 0) else { return };
        self.young.reserve(late.count.get());
        late.move_to(&mut self.young);
        for (row, dict) in late.rows.get_mut().drain(..) {
            self.young[row.index()] =
                std::mem::replace(&mut self.young[dict.index()], Object::Free);
            self.free.push(dict);
        }
    }

    /// Visits the objects that an unread row holds so far, and returns the size of the rest of it.
    #[inline]
    pub fn visit_unread(&self, id: Id, visit: impl FnMut(Value)) -> Option<usize> {
        let row = self.unread(id)?;
        let sheet = self.sheets.of(row)?;
        let (_, fields) = sheet.cells_of(row).split_first().filter(|it| made(it.0).is_none())?;
        fields.iter().filter_map(made).map(Value::object).for_each(visit);
        Some(row.size_bytes)
    }

    /// What reading any row may yet need.
    pub(super) fn held_by_sheets(&self) -> impl Iterator<Item = Value> {
        self.sheets.all.iter().flatten().flat_map(Sheet::held)
    }

    /// Drops all the sheets, or else those that hold much text for few of these live rows, which are read first.
    /// Says whether that has changed what is live.
    pub(super) fn drop_sheets(&mut self, live: &[Id], drops_all: bool) -> Result<bool> {
        let mut live_bytes = vec![0; self.sheets.all.len()];
        for row in live.iter().filter_map(|id| self.unread(*id)).filter(|_| !drops_all) {
            live_bytes[row.sheet as usize] += row.size_bytes;
        }
        let is_dropped =
            Vec::from_iter(self.sheets.all.iter().zip(live_bytes).map(|(it, bytes)| {
                it.as_ref().is_some_and(|it| it.text.size_bytes() > bytes * TEXT_PER_LIVE_BYTE_MAX)
            }));
        let mut has_changed = false;
        for id in live {
            if self.unread(*id).is_some_and(|row| is_dropped[row.sheet as usize]) {
                self.read_in_place(*id)?;
                has_changed = true;
            }
        }
        for number in (0..is_dropped.len()).filter(|number| is_dropped[*number]) {
            let is_own = |it: Value| it.as_object().is_some_and(|id| id.region() != Region::Frozen);
            has_changed |= self.sheets.all[number].take().is_some_and(|it| it.held().any(is_own));
            self.sheets.vacant.push(number as u32);
        }
        self.sheets.late.take();
        Ok(has_changed)
    }
}
