//! The modules that a program can import. Each is written in the agent language, over natives.

use super::Native;

pub const NATIVES: &[&[Native]] = &[];

pub fn source(_name: &str) -> Option<&'static str> {
    None
}
