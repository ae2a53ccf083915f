//! The Mersenne Twister, MT19937, seeded as CPython seeds it. Its state is a `bytearray`, so that a program can
//! read and set it: 624 words, and the position of the next.

use crate::error::Result;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[Native] =
    &[Native::function("random.seeded", seeded), Native::function("random.draw", draw)];

const WORDS: usize = 624;

/// `seeded(key)`: a new state.
fn seeded(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (key, _) = machine.heap.buffer(args.exactly::<1>()?[0])?.as_chunks();
    machine.heap.charge(key.len() + WORDS)?;
    let mut state = [19_650_218u32; WORDS];
    let mixed = |word: u32, factor: u32| (word ^ word >> 30).wrapping_mul(factor);
    for at in 1..WORDS {
        state[at] = mixed(state[at - 1], 1_812_433_253).wrapping_add(at as u32);
    }
    let mut positions = (1..WORDS).cycle();
    let mut stir = |factor, addend: &dyn Fn(usize) -> u32| {
        let at = positions.next().unwrap_or(1);
        state[at] = (state[at] ^ mixed(state[at - 1], factor)).wrapping_add(addend(at));
        if at == WORDS - 1 {
            state[0] = state[at];
        }
    };
    for (word, index) in key.iter().zip(0..).cycle().take(key.len().max(WORDS)) {
        stir(1_664_525, &|_| u32::from_le_bytes(*word).wrapping_add(index));
    }
    (1..WORDS).for_each(|_| stir(1_566_083_941, &|at| (at as u32).wrapping_neg()));
    state[0] = 1 << 31;
    let words = state.into_iter().chain([WORDS as u32]);
    machine.heap.new_byte_array(words.flat_map(u32::to_le_bytes).collect())
}

/// `draw(state, count)`: the bytes of so many words.
fn draw(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [state, count] = args.exactly()?;
    let count = count.as_int().and_then(|it| usize::try_from(it).ok());
    let count = count.ok_or_else(|| args.error("needs a count"))?;
    machine.heap.charge(count)?;
    machine.heap.reserve(count.saturating_mul(4))?;
    let (words, _) = machine.heap.byte_array_mut(state)?.bytes.as_chunks_mut();
    let Some((position, words)) = words.split_last_mut().filter(|it| it.1.len() == WORDS) else {
        return Err(args.error("needs a state"));
    };
    let mut drawn = Vec::with_capacity(4 * count);
    for _ in 0..count {
        let mut next = u32::from_le_bytes(*position) as usize;
        if next >= WORDS {
            twist(words);
            next = 0;
        }
        *position = (next as u32 + 1).to_le_bytes();
        let mut word = u32::from_le_bytes(words[next]);
        word ^= word >> 11;
        word ^= word << 7 & 0x9d2c_5680;
        word ^= word << 15 & 0xefc6_0000;
        drawn.extend((word ^ word >> 18).to_le_bytes());
    }
    machine.heap.new_bytes(drawn)
}

fn twist(words: &mut [[u8; 4]]) {
    for at in 0..WORDS {
        let word = |ahead: usize| u32::from_le_bytes(words[(at + ahead) % WORDS]);
        let joined = word(0) & 1 << 31 | word(1) & !(1 << 31);
        words[at] = (word(397) ^ joined >> 1 ^ ((joined & 1) * 0x9908_b0df)).to_le_bytes();
    }
}
