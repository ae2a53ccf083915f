//! The fingerprint of a launcher's input, by which another input with the same first id does not pass for a repeat.
//!
//! It is the number of launches so far, and the sum of their ids' hashes. `docs/api.md` has the format.

use sha2::{Digest, Sha256};

const COUNT_DIGITS: usize = 10;

#[derive(Default)]
pub struct Fingerprints {
    count: u64,
    sum: u64,
    /// The sum after each launch, if there is a namesake to compare with.
    sums: Vec<u64>,
}

impl Fingerprints {
    pub fn add(&mut self, id: &str, remembers: bool) {
        let hash = *Sha256::digest(id).first_chunk().expect("a digest has 32 bytes");
        (self.count, self.sum) = (self.count + 1, self.sum.wrapping_add(u64::from_be_bytes(hash)));
        self.sums.extend(remembers.then_some(self.sum));
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn latest(&self) -> String {
        spell(self.count, self.sum)
    }

    /// How many launches the fingerprint is of, if this input began with the same ids.
    pub fn length_of_prefix(&self, fingerprint: &str) -> Option<u64> {
        let count = u64::from_str_radix(fingerprint.get(..COUNT_DIGITS)?, 16).ok()?;
        let sum = count.checked_sub(1).map_or(Some(&0), |at| self.sums.get(at as usize))?;
        (spell(count, *sum) == fingerprint).then_some(count)
    }
}

fn spell(count: u64, sum: u64) -> String {
    format!("{count:0COUNT_DIGITS$x}{sum:016x}")
}
