//! The night's times: its length, its hops, its launches, and what each crash cost.
//!
//! The length is by this process's steady clock. Hop times are by the places' clocks, as the agents
//! read them, so across machines they are only as good as those clocks agree.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::Serialize;

use crate::checker::Journey;
use crate::crashes::{DOWNTIME, Fault};
use crate::workload::{BANDS, band_of};

const SIGNIFICANT_DIGITS: u8 = 3;
const SECONDS_PER_MINUTE: usize = 60;
/// The rate at the peak of a real night.
const PEAK_HOPS_PER_SECOND: u64 = 40_000;

pub(crate) struct Timing {
    started: Instant,
    started_since_1970: f64,
    launched: AtomicU64,
    launch_waits: Mutex<Durations>,
    books: Mutex<Books>,
}

#[derive(Default)]
struct Books {
    outcomes: u64,
    hops: u64,
    /// Summed over the hops.
    cargo_bytes: u64,
    last_outcome: Duration,
    talk_times: Durations,
    transaction_times: Durations,
    hop_times: [Durations; BANDS.len()],
    times_within_region: [Durations; BANDS.len()],
    times_across_regions: [Durations; BANDS.len()],
    released_at: Option<Duration>,
    hops_by_second: Vec<u64>,
    longest_hop_ms_by_second: Vec<u64>,
    /// In the order of their times.
    crashes: Vec<Crash>,
}

pub(crate) struct Durations {
    histogram: Histogram<u64>,
    longest_us: u64,
}

#[derive(Clone, Serialize)]
pub struct Crash {
    pub at_seconds: f64,
    pub nodes: Vec<String>,
    pub fault: Fault,
    /// The longest hop that was under way at any time while the nodes were down.
    pub stall_seconds: f64,
    /// The longest hop that began after their return, within as long again.
    pub return_stall_seconds: f64,
}

#[derive(Serialize)]
pub struct Spread {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

#[derive(Serialize)]
pub struct BandTimes {
    pub band: &'static str,
    #[serde(flatten)]
    pub times: Spread,
}

/// For how long the night kept up a rate.
#[derive(Serialize)]
pub struct Held {
    pub hops_per_second: u64,
    /// In which at least so many hops arrived.
    pub seconds: usize,
    pub seconds_unbroken: usize,
    /// Whole minutes of the night whose mean was at least that.
    pub minutes: usize,
}

#[derive(Serialize)]
pub struct Figures {
    pub hops: u64,
    /// From the first launch to the last result.
    pub seconds: f64,
    pub hops_per_second: f64,
    /// The mean, over the hops, of the cargo that they carried.
    pub mean_state_bytes: f64,
    pub hop_times: Vec<BandTimes>,
    /// Both are empty if the cluster has no regions.
    pub hop_times_within_region: Vec<BandTimes>,
    pub hop_times_across_regions: Vec<BandTimes>,
    /// From sending a message to a partner to having its answer.
    pub talk_times: Option<Spread>,
    /// From arriving at a depot to the end of the transaction there.
    pub transaction_times: Option<Spread>,
    /// From the moment at which a launch was due to its acknowledgement.
    pub launch_wait: Spread,
    pub crashes: Vec<Crash>,
    pub longest_stall_seconds: Option<f64>,
    pub released_at_seconds: Option<f64>,
    pub held: Held,
    /// How many hops arrived in each second of the night.
    pub hops_by_second: Vec<u64>,
    /// The longest of those.
    pub longest_hop_ms_by_second: Vec<u64>,
}

impl Timing {
    pub fn start() -> Timing {
        Timing {
            started: Instant::now(),
            started_since_1970: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64(),
            launched: AtomicU64::new(0),
            launch_waits: Mutex::default(),
            books: Mutex::default(),
        }
    }

    pub fn started(&self) -> Instant {
        self.started
    }

    pub fn note_launch(&self) {
        self.launched.fetch_add(1, Ordering::Relaxed);
    }

    pub fn launched(&self) -> u64 {
        self.launched.load(Ordering::Relaxed)
    }

    pub fn note_acknowledgement(&self, wait: Duration) {
        self.launch_waits.lock().record(wait.as_micros() as u64);
    }

    pub fn note_release(&self) {
        self.books.lock().released_at.get_or_insert(self.started.elapsed());
    }

    pub fn note_crash(&self, nodes: Vec<String>, fault: Fault) {
        let at_seconds = self.started.elapsed().as_secs_f64();
        let crash =
            Crash { at_seconds, nodes, fault, stall_seconds: 0.0, return_stall_seconds: 0.0 };
        self.books.lock().crashes.push(crash);
    }

    pub fn note_outcome(&self, received: Instant, journey: Option<&Journey>) {
        let mut books = self.books.lock();
        books.outcomes += 1;
        books.last_outcome = books.last_outcome.max(received - self.started);
        let Some(journey) = journey else { return };
        let mut left = journey.started - self.started_since_1970;
        let band = band_of(journey.cargo_bytes);
        books.cargo_bytes += journey.cargo_bytes * journey.hop_times_us.len() as u64;
        for (stop, &time_us) in journey.hop_times_us.iter().enumerate() {
            let arrived = left + time_us as f64 / 1e6;
            books.hop_times[band].record(time_us.max(0) as u64);
            match journey.crossings.get(stop) {
                Some(true) => books.times_across_regions[band].record(time_us.max(0) as u64),
                Some(false) => books.times_within_region[band].record(time_us.max(0) as u64),
                None => {}
            }
            books.note_hop(left, arrived);
            left = arrived;
            if let Some(&time_us) = journey.talk_times_us.get(stop) {
                books.talk_times.record(time_us.max(0) as u64);
                left += time_us as f64 / 1e6;
            }
            if let Some(&time_us) = journey.transaction_times_us.get(stop) {
                books.transaction_times.record(time_us.max(0) as u64);
                left += time_us as f64 / 1e6;
            }
        }
    }

    /// How many agents have ended, and how many hops they made.
    pub fn done(&self) -> (u64, u64) {
        let books = self.books.lock();
        (books.outcomes, books.hops)
    }

    pub fn figures(&self) -> Figures {
        let books = self.books.lock();
        let seconds = books.last_outcome.as_secs_f64();

        let stalls = books.crashes.iter().map(|crash| crash.stall_seconds);
        Figures {
            hops: books.hops,
            seconds,
            hops_per_second: if seconds > 0.0 { books.hops as f64 / seconds } else { 0.0 },
            mean_state_bytes: books.cargo_bytes as f64 / books.hops.max(1) as f64,
            talk_times: Some(books.talk_times.spread()).filter(|times| times.count > 0),
            transaction_times: Some(books.transaction_times.spread())
                .filter(|times| times.count > 0),
            longest_hop_ms_by_second: books.longest_hop_ms_by_second.clone(),
            hop_times: by_band(&books.hop_times),
            hop_times_within_region: by_band(&books.times_within_region),
            hop_times_across_regions: by_band(&books.times_across_regions),
            released_at_seconds: books.released_at.map(|at| at.as_secs_f64()),
            held: Held::new(PEAK_HOPS_PER_SECOND, &books.hops_by_second),
            launch_wait: self.launch_waits.lock().spread(),
            crashes: books.crashes.clone(),
            longest_stall_seconds: stalls.reduce(f64::max),
            hops_by_second: books.hops_by_second.clone(),
        }
    }
}

fn by_band(times: &[Durations]) -> Vec<BandTimes> {
    let bands = BANDS.iter().zip(times);
    let bands = bands.map(|(band, times)| BandTimes { band: band.name, times: times.spread() });
    bands.filter(|band| band.times.count > 0).collect()
}

impl Held {
    fn new(hops_per_second: u64, hops_by_second: &[u64]) -> Held {
        let stretches = || hops_by_second.split(|hops| *hops < hops_per_second).map(<[u64]>::len);
        let (minutes, _) = hops_by_second.as_chunks::<SECONDS_PER_MINUTE>();
        let hops_per_minute = SECONDS_PER_MINUTE as u64 * hops_per_second;
        let means_reached =
            minutes.iter().filter(|hops| hops.iter().sum::<u64>() >= hops_per_minute);
        Held {
            hops_per_second,
            seconds: stretches().sum(),
            seconds_unbroken: stretches().max().unwrap_or(0),
            minutes: means_reached.count(),
        }
    }
}

impl Books {
    /// The times are in seconds since the night began.
    fn note_hop(&mut self, left: f64, arrived: f64) {
        self.hops += 1;

        // A place's clock may be far off, but no hop came before the start or after its result.
        let second = (arrived as usize).min(self.last_outcome.as_secs() as usize);
        if self.hops_by_second.len() <= second {
            self.hops_by_second.resize(second + 1, 0);
            self.longest_hop_ms_by_second.resize(second + 1, 0);
        }
        self.hops_by_second[second] += 1;
        let longest_ms = &mut self.longest_hop_ms_by_second[second];
        *longest_ms = (((arrived - left) * 1e3) as u64).max(*longest_ms);

        let downtime = DOWNTIME.as_secs_f64();
        let was_over = |crash: &Crash| crash.at_seconds + 2.0 * downtime < left;
        let first = self.crashes.partition_point(was_over);
        let met = self.crashes[first..].iter_mut().take_while(|crash| crash.at_seconds <= arrived);
        for crash in met {
            let was_back = crash.at_seconds + downtime < left;
            let stall =
                if was_back { &mut crash.return_stall_seconds } else { &mut crash.stall_seconds };
            *stall = stall.max(arrived - left);
        }
    }
}

/// How many seconds the work took.
pub(crate) async fn timed<E>(work: impl Future<Output = Result<(), E>>) -> Result<f64, E> {
    let start = Instant::now();
    work.await.map(|()| start.elapsed().as_secs_f64())
}

impl Durations {
    pub fn record(&mut self, time_us: u64) {
        // It grows to fit, so it refuses only a time of thousands of years.
        let _ = self.histogram.record(time_us);
        self.longest_us = self.longest_us.max(time_us);
    }

    pub fn spread(&self) -> Spread {
        let ms = |time_us: u64| time_us.min(self.longest_us) as f64 / 1e3;
        Spread {
            count: self.histogram.len(),
            p50_ms: ms(self.histogram.value_at_quantile(0.5)),
            p99_ms: ms(self.histogram.value_at_quantile(0.99)),
            max_ms: ms(self.longest_us),
        }
    }
}

impl Default for Durations {
    fn default() -> Durations {
        let histogram = Histogram::new(SIGNIFICANT_DIGITS).expect("it keeps up to five digits");
        Durations { histogram, longest_us: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_is_held_in_the_seconds_and_minutes_that_reach_it() {
        let timeline = [vec![10; 70], vec![9], vec![10; 50], vec![0]].concat();
        let held = Held::new(10, &timeline);
        assert_eq!((held.seconds, held.seconds_unbroken, held.minutes), (120, 70, 1));
    }

    #[test]
    fn a_stall_is_the_longest_hop_that_met_the_crash() {
        let timing = Timing::start();
        timing.books.lock().crashes.push(Crash {
            at_seconds: 10.0,
            nodes: Vec::new(),
            fault: Fault::Kill,
            stall_seconds: 0.0,
            return_stall_seconds: 0.0,
        });
        // These end at 9.5, 11.5, 12.5, 15.5 and 22.5 seconds.
        let hop_times_us = [95, 20, 10, 30, 70].map(|tenths| tenths * 100_000).to_vec();
        let journey = Journey {
            cargo_bytes: 9000,
            started: timing.started_since_1970,
            hop_times_us,
            talk_times_us: Vec::new(),
            transaction_times_us: Vec::new(),
            crossings: Vec::new(),
        };
        timing.note_outcome(timing.started + Duration::from_secs(25), Some(&journey));

        let figures = timing.figures();
        assert_eq!((figures.hops, figures.seconds), (5, 25.0));
        assert_eq!(figures.longest_stall_seconds, Some(3.0));
        assert_eq!(figures.crashes[0].return_stall_seconds, 7.0);
        assert_eq!(figures.hops_by_second[9..13], [1, 0, 1, 1]);
        assert_eq!(figures.hop_times[0].band, "8-128 KiB");
        assert_eq!(figures.hop_times[0].times.max_ms, 9500.0);
    }

    #[test]
    fn a_hop_begins_when_the_transaction_before_it_has_ended() {
        let timing = Timing::start();
        let journey = Journey {
            cargo_bytes: 9000,
            started: timing.started_since_1970,
            hop_times_us: vec![100_000; 2],
            talk_times_us: Vec::new(),
            transaction_times_us: vec![2_000_000; 2],
            crossings: Vec::new(),
        };
        timing.note_outcome(timing.started + Duration::from_secs(5), Some(&journey));

        let figures = timing.figures();
        assert_eq!(figures.hops_by_second, [1, 0, 1]);
        assert_eq!(figures.transaction_times.unwrap().count, 2);
    }
}
