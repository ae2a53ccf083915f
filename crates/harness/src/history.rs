//! The record of a run: a file of one JSON object a line, in the order in which things happened.
//!
//! A call is written down before it is sent, and its answer after it has come, so the true moment of
//! its effect lies between the two. The client's own retries are inside that span.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use waypoint_client::api::{Outcome, Status};

use crate::command::{Command, Exit};
use crate::plan::{Cell, Found, Places, Plan};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Since 1970, by a clock that never goes back.
    pub at_us: u64,
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Began {
        seed: u64,
        batch: String,
        places: Places,
    },
    Asked {
        call: u64,
        request: Request,
    },
    Answered {
        call: u64,
        reply: Reply,
    },
    Listed {
        listing: Listing,
        outcome: Box<Outcome>,
    },
    /// A listing ended by saying that some launches may have been lost with a place.
    ListingIncomplete(String),
    /// A `results --wait` began while a `launch` was still sending, and both have ended. They are not
    /// calls, so that no episode has to wait for a launcher that is paused.
    Overlapped {
        batch: String,
        launcher: Exit,
        reader: Exit,
    },
    Fault(String),
    /// A disk is full from now until the next healing, so any place may refuse arrivals.
    DiskFilled,
    /// Some kinds of fault were left out, because this machine does not permit them.
    Skipped(String),
    /// Every node is running again, and the network is whole.
    Healed,
    /// In a calm, this place's first replica gave up its lead.
    Shed(String),
    /// A node died by itself, or the cluster did not recover or finish.
    Trouble(String),
    /// The cluster's status after all work has ended.
    Ended(Status),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Launch(Plan),
    Follow {
        id: String,
    },
    Cancel {
        id: String,
    },
    Read {
        cell: Cell,
    },
    Write {
        cell: Cell,
        tag: String,
    },
    SetCapacity {
        place: String,
        capacity: u64,
    },
    /// Waits until a node that was added has its share of the replicas.
    Join {
        node: usize,
    },
    /// Runs the `waypoint` binary.
    Command(Command),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    Done,
    /// For a write, what the cell held before it.
    Found(Found),
    /// The output is as it came, piece by piece, while the agent ran.
    Followed {
        output: String,
        outcome: Box<Outcome>,
    },
    Exited(Exit),
    /// The request was refused because a place has been declared lost.
    Lost(String),
    /// The id has been taken by a different launch.
    Conflict,
    Error(String),
}

/// The batch's results are read twice.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Listing {
    DuringFaults,
    Afterwards,
}

pub fn read(path: &Path) -> Result<Vec<Entry>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let parse = |(line, number): (std::io::Result<String>, u64)| {
        serde_json::from_str(&line?).with_context(|| format!("line {number} of the history"))
    };
    BufReader::new(file).lines().zip(1..).map(parse).collect()
}

pub(crate) struct Recorder {
    started: Instant,
    started_us: u64,
    inner: Mutex<Inner>,
}

struct Inner {
    /// The first failure to write replaces the file.
    file: Result<BufWriter<File>, String>,
    calls: u64,
    /// When each unanswered call was made.
    open: BTreeMap<u64, u64>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Recorder> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let inner = Inner { file: Ok(BufWriter::new(file)), calls: 0, open: BTreeMap::new() };
        let started_us = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64;
        Ok(Recorder { started: Instant::now(), started_us, inner: Mutex::new(inner) })
    }

    /// Returns the entry's time.
    pub fn note(&self, event: Event) -> u64 {
        self.append(&mut self.inner.lock(), event)
    }

    /// `sending` must do nothing until it is awaited.
    pub async fn call(
        &self,
        request: Request,
        sending: impl Future<Output = Result<Reply>>,
    ) -> Reply {
        let call = self.ask(request);
        let reply = sending.await.unwrap_or_else(|error| Reply::Error(format!("{error:#}")));
        let mut inner = self.inner.lock();
        inner.open.remove(&call);
        self.append(&mut inner, Event::Answered { call, reply: reply.clone() });
        reply
    }

    pub fn has_answered_all_before(&self, at_us: u64) -> bool {
        self.inner.lock().open.values().next().is_none_or(|asked_us| *asked_us > at_us)
    }

    pub fn flush(&self) -> Result<()> {
        match &mut self.inner.lock().file {
            Ok(file) => Ok(file.flush()?),
            Err(error) => anyhow::bail!("cannot write the history: {error}"),
        }
    }

    fn ask(&self, request: Request) -> u64 {
        let mut inner = self.inner.lock();
        inner.calls += 1;
        let call = inner.calls;
        let at_us = self.append(&mut inner, Event::Asked { call, request });
        inner.open.insert(call, at_us);
        call
    }

    fn append(&self, inner: &mut Inner, event: Event) -> u64 {
        let at_us = self.started_us + self.started.elapsed().as_micros() as u64;
        let line = serde_json::to_string(&Entry { at_us, event }).expect("an entry is plain data");
        if let Ok(file) = &mut inner.file
            && let Err(error) = writeln!(file, "{line}")
        {
            inner.file = Err(error.to_string());
        }
        at_us
    }
}
