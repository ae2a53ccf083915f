//! What a place keeps in a database, so that it can always find out whether a transaction has committed.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use waypoint_machine::{Answer, Problem};

use crate::common::encoding;
use crate::common::version::VERSION_16;
use crate::ids::Name;

/// What an input counts for besides its text.
const INPUT_BYTES: usize = 64;
/// What stands for the hash of the only input of a receipt that asks for a wider ticket. No such receipt is stored.
const WIDTH_WANTED: u64 = 2;

/// One of a place's rows in a database. `leader/outside/slots.rs` explains them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slot {
    pub number: u16,
    pub epoch: u64,
    /// How many transactions have committed with it.
    pub count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SlotRow {
    pub slot: Slot,
    /// The encoded receipt of its last transaction. It may be left empty if the count is as expected.
    pub receipt: Bytes,
}

/// All that a transaction has learned, with which its agent can run the same way again without the database.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    /// That of its call.
    pub(crate) key: u128,
    /// `None` for a statement outside any block.
    pub(crate) block: Option<BlockStart>,
    /// A hash of each request, and its answer.
    pub(crate) inputs: Vec<(u64, Answer)>,
    /// Whether it has written and committed, and so has used its slot.
    pub(crate) has_written: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockStart {
    pub resource: Name,
    pub seed: [u8; 32],
}

/// How a database differs from what its place has recorded, after one of them was restored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Divergence {
    /// Transactions that had committed, and that the database no longer has. They are not repeated.
    pub lost: u64,
    /// Transactions that the database has and the cluster knows nothing of, so that agents may make them again.
    pub repeated: u64,
}

impl BlockStart {
    /// Ends the seed of a block that was rehearsed in format 16 or later. Its replay must keep to the same rules.
    const MARK: &[u8; 8] = b"format16";

    pub(crate) fn new(resource: Name, mut seed: [u8; 32], version: u8) -> BlockStart {
        if version >= VERSION_16 {
            seed[24..].copy_from_slice(Self::MARK);
        }
        BlockStart { resource, seed }
    }

    pub(crate) fn is_of_format_16(&self) -> bool {
        self.seed.ends_with(Self::MARK)
    }
}

impl Receipt {
    pub fn encode(&self) -> Vec<u8> {
        encoding::encode(encoding::FORMAT_VERSION, self, self.size_bytes())
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Receipt> {
        encoding::decode(encoding::FORMAT_VERSION, bytes).ok()
    }

    /// For a transaction that has turned out to write nothing.
    pub fn without_writes(self) -> Receipt {
        Receipt { has_written: false, ..self }
    }

    /// For a block that was rolled back because it has read the time so often.
    pub(crate) fn asking_for_width(self, micros: u64) -> Receipt {
        Receipt { inputs: vec![(WIDTH_WANTED, Answer::Number(micros as f64))], ..self }
    }

    pub(crate) fn wanted_width_micros(&self) -> Option<u64> {
        let [(WIDTH_WANTED, Answer::Number(micros))] = self.inputs[..] else { return None };
        Some(micros as u64)
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.inputs.iter().map(|(_, answer)| input_bytes(answer)).sum()
    }
}

pub(crate) fn input_bytes(answer: &Answer) -> usize {
    INPUT_BYTES
        + if let Answer::Json(text) | Answer::Error(_, text) = answer { text.len() } else { 0 }
}

/// The answer that raises `SqlError`.
pub fn sql_error(sqlstate: &str, message: &str) -> Answer {
    Answer::Json(serde_json::json!([sqlstate, message]).to_string())
}

/// Whether a transaction cannot commit once a statement has had this answer.
pub fn aborts(answer: &Answer) -> bool {
    matches!(answer, Answer::Json(json) if json.starts_with('['))
        || matches!(answer, Answer::Error(Problem::ValueError | Problem::RuntimeError, _))
}
