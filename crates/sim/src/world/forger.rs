//! Corrupts packets, as a bug or bad memory at the sender would before they are authenticated.
//!
//! Packets are sequences of varints with no field names. So a small change to the bytes often gives
//! a packet that still decodes, and differs only in one number, one variant or one length.

use bytes::Bytes;

use crate::random::Random;

const SAMPLES_MAX: usize = 4096;
const CHANGES_MAX: u64 = 3;
/// Boundary values, at which sums overflow and casts truncate.
const EDGES: [u64; 7] =
    [0, 1 << 20, u32::MAX as u64, (1 << 62) - 1, 1 << 63, u64::MAX - 1, u64::MAX];

pub struct Forger {
    random: Random,
    /// The percentage of delivered packets that are preceded by a corrupted copy.
    percent: u64,
    /// The first corrupted packets that were made.
    pub samples: Vec<Bytes>,
}

impl Forger {
    pub fn new(seed: u64) -> Forger {
        let mut random = Random::new(seed).fork();
        Forger { percent: random.scale(1..=50), random, samples: Vec::new() }
    }

    pub fn forge(&mut self, packet: &[u8]) -> Option<Bytes> {
        if !self.random.percent(self.percent) {
            return None;
        }
        let mut bytes = packet.to_vec();
        for _ in 0..self.random.scale(1..=CHANGES_MAX) {
            self.change(&mut bytes);
        }
        let forgery = Bytes::from(bytes);
        if self.samples.len() < SAMPLES_MAX {
            self.samples.push(forgery.clone());
        }
        Some(forgery)
    }

    fn change(&mut self, bytes: &mut Vec<u8>) {
        let random = &mut self.random;
        let at = random.below(bytes.len());
        match random.below(8) {
            0 => bytes[at] = bytes[at].wrapping_add(1),
            1 => bytes[at] = bytes[at].wrapping_sub(1),
            2 => bytes[at] = random.below(16) as u8,
            3 => bytes[at] ^= 1 << random.below(8),
            4 => bytes[at] = random.pick(bytes),
            5 => drop(bytes.splice(at..at + 1, varint(random.scale(1..=1 << 61)))),
            _ => drop(bytes.splice(at..at + 1, varint(random.pick(&EDGES)))),
        }
    }
}

fn varint(mut number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
    bytes
}
