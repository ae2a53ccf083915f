//! For tests: notices a change to what is stored or sent.
//!
//! `postcard` writes no names and no tags, so one more field, or two variants in another order, makes a
//! new format. The compiler has nothing against it, and every test passes, for a test runs one binary.
//! So each crate that has a format lists every struct and variant that can be reached from its roots,
//! and holds that list against the one in `pinned/`.
//!
//! The lists in `released/` are of what a release has stored on users' disks. They never change.
//!
//! This sees shapes only. It cannot tell that a field has come to mean something else.

mod trace;

use std::collections::BTreeSet;
use std::path::Path;

use serde::Deserialize;

// Setting this rewrites the pins, which saves editing them by hand. That gain was not measured. It
// is off because the tests then accept any change of a format, and one without a new number looks
// like damage (journal/decisions/51-upgrades.md). Set it for one run, after a deliberate change.
const REPIN_VARIABLE: &str = "WAYPOINT_REPIN";

/// The folders of `released/` whose formats today's only add to. The first release's have readers of their own.
const EXTENDED_RELEASES: [&str; 3] = ["ca691e6b", "b09fd284", "a2461d4c"];

/// A line for each fact that another binary relies on.
#[derive(Default)]
pub struct Format {
    lines: BTreeSet<String>,
}

impl Format {
    /// Adds the type, and all that it can hold.
    pub fn with<T: Deserialize<'static>>(mut self) -> Format {
        self.lines.extend(trace::lines_of::<T>());
        self
    }

    pub fn with_fact(mut self, name: &str, value: impl std::fmt::Debug) -> Format {
        self.lines.insert(format!("({name}) {value:?}"));
        self
    }

    /// Panics unless it is what `pinned/NAME.txt` says, and only adds to what the releases had.
    pub fn assert_pinned(self, name: &str) {
        for release in EXTENDED_RELEASES {
            self.assert_reads_released(&format!("{release}/{name}"));
        }
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("pinned/{name}.txt"));
        if is_repinning() {
            let text: String = self.lines.iter().map(|line| format!("{line}\n")).collect();
            std::fs::write(&path, text).expect("the pin can be written");
        }
        let text = std::fs::read_to_string(&path).expect("the pin can be read");
        let pinned: BTreeSet<String> = text.lines().map(str::to_owned).collect();
        let gone = pinned.difference(&self.lines).map(|line| format!("- {line}\n"));
        let new = self.lines.difference(&pinned).map(|line| format!("+ {line}\n"));
        let changes: String = gone.chain(new).collect();
        assert!(changes.is_empty(), "the format `{name}` has changed:\n{changes}{}", advice());
    }

    /// Panics unless it has every line of `released/NAME.txt`, and so reads all that the release stored. Enums may have
    /// gained variants at their ends, and `Options` may have become a list. Nothing rewrites that file.
    pub fn assert_reads_released(&self, name: &str) {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("released/{name}.txt"));
        let text = std::fs::read_to_string(path).expect("the pin can be read");
        let gone = text.lines().filter(|line| !self.has_or_extends(line));
        let gone: String = gone.map(|line| format!("- {line}\n")).collect();
        assert!(
            gone.is_empty(),
            "the released format `{name}` can no longer be read:\n{gone}{}",
            advice()
        );
    }

    fn has_or_extends(&self, released: &str) -> bool {
        let is_one_list = |shape: &str| shape.starts_with('[') && !shape.contains(", ");
        // The placeholder itself goes when the last struct that had it gets a list.
        let is_placeholder = |line: &str| line.starts_with("Options ");
        self.lines.contains(released)
            || is_placeholder(released) && !self.lines.iter().any(|it| is_placeholder(it))
            || released.strip_suffix("Options").is_some_and(|before| {
                self.lines.iter().any(|line| line.strip_prefix(before).is_some_and(is_one_list))
            })
    }
}

/// Whether the tests are to record the formats as they now are.
pub fn is_repinning() -> bool {
    std::env::var_os(REPIN_VARIABLE).is_some()
}

pub fn advice() -> String {
    format!(
        "A format may only grow, in the ways that crates/place/src/common/version.rs lists, and what \
         is new may be used only once the cluster has the new version. If that holds, run \
         `{REPIN_VARIABLE}=1 cargo test pinned`."
    )
}

#[cfg(test)]
mod tests {
    #![allow(dead_code, reason = "only their shapes are read")]

    use std::collections::BTreeMap;

    use super::*;

    #[derive(Deserialize)]
    enum Outer {
        Nothing,
        Pair(u8, Option<Inner>),
    }

    #[derive(Deserialize)]
    enum Inner {
        Id(Id),
        Tree { branches: BTreeMap<String, (bool, Outer)> },
    }

    #[derive(Deserialize)]
    struct Id([i64; 3]);

    #[test]
    fn every_variant_is_reached_however_deep_it_lies() {
        let expected = [
            "Id = (i64 * 3)",
            "Inner 0 Id = Id",
            "Inner 1 Tree = branches: {str, (bool, Outer)}",
            "Outer 0 Nothing = ()",
            "Outer 1 Pair = u8, Inner?",
        ];
        assert_eq!(Vec::from_iter(Format::default().with::<Outer>().lines), expected);
    }

    #[test]
    fn only_a_list_may_take_the_place_of_options() {
        let extends = |line: &str| {
            Format { lines: [line.to_owned()].into() }.has_or_extends("A = a: u8, options: Options")
        };
        assert!(extends("A = a: u8, options: [AOption]"));
        assert!(!extends("A = a: u8, options: u8"));
        assert!(!extends("A = a: u8, options: [AOption], b: u8"));
        assert!(!extends("A = a: u16, options: [AOption]"));
    }

    #[test]
    fn the_placeholder_may_go_but_not_change() {
        let extends = |line: &str| {
            Format { lines: [line.to_owned()].into() }.has_or_extends("Options 0 Zero = ()")
        };
        assert!(extends("A = options: [AOption]"));
        assert!(!extends("Options 0 Zero = u8"));
    }
}
