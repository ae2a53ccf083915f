//! How much cargo an agent carries.

use std::fmt;
use std::str::FromStr;

use bytesize::{ByteSize, KIB, MIB};
use fastrand::Rng;

/// Leaves room for the route and the findings under the 16 MiB that a hop may carry.
const LARGEST_BYTES: u64 = 15 * MIB;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateSize {
    Bytes(u64),
    /// Drawn from [`BANDS`].
    Mix,
}

pub struct Band {
    pub name: &'static str,
    from_bytes: u64,
    to_bytes: u64,
    per_thousand: u32,
}

pub const BANDS: [Band; 4] = [
    Band { name: "2-8 KiB", from_bytes: 2 * KIB, to_bytes: 8 * KIB, per_thousand: 900 },
    Band { name: "8-128 KiB", from_bytes: 8 * KIB, to_bytes: 128 * KIB, per_thousand: 90 },
    Band { name: "128 KiB-1 MiB", from_bytes: 128 * KIB, to_bytes: MIB, per_thousand: 9 },
    Band { name: "1-4 MiB", from_bytes: MIB, to_bytes: 4 * MIB, per_thousand: 1 },
];

/// A position in [`BANDS`]. A size outside them all counts in the nearest.
pub fn band_of(bytes: u64) -> usize {
    BANDS.iter().position(|band| bytes < band.to_bytes).unwrap_or(BANDS.len() - 1)
}

impl StateSize {
    pub(super) fn draw(self, random: &mut Rng) -> u64 {
        match self {
            StateSize::Bytes(bytes) => bytes,
            StateSize::Mix => Band::draw(random).draw_bytes(random),
        }
    }
}

impl Band {
    fn draw(random: &mut Rng) -> &'static Band {
        let point = random.u32(..1000);
        let mut total = 0;
        let reaches_point = |band: &&Band| {
            total += band.per_thousand;
            point < total
        };
        BANDS.iter().find(reaches_point).expect("the shares add up to a thousand")
    }

    /// Log-uniform.
    fn draw_bytes(&self, random: &mut Rng) -> u64 {
        let ratio = self.to_bytes as f64 / self.from_bytes as f64;
        (self.from_bytes as f64 * ratio.powf(random.f64())) as u64
    }
}

impl FromStr for StateSize {
    type Err = String;

    fn from_str(text: &str) -> Result<StateSize, String> {
        if text == "mix" {
            return Ok(StateSize::Mix);
        }
        match text.parse::<ByteSize>() {
            Ok(ByteSize(bytes)) if bytes <= LARGEST_BYTES => Ok(StateSize::Bytes(bytes)),
            Ok(_) => {
                Err(format!("no hop could carry that: give {} at most", ByteSize(LARGEST_BYTES)))
            }
            Err(_) => Err("give `mix`, or a size such as 4KiB".to_owned()),
        }
    }
}

impl fmt::Display for StateSize {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            StateSize::Bytes(bytes) => ByteSize(*bytes).fmt(formatter),
            StateSize::Mix => formatter.write_str("mix"),
        }
    }
}
