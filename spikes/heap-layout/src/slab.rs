//! Enum objects and their encoding (tag bytes and varints), for the traced and lazy layouts.

use crate::model::*;

pub enum Object {
    Str(Box<str>),
    List(Vec<Value>),
    Dict(Vec<(Value, Value)>),
}

pub fn put_varint(out: &mut Vec<u8>, mut n: u64) {
    while n >= 128 {
        out.push(n as u8 | 128);
        n >>= 7;
    }
    out.push(n as u8);
}

#[inline(always)]
pub fn put_value(out: &mut Vec<u8>, value: &Value, rename: &mut impl FnMut(u32) -> u32) {
    match value {
        Value::Short(s) => {
            // A copy of fixed length is two moves; one of variable length is a call.
            out.push(s.len as u8);
            out.extend_from_slice(&s.bytes);
            out.truncate(out.len() - 15 + s.len as usize);
        }
        Value::Int(n) => {
            out.push(16);
            put_varint(out, ((n << 1) ^ (n >> 63)) as u64);
        }
        Value::Float(x) => {
            out.push(17);
            out.extend_from_slice(&x.to_le_bytes());
        }
        Value::Ref(id) => {
            out.push(18);
            put_varint(out, rename(*id).into());
        }
    }
}

pub fn put_header(out: &mut Vec<u8>, tag: u8, n: usize) {
    out.push(tag);
    put_varint(out, n as u64);
}

pub fn put_object(out: &mut Vec<u8>, object: &Object, rename: &mut impl FnMut(u32) -> u32) {
    match object {
        Object::Str(text) => {
            put_header(out, 0, text.len());
            out.extend_from_slice(text.as_bytes());
        }
        Object::List(items) => {
            put_header(out, 1, items.len());
            items.iter().for_each(|item| put_value(out, item, rename));
        }
        Object::Dict(entries) => {
            put_header(out, 2, entries.len());
            for (key, value) in entries {
                put_value(out, key, rename);
                put_value(out, value, rename);
            }
        }
    }
}

pub const SHAPED_DICT: u8 = 3;

pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline(always)]
    fn take(&mut self, n: usize) -> &'a [u8] {
        let (head, rest) = self.0.split_at(n);
        self.0 = rest;
        head
    }

    #[inline(always)]
    pub fn varint(&mut self) -> u64 {
        let (mut n, mut shift) = (0, 0);
        loop {
            let byte = self.take(1)[0];
            n |= u64::from(byte & 127) << shift;
            if byte < 128 {
                return n;
            }
            shift += 7;
        }
    }

    #[inline(always)]
    pub fn value(&mut self) -> Value {
        match self.take(1)[0] {
            16 => {
                let n = self.varint();
                Value::Int((n >> 1) as i64 ^ -((n & 1) as i64))
            }
            17 => Value::Float(f64::from_le_bytes(self.take(8).try_into().unwrap())),
            18 => Value::Ref(self.varint() as u32),
            len => short(self.take(len.into())),
        }
    }

    pub fn object(&mut self, shapes: &[Vec<Value>]) -> Object {
        let (tag, n) = (self.take(1)[0], self.varint() as usize);
        match tag {
            0 => Object::Str(std::str::from_utf8(self.take(n)).unwrap().into()),
            1 => {
                // Room to append without moving the whole list.
                let mut items = Vec::with_capacity(n + n / 8);
                items.extend((0..n).map(|_| self.value()));
                Object::List(items)
            }
            2 => Object::Dict((0..n).map(|_| (self.value(), self.value())).collect()),
            _ => Object::Dict(shapes[n].iter().map(|key| (*key, self.value())).collect()),
        }
    }
}

/// The library's operations, given `alloc`, `read` and `write`: the same on either slab.
#[macro_export]
macro_rules! slab_operations {
    () => {
        fn new_str(&mut self, text: &str) -> u32 {
            self.alloc(Object::Str(text.into()))
        }
        fn new_dict(&mut self, entries: &[(Value, Value)]) -> u32 {
            self.alloc(Object::Dict(entries.to_vec()))
        }
        fn new_list(&mut self) -> u32 {
            self.alloc(Object::List(Vec::new()))
        }
        fn push(&mut self, list: u32, item: Value) {
            let Object::List(items) = self.write(list) else {
                panic!()
            };
            items.push(item);
        }
        #[inline]
        fn item(&mut self, list: u32, index: usize) -> Value {
            let Object::List(items) = self.read(list) else {
                panic!()
            };
            items[index]
        }
        #[inline]
        fn get(&mut self, dict: u32, key: Value) -> Value {
            let Object::Dict(entries) = self.read(dict) else {
                panic!()
            };
            entries.iter().find(|e| e.0 == key).unwrap().1
        }
        #[inline]
        fn set(&mut self, dict: u32, key: Value, value: Value) {
            let Object::Dict(entries) = self.write(dict) else {
                panic!()
            };
            entries.iter_mut().find(|e| e.0 == key).unwrap().1 = value;
        }
        fn text(&mut self, string: u32) -> &[u8] {
            let Object::Str(text) = self.read(string) else {
                panic!()
            };
            text.as_bytes()
        }
    };
}
