//! What a launch of `agent.py` is told to do, and what it reports.
//!
//! All table traffic goes to a few *cells*. A cell is two rows, which every write reads and changes
//! in one step: a count of the writes, and the unique tag of the last. So each answer says exactly
//! where in the cell's order its operation fell.

use fastrand::Rng;
use serde::{Deserialize, Serialize};

pub const NOWHERE: &str = "nowhere";
pub const KEYS: [&str; 2] = ["a", "b"];
const FANOUT_MEMBERS: usize = 100;
const FANOUT_STOPS: usize = 40;
/// A log quotes only entries of this size or more.
pub const LARGE_BYTES: usize = 64 << 10;

/// The places of a run, by what an arrival may expect of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Places {
    pub open: Vec<String>,
    /// Its capacity goes to 0 and back all the time.
    pub fickle: String,
    /// Its capacity is 0 throughout.
    pub closed: String,
    /// These may be retired or declared lost. Only trips go there, so a loss excuses no other launch.
    #[serde(default)]
    pub expendable: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cell {
    pub place: String,
    pub key: String,
}

/// A cell's contents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Found {
    pub count: u64,
    pub tag: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub id: String,
    /// Tells apart the launches that share an id.
    pub variant: u32,
    pub start: String,
    pub job: Job,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Job {
    Tour(Tour),
    Relay(Relay),
    Fanout(Fanout),
    Nap(Nap),
}

/// A sleep, and then a wait for a message that never comes. Both are long enough to meet faults.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Nap {
    pub sleep_ms: u64,
    pub timeout_ms: u64,
}

/// A nap's result. Its times are by its place's clock.
#[derive(Debug, Serialize, Deserialize)]
pub struct Napped {
    pub variant: u32,
    pub woke_us: u64,
    pub timed_out_us: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tour {
    pub stops: Vec<Cell>,
    pub cargo_bytes: usize,
    pub finish: Finish,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finish {
    Return,
    Raise,
    /// Until it is cancelled.
    Linger,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relay {
    /// Of the receiver, and of the server.
    pub route: Vec<String>,
    pub senders: Vec<Vec<String>>,
    pub calls_every: usize,
    pub dead_letters: u64,
}

/// Enough agents that they queue, and leaders move. Some are large enough for a log to quote them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fanout {
    pub route: Vec<String>,
    /// In bytes, one for each member.
    pub cargoes: Vec<usize>,
}

/// A launch of `trip.py`. It records its run at the witness, and then calls `go` for each stop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trip {
    pub id: String,
    /// Tells apart the launches that share an id.
    pub variant: u32,
    pub start: String,
    /// A place that is never retired or lost.
    pub witness: String,
    pub stops: Vec<Stop>,
    /// If so, the agent never ends by itself.
    pub lingers: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Stop {
    Named(String),
    /// An index into the places that `places()` has listed to the agent so far. 0 is the newest.
    Listed(usize),
}

/// A trip's result.
#[derive(Debug, Serialize, Deserialize)]
pub struct Travelled {
    pub variant: u32,
    pub steps: Vec<Step>,
}

/// One call of `go` on a trip.
#[derive(Debug, Serialize, Deserialize)]
pub struct Step {
    pub to: String,
    /// Where the agent was when `go` returned.
    pub place: String,
    pub refusal: Option<String>,
}

/// A fanout's result.
#[derive(Debug, Serialize, Deserialize)]
pub struct FanoutResult {
    pub variant: u32,
    /// By member and step, how often the place's table said that the member had been there.
    pub counts: Vec<Vec<usize>>,
}

/// A line of a tour's output. Its times are by the places' clocks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Visit {
    pub variant: u32,
    pub place: String,
    pub refusal: Option<String>,
    pub left_us: u64,
    pub arrived_us: u64,
    /// Differs if the step is run again.
    pub dice: u64,
    pub found: Found,
}

/// A relay's result.
#[derive(Debug, Serialize, Deserialize)]
pub struct Relayed {
    pub variant: u32,
    /// Each message is its sender, and the sender's step.
    pub received: Vec<(usize, usize)>,
    /// By sender, the server's answers: the positions of its calls in `callers`.
    pub serials: Vec<Vec<usize>>,
    pub callers: Vec<usize>,
}

impl Places {
    pub fn cells(&self) -> Vec<Cell> {
        let places = self.open.iter().chain([&self.fickle, &self.closed]);
        places.flat_map(|at| KEYS.map(|key| Cell { place: at.clone(), key: key.into() })).collect()
    }

    pub fn draw_plan(&self, id: String, rng: &mut Rng) -> Plan {
        let job = match rng.u32(..4) {
            0 => Job::Relay(self.draw_relay(rng)),
            _ => Job::Tour(self.draw_tour(rng)),
        };
        Plan { id, variant: 0, start: self.draw_open(rng), job }
    }

    pub fn draw_nap(&self, id: String, rng: &mut Rng) -> Plan {
        let job = Job::Nap(Nap { sleep_ms: rng.u64(50..1000), timeout_ms: rng.u64(50..1000) });
        Plan { id, variant: 0, start: self.draw_open(rng), job }
    }

    pub fn draw_fanout(&self, id: String, rng: &mut Rng) -> Plan {
        // The first places get the most visits, so that the nodes are not equally busy.
        let mut draw_skewed = || rng.usize(..self.open.len()).min(rng.usize(..self.open.len()));
        let route = (0..FANOUT_STOPS).map(|_| self.open[draw_skewed()].clone()).collect();
        let mut draw_cargo = || match rng.u32(..25) {
            0 => rng.usize(LARGE_BYTES..300 << 10),
            _ => rng.usize(..4000),
        };
        let cargoes = (0..FANOUT_MEMBERS).map(|_| draw_cargo()).collect();
        let job = Job::Fanout(Fanout { route, cargoes });
        Plan { id, variant: 0, start: self.draw_open(rng), job }
    }

    fn draw_tour(&self, rng: &mut Rng) -> Tour {
        let stops = (0..rng.u32(4..16)).map(|_| self.draw_stop(rng)).collect();
        // Large offers and small ones take different paths.
        let cargo_bytes = if rng.u32(..60) == 0 { rng.usize(..400_000) } else { rng.usize(..2000) };
        let finish = match rng.u32(..10) {
            0 => Finish::Raise,
            1 => Finish::Linger,
            _ => Finish::Return,
        };
        Tour { stops, cargo_bytes, finish }
    }

    fn draw_stop(&self, rng: &mut Rng) -> Cell {
        let place = match rng.u32(..20) {
            0 => NOWHERE.to_owned(),
            1 => self.closed.clone(),
            2..6 => self.fickle.clone(),
            _ => self.draw_open(rng),
        };
        Cell { place, key: KEYS[rng.usize(..KEYS.len())].to_owned() }
    }

    fn draw_relay(&self, rng: &mut Rng) -> Relay {
        Relay {
            route: self.draw_route(rng),
            senders: (0..rng.u32(1..4)).map(|_| self.draw_route(rng)).collect(),
            calls_every: rng.usize(2..5),
            dead_letters: rng.u64(..3),
        }
    }

    fn draw_route(&self, rng: &mut Rng) -> Vec<String> {
        (0..rng.u32(4..10)).map(|_| self.draw_open(rng)).collect()
    }

    pub fn draw_open(&self, rng: &mut Rng) -> String {
        self.open[rng.usize(..self.open.len())].clone()
    }
}
