//! Layout A: save traces, renumbers and encodes every object; restore decodes them all.

use crate::{model::*, slab::*};

#[derive(Default)]
pub struct Traced(Vec<Object>);

impl Traced {
    fn alloc(&mut self, object: Object) -> u32 {
        self.0.push(object);
        self.0.len() as u32 - 1
    }
    fn read(&self, id: u32) -> &Object {
        &self.0[id as usize]
    }
    fn write(&mut self, id: u32) -> &mut Object {
        &mut self.0[id as usize]
    }
}

impl Heap for Traced {
    crate::slab_operations!();

    fn save(&mut self, root: u32) -> Vec<u8> {
        let mut out = Vec::with_capacity(self.0.len() * 64);
        let mut names = vec![u32::MAX; self.0.len()];
        let mut queue = Vec::with_capacity(self.0.len());
        queue.push(root);
        names[root as usize] = 0;
        let mut done = 0;
        while let Some(&id) = queue.get(done) {
            put_object(&mut out, self.read(id), &mut |child| {
                let name = &mut names[child as usize];
                if *name == u32::MAX {
                    *name = queue.len() as u32;
                    queue.push(child);
                }
                *name
            });
            done += 1;
        }
        out.extend((done as u32).to_le_bytes());
        seal(out, 0)
    }

    fn restore(image: &[u8]) -> (Self, u32) {
        let (body, root) = unseal(image);
        let (count, mut reader) = (word(body, body.len() - 4) as usize, Reader(body));
        let mut objects = Vec::with_capacity(count + 16);
        objects.extend((0..count).map(|_| reader.object(&[])));
        (Traced(objects), root)
    }
}
