//! What each kind of value counted for, in bytes, apart from its contents.

pub const ANSWER_RUN: usize = 64;
pub const CLAIM: usize = 64;
pub const FRAME: usize = 104;
pub const HOLDER: usize = 88;
pub const KNOWN_LAUNCH: usize = 88;
pub const LAUNCH: usize = 384;
pub const LEASE: usize = 48;
pub const LEFTOVER: usize = 64;
pub const LEFTOVERS: usize = 40;
pub const LEFT_STATE: usize = 112;
pub const LETTER: usize = 160;
pub const MEMBER: usize = 288;
pub const MEMBER_ENTRY: usize = 304;
pub const MESSAGE: usize = 32;
pub const NAME: usize = 24;
pub const OUTCOME: usize = 136;
pub const POST: usize = 160;
pub const REPORT: usize = 256;
pub const RESIDENT: usize = 304;
pub const SESSION: usize = 48;
pub const TABLE_OPERATION: usize = 64;
pub const TARGET: usize = 80;
pub const TERMS: usize = 144;
pub const TRACE_ENTRY: usize = 192;
pub const VARIABLE: usize = 48;
