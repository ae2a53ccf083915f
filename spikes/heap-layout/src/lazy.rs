//! Layout C: an object stays encoded until touched, and save copies the runs of clean bytes.
//! An image is: objects, shapes, offset table, object count, root, checksum.
//! With `SHAPES`, a dict's keys are stored once per image, in a table that only grows.

use crate::{model::*, slab::*};

#[derive(Default)]
pub struct Lazy<const SHAPES: bool> {
    image: Vec<u8>,
    table_at: usize,
    stored: usize,
    /// Per object: 0 while encoded, else its index in `live` plus one.
    slots: Vec<u32>,
    live: Vec<(Object, bool)>,
    dirty: Vec<u32>,
    shapes: Vec<Vec<Value>>,
}

impl<const SHAPES: bool> Lazy<SHAPES> {
    fn offset(&self, id: usize) -> usize {
        word(&self.image, self.table_at + 4 * id) as usize
    }

    fn alloc(&mut self, object: Object) -> u32 {
        self.live.push((object, true));
        self.slots.push(self.live.len() as u32);
        self.slots.len() as u32 - 1
    }

    #[cold]
    fn decode(&mut self, id: usize) -> usize {
        let object = Reader(&self.image[self.offset(id)..self.offset(id + 1)]).object(&self.shapes);
        self.live.push((object, false));
        self.slots[id] = self.live.len() as u32;
        self.live.len() - 1
    }

    #[inline]
    fn touch(&mut self, id: u32) -> usize {
        match self.slots[id as usize] {
            0 => self.decode(id as usize),
            slot => slot as usize - 1,
        }
    }

    #[inline]
    fn read(&mut self, id: u32) -> &Object {
        let at = self.touch(id);
        &self.live[at].0
    }

    #[inline]
    fn write(&mut self, id: u32) -> &mut Object {
        let at = self.touch(id);
        let (object, dirty) = &mut self.live[at];
        if !*dirty {
            *dirty = true;
            self.dirty.push(id);
        }
        object
    }

    fn copy_run(&self, from: usize, to: usize, out: &mut Vec<u8>, table: &mut Vec<[u8; 4]>) {
        if from == to {
            return;
        }
        let shift = out.len().wrapping_sub(self.offset(from)) as u32;
        out.extend_from_slice(&self.image[self.offset(from)..self.offset(to)]);
        let old = &self.image[self.table_at + 4 * from..self.table_at + 4 * to];
        table.extend(
            old.chunks_exact(4)
                .map(|at| word(at, 0).wrapping_add(shift).to_le_bytes()),
        );
    }

    fn encode(&mut self, id: usize, out: &mut Vec<u8>, table: &mut Vec<[u8; 4]>) {
        table.push((out.len() as u32).to_le_bytes());
        match &self.live[self.slots[id] as usize - 1].0 {
            Object::Dict(entries) if SHAPES => {
                let keys = || entries.iter().map(|e| &e.0);
                let known = self.shapes.iter().position(|shape| shape.iter().eq(keys()));
                let shape = known.unwrap_or_else(|| {
                    self.shapes.push(keys().copied().collect());
                    self.shapes.len() - 1
                });
                put_header(out, SHAPED_DICT, shape);
                entries
                    .iter()
                    .for_each(|e| put_value(out, &e.1, &mut |id| id));
            }
            object => put_object(out, object, &mut |id| id),
        }
    }
}

impl<const SHAPES: bool> Heap for Lazy<SHAPES> {
    crate::slab_operations!();

    fn save(&mut self, root: u32) -> Vec<u8> {
        let mut out =
            Vec::with_capacity(self.image.len() + 64 * (self.slots.len() - self.stored + 4));
        let mut table = Vec::with_capacity(self.slots.len() + 1);
        self.dirty.sort_unstable();
        let mut next = 0;
        for at in 0..self.dirty.len() {
            let id = self.dirty[at] as usize;
            self.copy_run(next, id, &mut out, &mut table);
            self.encode(id, &mut out, &mut table);
            next = id + 1;
        }
        self.copy_run(next, self.stored, &mut out, &mut table);
        for id in self.stored..self.slots.len() {
            self.encode(id, &mut out, &mut table);
        }
        table.push((out.len() as u32).to_le_bytes());
        put_varint(&mut out, self.shapes.len() as u64);
        for shape in &self.shapes {
            put_varint(&mut out, shape.len() as u64);
            shape
                .iter()
                .for_each(|key| put_value(&mut out, key, &mut |id| id));
        }
        out.extend_from_slice(table.as_flattened());
        out.extend((self.slots.len() as u32).to_le_bytes());
        seal(out, root)
    }

    fn restore(image: &[u8]) -> (Self, u32) {
        let (body, root) = unseal(image);
        let stored = word(body, body.len() - 4) as usize;
        let table_at = body.len() - 4 * (stored + 2);
        let mut slots = vec![0; stored + 16];
        slots.truncate(stored);
        let mut heap = Lazy {
            image: body.to_vec(),
            table_at,
            stored,
            slots,
            ..Self::default()
        };
        let mut reader = Reader(&body[heap.offset(stored)..]);
        for _ in 0..reader.varint() {
            heap.shapes
                .push((0..reader.varint()).map(|_| reader.value()).collect());
        }
        (heap, root)
    }
}
