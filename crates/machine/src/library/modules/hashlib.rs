//! SHA-256, with its running state as `bytes`, so that a hash in progress hops like any other data.

use sha2::block_api::compress256;

use crate::error::{Result, fault, type_error};
use crate::heap::{Heap, View};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

const BLOCK_BYTES: usize = 64;
const FUEL_PER_BLOCK: usize = 16;
/// From FIPS 180-4, section 5.3.3.
const INITIAL_WORDS: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

pub const NATIVES: &[Native] =
    &[Native::function("hashlib.absorb", absorb), Native::function("hashlib.finish", finish)];

/// As bytes: the words, the length, and the part of a block that is pending; all big-endian.
struct State {
    words: [u32; 8],
    length_bytes: u64,
    block: [u8; BLOCK_BYTES],
}

/// `absorb(state, data)`: the next state. The first is `None`.
fn absorb(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [state, data] = args.exactly()?;
    let heap = &mut machine.heap;
    let mut state = State::of(heap, state)?;
    let data = match heap.plain_view(&data)? {
        View::Str(_) => return Err(type_error("Strings must be encoded before hashing")),
        _ => heap.buffer(data)?,
    };
    heap.charge(data.len().div_ceil(BLOCK_BYTES) * FUEL_PER_BLOCK)?;
    state.absorb(data);
    let mut bytes = state.words_as_bytes();
    bytes.extend(state.length_bytes.to_be_bytes());
    bytes.extend(&state.block[..state.pending_bytes()]);
    heap.new_bytes(bytes)
}

/// `finish(state)`: the digest.
fn finish(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [state] = args.exactly()?;
    let mut state = State::of(&machine.heap, state)?;
    machine.heap.charge(2 * FUEL_PER_BLOCK)?;
    let length_bits = state.length_bytes.wrapping_mul(8).to_be_bytes();
    state.absorb(&[0x80]);
    let zeros = (2 * BLOCK_BYTES - length_bits.len() - state.pending_bytes()) % BLOCK_BYTES;
    state.absorb(&[0; BLOCK_BYTES][..zeros]);
    state.absorb(&length_bits);
    machine.heap.new_bytes(state.words_as_bytes())
}

impl State {
    fn of(heap: &Heap, value: Value) -> Result<State> {
        let state = match heap.view(&value)? {
            View::None => {
                Some(State { words: INITIAL_WORDS, length_bytes: 0, block: [0; BLOCK_BYTES] })
            }
            View::Bytes(bytes) => State::parse(bytes),
            _ => None,
        };
        state.ok_or_else(|| fault("the state of a hash was damaged"))
    }

    fn parse(bytes: &[u8]) -> Option<State> {
        let (words, rest) = bytes.split_first_chunk::<32>()?;
        let (length, pending) = rest.split_first_chunk::<8>()?;
        let words = std::array::from_fn(|each| u32::from_be_bytes(words.as_chunks().0[each]));
        let mut block = [0; BLOCK_BYTES];
        block.get_mut(..pending.len())?.copy_from_slice(pending);
        Some(State { words, length_bytes: u64::from_be_bytes(*length), block })
    }

    fn pending_bytes(&self) -> usize {
        (self.length_bytes % BLOCK_BYTES as u64) as usize
    }

    fn words_as_bytes(&self) -> Vec<u8> {
        self.words.iter().flat_map(|word| word.to_be_bytes()).collect()
    }

    fn absorb(&mut self, data: &[u8]) {
        let pending = self.pending_bytes();
        self.length_bytes = self.length_bytes.wrapping_add(data.len() as u64);
        let (head, rest) = data.split_at(data.len().min(BLOCK_BYTES - pending));
        self.block[pending..][..head.len()].copy_from_slice(head);
        if pending + head.len() == BLOCK_BYTES {
            let (blocks, tail) = rest.as_chunks();
            compress256(&mut self.words, &[self.block]);
            compress256(&mut self.words, blocks);
            self.block[..tail.len()].copy_from_slice(tail);
        }
    }
}
