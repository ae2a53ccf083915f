//! Layout B: one little-endian arena that is itself the image. An object is an 8-byte
//! header (a length) and 16-byte cells; a list is (length, capacity, address of its cells).

use crate::model::*;

#[derive(Default)]
pub struct Flat(Vec<u8>);

#[inline]
fn pack(value: Value) -> [u8; 16] {
    let (tag, payload) = match value {
        Value::Short(s) => {
            let mut cell = [s.len as u8; 16];
            cell[1..].copy_from_slice(&s.bytes);
            return cell;
        }
        Value::Int(n) => (16, n as u64),
        Value::Float(x) => (17, x.to_bits()),
        Value::Ref(at) => (18, at.into()),
    };
    (u128::from(payload) << 64 | tag).to_le_bytes()
}

#[inline]
fn unpack(cell: &[u8]) -> Value {
    let payload = u64::from_le_bytes(cell[8..16].try_into().unwrap());
    match cell[0] {
        16 => Value::Int(payload as i64),
        17 => Value::Float(f64::from_bits(payload)),
        18 => Value::Ref(payload as u32),
        len => short(&cell[1..1 + len as usize]),
    }
}

impl Flat {
    fn word(&self, at: u32) -> usize {
        word(&self.0, at as usize) as usize
    }
    fn set_word(&mut self, at: u32, n: usize) {
        self.0[at as usize..][..4].copy_from_slice(&(n as u32).to_le_bytes());
    }
    fn header(&mut self, len: usize) -> u32 {
        self.0.extend((len as u64).to_le_bytes());
        self.0.len() as u32 - 8
    }
    #[inline]
    fn cell(&mut self, dict: u32, key: Value) -> &mut [u8] {
        let (len, key) = (self.word(dict), pack(key));
        let mut entries = self.0[dict as usize + 8..][..32 * len].chunks_exact_mut(32);
        &mut entries.find(|e| e[..16] == key).unwrap()[16..]
    }
}

impl Heap for Flat {
    fn new_str(&mut self, text: &str) -> u32 {
        let at = self.header(text.len());
        self.0.extend_from_slice(text.as_bytes());
        self.0.resize(self.0.len().next_multiple_of(8), 0);
        at
    }
    fn new_dict(&mut self, entries: &[(Value, Value)]) -> u32 {
        let at = self.header(entries.len());
        for &(key, value) in entries {
            self.0.extend(pack(key));
            self.0.extend(pack(value));
        }
        at
    }
    fn new_list(&mut self) -> u32 {
        self.header(0);
        self.header(0) - 8
    }
    fn push(&mut self, list: u32, item: Value) {
        let (len, mut cells) = (self.word(list), self.word(list + 8));
        if len == self.word(list + 4) {
            // The old cells stay behind as garbage until a compaction.
            let (moved, capacity) = (self.0.len(), (2 * len).max(4));
            self.0.extend_from_within(cells..cells + 16 * len);
            self.0.resize(moved + 16 * capacity, 0);
            self.set_word(list + 4, capacity);
            self.set_word(list + 8, moved);
            cells = moved;
        }
        self.0[cells + 16 * len..][..16].copy_from_slice(&pack(item));
        self.set_word(list, len + 1);
    }
    #[inline]
    fn item(&mut self, list: u32, index: usize) -> Value {
        assert!(index < self.word(list));
        unpack(&self.0[self.word(list + 8) + 16 * index..][..16])
    }
    #[inline]
    fn get(&mut self, dict: u32, key: Value) -> Value {
        unpack(self.cell(dict, key))
    }
    #[inline]
    fn set(&mut self, dict: u32, key: Value, value: Value) {
        self.cell(dict, key).copy_from_slice(&pack(value));
    }
    fn text(&mut self, string: u32) -> &[u8] {
        &self.0[string as usize + 8..][..self.word(string)]
    }
    fn save(&mut self, root: u32) -> Vec<u8> {
        let mut out = Vec::with_capacity(self.0.len() + 12);
        out.extend_from_slice(&self.0);
        seal(out, root)
    }
    fn restore(image: &[u8]) -> (Self, u32) {
        let (body, root) = unseal(image);
        let mut arena = Vec::with_capacity(body.len() + 1024);
        arena.extend_from_slice(body);
        (Flat(arena), root)
    }
}
