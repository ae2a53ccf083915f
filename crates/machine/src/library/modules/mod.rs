//! The modules that a program can import. Each is written in the agent language, over natives.

mod hashlib;
pub mod json;

use super::Native;

pub const NATIVES: &[&[Native]] = &[hashlib::NATIVES, json::NATIVES];

pub fn source(name: &str) -> Option<&'static str> {
    Some(match name {
        "hashlib" => include_str!("hashlib.py"),
        "json" => include_str!("json/json.py"),
        "math" => super::number::math::SOURCE,
        _ => return None,
    })
}
