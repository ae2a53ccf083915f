//! Runs fewer steps at once while they keep clients waiting for a core.
//!
//! A commit passes a dozen threads. On a crowded machine each of them waits for a core, whatever its priority, and the last
//! few workers add little but that delay. So while the node has bystanders, it watches how long its own thread waits
//! for a core, and *holds back* workers until that is short. The queue then forms in front of the workers, where owners
//! take turns and clients need not wait. See journal/decisions/471-crowding.md.

use std::time::{Duration, Instant};

const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// The machine is crowded if the node's thread waits for a core for over this share of the time.
const WAITING_SHARE_MAX: f64 = 0.2;
/// The crowd may be another program's, so the node keeps at least this share of its workers.
const KEPT_SHARE_MIN: f64 = 0.6;

pub struct Crowding {
    held_back_max: usize,
    held_back: usize,
    reviewed_at: Instant,
    waited: Option<Duration>,
}

impl Crowding {
    pub fn new(now: Instant, workers: usize) -> Crowding {
        let held_back_max = workers - (workers as f64 * KEPT_SHARE_MIN).ceil() as usize;
        Crowding { held_back_max, held_back: 0, reviewed_at: now, waited: None }
    }

    /// Returns how many workers to hold back, if that has changed. `waited` gives the thread's total so far.
    pub fn poll(
        &mut self,
        now: Instant,
        has_bystanders: bool,
        waited: impl FnOnce() -> Option<Duration>,
    ) -> Option<usize> {
        let length = Some(now - self.reviewed_at).filter(|it| *it >= REVIEW_INTERVAL)?;
        let before = std::mem::replace(&mut self.waited, has_bystanders.then(waited).flatten());
        self.reviewed_at = now;
        let held_back = match before.zip(self.waited).map(|(a, b)| b.saturating_sub(a)) {
            None => 0,
            Some(wait) if { waypoint_place::probe!("wait", wait); waypoint_place::probe!("held", Duration::from_millis(self.held_back as u64)); wait > length.mul_f64(waypoint_place::knob!("WAIT", (100.0 * WAITING_SHARE_MAX) as usize) as f64 / 100.0) } => {
                self.held_back_max.min(self.held_back + 1)
            }
            Some(_) => self.held_back.saturating_sub(1),
        };
        (std::mem::replace(&mut self.held_back, held_back) != held_back).then_some(held_back)
    }
}

/// How long the calling thread has been ready to run without a core. Only Linux tells.
pub fn time_without_a_core() -> Option<Duration> {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    figures.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each phase is ten reviews: whether there are bystanders, and how many of eight workers fit the machine.
    fn workers_after<const PHASES: usize>(phases: [(bool, usize); PHASES]) -> [usize; PHASES] {
        let (mut now, mut waited, mut workers) = (Instant::now(), Duration::ZERO, 8);
        let mut crowding = Crowding::new(now, workers);
        phases.map(|(has_bystanders, room)| {
            for _ in 0..10 {
                now += REVIEW_INTERVAL;
                waited += REVIEW_INTERVAL / 2 * u32::from(workers > room);
                let held_back = crowding.poll(now, has_bystanders, || Some(waited));
                workers = held_back.map_or(workers, |count| 8 - count);
            }
            workers
        })
    }

    #[test]
    fn workers_are_held_back_only_for_bystanders_on_a_crowded_machine() {
        let phases = [(false, 0), (true, 0), (true, 8), (true, 0), (false, 0)];
        assert_eq!(workers_after(phases), [8, 5, 8, 5, 8]);
        assert!(matches!(workers_after([(true, 6)]), [6 | 7]));
    }
}
