//! The digest that an agent's cargo must have at the end of its route.
//!
//! This is a second implementation of what `examples/reconcile.py` does, so a digest that matches
//! was not vouched for by the runtime. The cargo is hashed as it is made, and never held whole.

use std::fmt;
use std::io::Write;
use std::str::FromStr;

use serde::Serialize;
use sha2::{Digest, Sha256};

use super::Plan;

const BLOCK_BYTES: usize = 512;
const MULTIPLIER: u128 = 0xd134_2543_de82_ef95;
/// How much randomness goes into a line.
const LINE_DATA_BYTES: usize = 32;
const LINE_BYTES: u64 = 80;
const LINES_PER_VISIT: usize = 3;
/// A prime, so that the visits spread over the whole manifest.
const LINE_STRIDE: usize = 7919;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Shape {
    /// Random bytes.
    Blob,
    /// Manifest lines, of which each visit changes three.
    Records,
}

/// What the visits did to one line.
#[derive(Clone, Copy, Default)]
struct Amendment {
    added: i64,
    last_visit: usize,
}

pub(super) fn digest(shape: Shape, plan: &Plan) -> String {
    let mut hasher = Sha256::new();
    match shape {
        Shape::Blob => hash_blob(plan, &mut hasher),
        Shape::Records => hash_manifest(plan, &mut hasher),
    }
    hex::encode(hasher.finalize())
}

/// A congruential generator whose state is one block, as words from the least significant up.
fn blocks(seed: &str) -> impl Iterator<Item = [u8; BLOCK_BYTES]> {
    let mut block = [0; BLOCK_BYTES];
    for (part, bytes) in block.as_chunks_mut::<32>().0.iter_mut().enumerate() {
        *bytes = Sha256::digest(format!("{seed}/{part}")).into();
    }
    std::iter::repeat_with(move || {
        let mut carry = 1;
        for word in block.as_chunks_mut::<8>().0 {
            let product = u128::from(u64::from_le_bytes(*word)) * MULTIPLIER + carry;
            *word = (product as u64).to_le_bytes();
            carry = product >> 64;
        }
        block
    })
}

fn hash_blob(plan: &Plan, hasher: &mut Sha256) {
    let size = plan.cargo_bytes as usize;
    for (offset, block) in (0..size).step_by(BLOCK_BYTES).zip(blocks(&plan.cargo_seed)) {
        hasher.update(&block[..BLOCK_BYTES.min(size - offset)]);
    }
}

/// Hashes the lines as Python's `json.dumps` writes them.
fn hash_manifest(plan: &Plan, hasher: &mut Sha256) {
    let mut text = b"[".to_vec();
    let mut bytes = blocks(&plan.cargo_seed).flatten();
    for amendment in amendments(plan) {
        let data = std::array::from_fn(|_| bytes.next().expect("the generator never ends"));
        write_line(&mut text, &data, amendment);
        hasher.update(&text);
        text.clear();
        text.extend(b", ");
    }
    hasher.update("]");
}

fn write_line(text: &mut Vec<u8>, data: &[u8; LINE_DATA_BYTES], amendment: Amendment) {
    let mut digits = [0; 2 * LINE_DATA_BYTES];
    hex::encode_to_slice(data, &mut digits).expect("a byte is two digits");
    let digits = str::from_utf8(&digits).expect("digits are ASCII");
    let (item, shipper, consignee) = (&digits[..16], &digits[16..32], &digits[32..48]);
    let (weight, count) = (data[30], i64::from(data[31]) + amendment.added);
    write!(
        text,
        "{{\"item\": \"{item}\", \"shipper\": \"{shipper}\", \"consignee\": \"{consignee}\", \
         \"weight\": {weight}, \"count\": {count}, \"checked\": {}}}",
        amendment.last_visit
    )
    .expect("a vector takes any write");
}

/// One for each line of the manifest.
fn amendments(plan: &Plan) -> Vec<Amendment> {
    let count = LINES_PER_VISIT.max((plan.cargo_bytes / LINE_BYTES) as usize);
    let mut lines = vec![Amendment::default(); count];
    for (visit, stop) in (1..).zip(&plan.route) {
        for part in 0..LINES_PER_VISIT {
            let line = &mut lines[(visit * LINE_STRIDE + part * count / LINES_PER_VISIT) % count];
            line.added += stop.correction;
            line.last_visit = visit;
        }
    }
    lines
}

impl FromStr for Shape {
    type Err = String;

    fn from_str(text: &str) -> Result<Shape, String> {
        match text {
            "blob" => Ok(Shape::Blob),
            "records" => Ok(Shape::Records),
            _ => Err("give `blob` or `records`".to_owned()),
        }
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Shape::Blob => "blob",
            Shape::Records => "records",
        })
    }
}
