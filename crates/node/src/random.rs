//! Random numbers. Everything random in a node comes from its seed, through this module.

use std::time::Duration;

pub struct Random(blake3::OutputReader);

impl Random {
    pub fn new(seed: [u8; 32]) -> Random {
        Random(blake3::Hasher::new_keyed(&seed).finalize_xof())
    }

    pub fn bytes<const COUNT: usize>(&mut self) -> [u8; COUNT] {
        let mut bytes = [0; COUNT];
        self.0.fill(&mut bytes);
        bytes
    }

    /// A random duration from zero to `most`.
    pub fn jitter(&mut self, most: Duration) -> Duration {
        most * u32::from(u16::from_le_bytes(self.bytes())) / u32::from(u16::MAX)
    }
}
