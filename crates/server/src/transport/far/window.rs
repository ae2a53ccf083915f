//! How many chunks may be on their way from one peer.
//!
//! TCP alone would keep the queue of a slow link full, and the small packets of other connections would then be lost
//! again and again. So the receiver times its requests, as FAST TCP does. In each *round* it scales the window so that even the
//! quickest request would have waited a little in a queue: the link is then busy, and the queue short.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

const FIRST_CHUNKS: f64 = 6.0;
const CHUNKS_MIN: f64 = 2.0;
const CHUNKS_MAX: f64 = 1024.0;
const CHANGE_FACTOR_MAX: f64 = 2.0;
const QUEUE_TIME: Duration = Duration::from_millis(30);
/// Among this many chunks, a lossy link has nearly always lost a packet. That delays them by a round trip without any queue.
const CHUNKS_PER_LOSS: f64 = 32.0;

#[derive(Default)]
pub(in crate::transport) struct Window {
    state: Mutex<State>,
    freed: Notify,
}

struct State {
    chunks: f64,
    taken: usize,
    /// A round ends when a request that was made in it is answered.
    round_began_at: Instant,
    quickest: Duration,
    has_been_full: bool,
}

impl Default for State {
    fn default() -> State {
        let (round_began_at, quickest) = (Instant::now(), Duration::MAX);
        State { chunks: FIRST_CHUNKS, taken: 0, round_began_at, quickest, has_been_full: false }
    }
}

/// Room for one request, until it is dropped.
pub(super) struct Seat<'a> {
    window: &'a Window,
    taken_at: Instant,
}

impl Window {
    fn try_take(&self) -> Option<Seat<'_>> {
        let mut state = self.state.lock();
        let has_room = (state.taken as f64) < state.chunks;
        state.taken += usize::from(has_room);
        state.has_been_full |= !has_room;
        has_room.then(|| Seat { window: self, taken_at: Instant::now() })
    }

    pub(super) async fn take(&self) -> Seat<'_> {
        loop {
            let freed = self.freed.notified();
            match self.try_take() {
                Some(seat) => return seat,
                None => freed.await,
            }
        }
    }
}

fn scaled(chunks: f64, quickest: Duration, round_trip: Duration) -> f64 {
    let aim = QUEUE_TIME + round_trip.mul_f64(1.0 + (chunks / CHUNKS_PER_LOSS).min(1.0));
    let factor = aim.div_duration_f64(quickest).clamp(1.0 / CHANGE_FACTOR_MAX, CHANGE_FACTOR_MAX);
    (chunks * factor).clamp(CHUNKS_MIN, CHUNKS_MAX)
}

impl Seat<'_> {
    /// `round_trip` is that of the idle link.
    pub fn note_answer(self, round_trip: Duration) {
        let mut state = self.window.state.lock();
        state.quickest = state.quickest.min(self.taken_at.elapsed());
        if self.taken_at >= state.round_began_at {
            let most = if state.has_been_full { CHUNKS_MAX } else { state.chunks };
            let chunks = scaled(state.chunks, state.quickest, round_trip).min(most);
            *state = State { chunks, taken: state.taken, ..State::default() };
        }
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.window.state.lock().taken -= 1;
        self.window.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_fills_any_link_and_leaves_a_slow_one_a_short_queue() {
        for (chunks_per_second, queue_ms_max) in [(60.0, 70.0), (600.0, 111.0), (5000.0, 111.0)] {
            for round_trip in [20, 80].map(Duration::from_millis) {
                let time = |chunks: f64| Duration::from_secs_f64(chunks / chunks_per_second);
                let next = |chunks, _| scaled(chunks, time(chunks).max(round_trip), round_trip);
                let queue = time((0..30).fold(FIRST_CHUNKS, next)) - round_trip;
                assert!((1.0..queue_ms_max).contains(&(queue.as_secs_f64() * 1e3)), "{queue:?}");
            }
        }
    }
}
