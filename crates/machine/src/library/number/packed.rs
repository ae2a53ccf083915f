//! Numbers as bytes, by the codes of the module `struct`. `memoryview` and `array` use them too.
//!
//! Every place must agree, so *native* sizes and byte order are those of 64-bit Linux on x86.

use num_traits::ToPrimitive;
use smallvec::SmallVec;

use super::Int;
use super::nan_payloads::{float_to_pack, unpacked_float};
use crate::error::Result;
use crate::heap::Heap;
use crate::machine::Machine;
use crate::value::Value;

/// How one item is stored. Its *bits* are its bytes as one unsigned number.
#[derive(Clone, Copy)]
pub struct Packing {
    pub code: u8,
    pub size: usize,
    pub is_big_endian: bool,
}

pub fn native_size(code: u8) -> Option<usize> {
    match code {
        b'c' | b'b' | b'B' | b'?' => Some(1),
        b'h' | b'H' | b'e' => Some(2),
        b'i' | b'I' | b'f' => Some(4),
        b'l' | b'L' | b'q' | b'Q' | b'n' | b'N' | b'P' | b'd' => Some(8),
        _ => None,
    }
}

impl Packing {
    pub fn native(code: u8) -> Option<Packing> {
        Some(Packing { code, size: native_size(code)?, is_big_endian: false })
    }

    fn is_signed(self) -> bool {
        matches!(self.code, b'b' | b'h' | b'i' | b'l' | b'q' | b'n')
    }

    /// The bits of an item, given exactly its bytes.
    pub fn read(self, bytes: &[u8]) -> u64 {
        let shift_in = |bits: u64, byte: &u8| bits << 8 | u64::from(*byte);
        if self.is_big_endian {
            bytes.iter().fold(0, shift_in)
        } else {
            bytes.iter().rfold(0, shift_in)
        }
    }

    pub fn write(self, bits: u64) -> SmallVec<[u8; 8]> {
        let mut bytes = SmallVec::from_slice(&bits.to_le_bytes()[..self.size]);
        if self.is_big_endian {
            bytes.reverse();
        }
        bytes
    }

    pub fn unpack(self, bits: u64, heap: &mut Heap) -> Result<Value> {
        let spare_bits = 64 - 8 * self.size;
        match self.code {
            b'c' => heap.new_bytes(vec![bits as u8]),
            b'?' => Ok(Value::bool(bits != 0)),
            b'f' => unpacked_float(
                heap,
                f32::from_bits(bits as u32).into(),
                bits & 0x7fff_ffff == 0x7fc0_0000,
            ),
            b'd' => unpacked_float(heap, f64::from_bits(bits), bits << 1 == 0x7ff8 << 49),
            _ if self.is_signed() => Ok(Value::int(((bits << spare_bits) as i64) >> spare_bits)),
            _ => i64::try_from(bits)
                .map_or_else(|_| heap.new_int(bits), |small| Ok(Value::int(small))),
        }
    }

    /// The bits of a value, or `None` if it is out of range. A value of the wrong type is a `TypeError`. May ask.
    pub fn pack(self, machine: &mut Machine, value: Value) -> Result<Option<u64>> {
        Ok(match self.code {
            b'c' => match machine.heap.bytes_like(value)? {
                Some(bytes) => <[u8; 1]>::try_from(bytes).ok().map(|[byte]| byte.into()),
                None => return Err(machine.heap.expected("bytes", value)),
            },
            b'?' => Some(machine.truth(value)?.into()),
            b'f' => Some((float_to_pack(machine, value)? as f32).to_bits().into()),
            b'd' => Some(float_to_pack(machine, value)?.to_bits()),
            _ => {
                let index = machine.index(value)?;
                let number = match Int::read(&machine.heap, &index)? {
                    Int::Small(small) => Some(i128::from(small)),
                    Int::Big(big) => big.to_i128(),
                };
                let half = 1i128 << (8 * self.size - 1);
                let lowest = if self.is_signed() || self.code == b'P' { -half } else { 0 };
                let end = if self.is_signed() { half } else { 2 * half };
                number.filter(|number| (lowest..end).contains(number)).map(|number| number as u64)
            }
        })
    }
}
