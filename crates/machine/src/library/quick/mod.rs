//! Shortcuts (see `shortcut.rs`) for the natives that programs call most.
//!
//! A native needs the whole machine, so the fast tier must stop to call one, which costs more than most of them do.
//! A shortcut is given the positional arguments of a call that has no others, and a method's receiver unchecked.

mod builtins;
mod containers;
mod strings;

pub use containers::PRELUDE_SHORTCUTS;

use super::shortcut::Shortcut;

pub type Table = &'static [(&'static str, Shortcut)];

pub const SHORTCUTS: &[Table] = &[
    builtins::TABLE,
    containers::TABLE,
    strings::TABLE,
    super::modules::collections::ring::SHORTCUTS,
];
