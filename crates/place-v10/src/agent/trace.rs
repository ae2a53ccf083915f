//! Tracing. The agents of a traced launch send *notes* to their home about where they go and what they
//! wait for.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use waypoint_machine::{Holder, MemoryReport, RefusalReason, Site};

use crate::sizes;
use waypoint_primitives::ids::{AgentId, PlaceId};

const ENTRIES_KEPT_MAX: usize = 1024;

/// What a launch is to tell whoever follows it. No program can see a difference, but each step
/// of a traced one sends a letter to its home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tracing {
    #[default]
    Off,
    /// Its hops, refusals and waits.
    Path,
    /// Those, and the wait at which an agent held the most memory.
    Memory,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Note {
    pub agent: AgentId,
    pub happening: Happening,
    /// Its outermost frame and its innermost, if it was running.
    pub whereabouts: Option<[Site; 2]>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Happening {
    /// The agent called `go` with this name, which may not be the name of any place.
    Going {
        to: String,
    },
    Sleeping {
        seconds: f64,
    },
    Receiving,
    Joining,
    /// The agent is calling a server or a remote table.
    Calling,
    Arrived {
        from: PlaceId,
    },
    Refused(RefusalReason),
    /// Any other end of a wait.
    Resumed,
    Ended,
    /// Why a hop is about to be refused.
    TooLarge {
        image_bytes: u64,
        limit_bytes: u64,
        memory: Box<MemoryReport>,
    },
    Measured(Box<MemoryReport>),
}

/// A note, as its home has filed it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub note: Note,
    pub place: PlaceId,
    /// How much the launch had printed by then.
    pub output_bytes: u64,
    /// How many hops all its agents had made, with this one.
    pub hops: u64,
}

/// The latest entries of a launch's trace, or only the ones that a reader has not seen yet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    /// The number of the first of `entries`.
    pub from: u64,
    pub entries: VecDeque<Entry>,
    /// The largest `Measured` entry. Such entries are not included in `entries`.
    pub peak: Option<Entry>,
    pub tracing: Tracing,
}

impl Trace {
    pub fn new(tracing: Tracing) -> Option<Box<Trace>> {
        (tracing != Tracing::Off).then(|| Box::new(Trace { tracing, ..Trace::default() }))
    }

    pub fn file(&mut self, note: Note, place: PlaceId, output_bytes: u64) {
        let is_hop = matches!(note.happening, Happening::Arrived { .. });
        let hops = self.entries.back().map_or(0, |last| last.hops) + u64::from(is_hop);
        let entry = Entry { note, place, output_bytes, hops };
        if let Some(bytes) = entry.measured_bytes() {
            if self.peak.as_ref().and_then(Entry::measured_bytes) < Some(bytes) {
                self.peak = Some(entry);
            }
            return;
        }
        if self.entries.len() >= ENTRIES_KEPT_MAX {
            self.entries.pop_front();
            self.from += 1;
        }
        self.entries.push_back(entry);
    }

    pub fn size_bytes(&self) -> usize {
        self.entries.iter().chain(&self.peak).map(|entry| entry.note.size_bytes()).sum()
    }
}

impl Entry {
    fn measured_bytes(&self) -> Option<u64> {
        match &self.note.happening {
            Happening::Measured(memory) => Some(memory.total_bytes),
            _ => None,
        }
    }
}

impl Note {
    pub fn size_bytes(&self) -> usize {
        let contents = match &self.happening {
            Happening::Going { to } => to.len(),
            Happening::TooLarge { memory, .. } | Happening::Measured(memory) => {
                memory_bytes(memory)
            }
            _ => 0,
        };
        let sites = self.whereabouts.iter().flatten();
        sizes::TRACE_ENTRY
            + contents
            + sites.map(|it| it.file.len() + it.function.len()).sum::<usize>()
    }
}

/// The memory that the report itself occupies.
pub fn memory_bytes(report: &MemoryReport) -> usize {
    let size = |holder: &Holder| {
        let variable_bytes = holder.variable.as_ref().map_or(0, String::len);
        sizes::HOLDER + holder.file.len() + holder.function.len() + variable_bytes
    };
    report.holders.iter().map(size).sum()
}
