//! What is remembered of a run: its trace, its digest, and the rare paths that it reached.

use std::fmt::Arguments;
use std::time::Duration;

use twox_hash::XxHash3_64;
use waypoint_node::Counters;

use crate::check::Checked;
use crate::{Detail, Paths, Run};

/// A traced packet is cut short here, since it may hold a whole image.
const LINE_CHARS_MAX: usize = 700;

pub struct Log {
    pub(super) now: Duration,
    detail: Detail,
    digest: u64,
    paths: Paths,
}

impl Log {
    pub fn new(detail: Detail) -> Log {
        Log { now: Duration::ZERO, detail, digest: 0, paths: Paths::new() }
    }

    pub fn shows(&self, detail: Detail) -> bool {
        detail <= self.detail
    }

    pub fn note(&self, detail: Detail, line: Arguments<'_>) {
        if self.shows(detail) {
            let (seconds, line) = (self.now.as_secs_f64(), readable(&line.to_string()));
            match detail {
                Detail::Everything => println!("{seconds:11.6}      {line:.LINE_CHARS_MAX$}"),
                _ => println!("{seconds:11.6}  {line}"),
            }
        }
    }

    pub fn digest(&mut self, bytes: &[u8]) {
        self.digest =
            XxHash3_64::oneshot_with_seed(self.digest ^ self.now.as_micros() as u64, bytes);
    }

    pub fn count(&mut self, path: &'static str, times: u64) {
        *self.paths.entry(path).or_default() += times;
    }

    /// Adds a process's counters to the totals when it ends.
    pub fn count_work(&mut self, counters: Counters) {
        self.count("place: hop accepted", counters.hops);
        self.count("place: hop refused", counters.refusals);
        self.count("place: long step", counters.long_steps);
        self.count("place: conflict", counters.conflicts);
        self.count("place: letter read", counters.letters);
        self.count("node: module fetched", counters.code_fetches);
        self.count("node: election won", counters.elections);
        self.count("node: snapshot sent", counters.snapshots_sent);
        self.count("node: followers changed roles", counters.partners_changed);
        self.count("node: snapshot installed", counters.snapshots_installed);
        self.count("node: item relayed", counters.relayed);
        self.count("node: checkpoint", counters.checkpoints);
    }

    pub fn into_run(self, checked: Checked) -> Run {
        let seconds = self.now.as_secs_f64();
        let violation = checked.err().map(|violation| format!("at {seconds:.6} s, {violation}"));
        Run { violation, digest: self.digest, paths: self.paths }
    }
}

fn readable(line: &str) -> String {
    let line = without_bytes(line);
    // Every packet has an envelope, which is mostly two random numbers.
    match (line.split_once("Packet {"), line.split_once(" items: ")) {
        (Some((before, _)), Some((_, items))) => {
            before.to_owned() + items.trim_end_matches(", routed: [] }")
        }
        _ => line,
    }
}

/// Leaves out the contents of each `b"..."`, which nobody can read.
fn without_bytes(mut line: &str) -> String {
    let mut kept = String::new();
    while let Some((before, rest)) = line.split_once("b\"") {
        let mut is_escaped = false;
        let end = rest.find(|each| {
            let is_end = each == '"' && !is_escaped;
            is_escaped = each == '\\' && !is_escaped;
            is_end
        });
        kept += before;
        kept += "..";
        line = end.map_or("", |end| &rest[end + 1..]);
    }
    kept + line
}
