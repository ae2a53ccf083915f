//! What each kind of value counts for in a place's replicated sums, in bytes, apart from its contents.
//!
//! Each is about the size of its type in memory. But the sums are stored, and some decide what a record does. With
//! `size_of`, a new field or another compiler would make two replicas disagree. So these are part of the format.

pub const ANSWER_RUN: usize = 64;
pub const CLAIM: usize = 64;
pub const CORRESPONDENT: usize = 96;
pub const FRAME: usize = 104;
pub const HOLDER: usize = 88;
pub const KNOWN_LAUNCH: usize = 88;
pub const LAUNCH: usize = 384;
pub const LAUNCHER: usize = 128;
pub const LEFTOVER: usize = 64;
pub const LEFTOVERS: usize = 40;
pub const LEFT_STATE: usize = 112;
pub const LETTER: usize = 160;
pub const LETTER_COUNT: usize = 32;
pub const MEMBER: usize = 288;
pub const MEMBER_ENTRY: usize = 304;
pub const MESSAGE: usize = 32;
pub const NAME: usize = 24;
pub const OUTCOME: usize = 136;
/// An outcome's entry in the index of its list.
pub const OUTCOME_ENTRY: usize = 64;
pub const OUTPUT_PART: usize = 16;
pub const OUTSIDE_CALL: usize = 384;
pub const PARTICULARS: usize = 64;
pub const POST: usize = 160;
pub const PRINTED: usize = 96;
pub const REPORT: usize = 256;
pub const RESIDENT: usize = 304;
pub const SENDER: usize = 48;
pub const SESSION: usize = 48;
pub const TABLE_OPERATION: usize = 64;
pub const TARGET: usize = 80;
pub const TERMS: usize = 144;
pub const TRACE_ENTRY: usize = 192;
pub const VARIABLE: usize = 48;
pub const AGENT_ID: usize = 16;
