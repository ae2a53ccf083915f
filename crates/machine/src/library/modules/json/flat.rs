//! Writing a *flat* row: a small dict of plain strings, numbers and literals, which is what most tables hold.
//!
//! It gives the text that `write.rs` would, for the same fuel, but needs no stack and checks the budget only once.

use super::write::FUEL_PER_VALUE;
use super::{digits, plain_bytes, verbatim_length};
use crate::heap::{BYTES_PER_FUEL, Heap, Object};
use crate::library::modules::decimal;
use crate::library::shortcut::require;
use crate::value::Value;

const TEXT_BYTES_MAX: usize = 512;

struct Row<'a> {
    heap: &'a Heap,
    has_decimals: bool,
    text: [u8; TEXT_BYTES_MAX],
    length: usize,
    /// What it has yet to pay.
    fuel: usize,
}

/// If it declines, it has cost nothing, unless it has used up the fuel.
pub(super) fn write(heap: &Heap, value: Value, has_decimals: bool) -> Option<String> {
    let Object::Dict(dict) = heap.peek(value)? else { return None };
    require(heap.has_room(TEXT_BYTES_MAX))?;
    let (slice, rest) = (heap.fuel.slice.get(), heap.fuel.rest.get());
    let mut row = Row { heap, has_decimals, text: [0; TEXT_BYTES_MAX], length: 0, fuel: 0 };
    let text = row.of_entries(dict.entries());
    if text.is_none() && heap.fuel.left() > 0 {
        heap.fuel.slice.set(slice);
        heap.fuel.rest.set(rest);
    }
    text
}

impl Row<'_> {
    #[inline(always)]
    fn of_entries(&mut self, entries: &[(Value, Value)]) -> Option<String> {
        require(!entries.is_empty())?;
        self.fuel = FUEL_PER_VALUE + entries.len() * (1 + FUEL_PER_VALUE);
        let mut before = b'{';
        for &(key, value) in entries {
            self.push([std::mem::replace(&mut before, b',')])?;
            self.string(key)?;
            self.push([b':'])?;
            self.scalar(value)?;
        }
        self.push([b'}'])?;
        self.heap.pay(self.fuel)?;
        String::from_utf8(self.text[..self.length].to_vec()).ok()
    }

    #[inline(always)]
    fn scalar(&mut self, value: Value) -> Option<()> {
        if let Some(number) = value.as_int() {
            return self.put(itoa::Buffer::new().format(number).as_bytes());
        }
        if let Some(number) = value.as_float().filter(|it| it.is_finite()) {
            return self.put(digits::write(self.heap, value, number).ok()?.as_bytes());
        }
        match value {
            Value::NONE => self.push(*b"null"),
            Value::TRUE => self.push(*b"true"),
            Value::FALSE => self.push(*b"false"),
            _ if self.has_decimals && self.heap.packed(value).is_some() => {
                self.put(&decimal::to_json(self.heap, value)?)
            }
            _ => self.string(value),
        }
    }

    /// One that needs no escapes.
    #[inline(always)]
    fn string(&mut self, value: Value) -> Option<()> {
        self.push([b'"'])?;
        // A short one's bytes follow its tag. Copying all of them and taking some back beats a copy of variable length.
        let whole = (u128::from_le_bytes(bytemuck::cast(value)) >> 8).to_le_bytes();
        match value.as_short_bytes() {
            Some(short) if plain_bytes(&whole) == short.len() => {
                self.push(whole)?;
                self.length -= whole.len() - short.len();
            }
            _ => self.other_string(value)?,
        }
        self.push([b'"'])
    }

    #[inline(never)]
    fn other_string(&mut self, value: Value) -> Option<()> {
        let bytes = match self.heap.glance(value) {
            Some(Object::Str { text, .. }) => text.as_bytes(),
            _ => value.as_short_bytes()?,
        };
        require(bytes.len() < TEXT_BYTES_MAX && verbatim_length(bytes, false) == bytes.len())?;
        self.put(bytes)
    }

    #[inline(always)]
    fn push<const BYTES: usize>(&mut self, bytes: [u8; BYTES]) -> Option<()> {
        *self.text.get_mut(self.length..)?.first_chunk_mut()? = bytes;
        self.length += BYTES;
        Some(())
    }

    #[inline(always)]
    fn put(&mut self, piece: &[u8]) -> Option<()> {
        self.text.get_mut(self.length..)?.get_mut(..piece.len())?.copy_from_slice(piece);
        self.length += piece.len();
        self.fuel += piece.len() / BYTES_PER_FUEL;
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::write::{Style, Writer};
    use super::*;
    use crate::heap::{Kind, Packed};
    use crate::machine::{Budget, Machine};

    fn text(heap: &mut Heap, random: &mut fastrand::Rng) -> Value {
        let letters = if random.u8(..8) == 0 { "aé\"\\\n\u{7f} " } else { "abc 09é" };
        let letters = Vec::from_iter(letters.chars());
        let length = random.choice([2, 16, 18, 90]).unwrap();
        let text = (0..random.usize(..length)).filter_map(|_| random.choice(&letters));
        heap.new_str(String::from_iter(text)).unwrap()
    }

    fn scalar(heap: &mut Heap, random: &mut fastrand::Rng) -> Value {
        let (small, low) = (random.i8(-9..2), random.u64(..) >> random.u8(..64));
        let packed = |kind| Packed { kind, small, high: 1, low };
        let class = Value::NONE;
        match random.u8(..24) {
            0 => heap.new_list(Vec::new()).unwrap(),
            1 => heap.new_packed(class, packed(Kind::Date), Value::NONE).unwrap(),
            2 => Value::float(f64::INFINITY),
            3..6 => random.choice([Value::NONE, Value::TRUE, Value::FALSE]).unwrap(),
            6..9 => Value::padded_float(low as f64 / 100.0, random.u8(..40)),
            9..13 => heap.new_packed(class, packed(Kind::NegativeDecimal), Value::NONE).unwrap(),
            13..17 => Value::int(low as i64),
            _ => text(heap, random),
        }
    }

    #[test]
    fn it_writes_what_the_general_writer_does_for_the_same_fuel() {
        let (mut random, mut written) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..5000 {
            let mut machine = Machine::new(Default::default(), Budget::default());
            let (heap, has_default) = (&mut machine.heap, random.bool());
            let row = heap.new_dict().unwrap();
            for _ in 0..random.usize(..9) {
                let key =
                    if random.u8(..30) == 0 { Value::int(7) } else { text(heap, &mut random) };
                let value = scalar(heap, &mut random);
                heap.insert(row, key, value).unwrap();
                if random.u8(..30) == 0 {
                    heap.remove(row, key).unwrap();
                }
            }
            let before = machine.fuel_left();
            let (flat, between) = (write(&machine.heap, row, has_default), machine.fuel_left());
            if flat.is_some() {
                let mut writer = Writer::new(&machine, Style { has_default, ..Style::COMPACT }, 0);
                assert_eq!(flat, writer.write(row).unwrap());
                assert!(!writer.may_repeat_keys);
                written += 1;
            }
            assert_eq!(before - between, between - machine.fuel_left(), "{flat:?}");
        }
        assert!(written > 1000, "only {written} rows were flat");
    }
}
