//! How often something has happened over the last few seconds, known without a timer.

use std::time::Duration;

use waypoint_place::Moment;

/// A rate is taken over the window that is open, and the one before it.
const WINDOW: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
pub struct Rate {
    opened: Moment,
    count: u64,
    /// The count of the previous window, or `None` during the first window.
    count_before: Option<u64>,
}

impl Rate {
    pub fn new(now: Moment) -> Rate {
        Rate { opened: now, ..Rate::default() }
    }

    pub fn count(&mut self, now: Moment, count: u64) {
        if now >= self.opened + WINDOW {
            *self = match now >= self.opened + 2 * WINDOW {
                true => Rate { opened: now, count: 0, count_before: Some(0) },
                false => {
                    Rate { opened: self.opened + WINDOW, count: 0, count_before: Some(self.count) }
                }
            };
        }
        self.count += count;
    }

    pub fn per_second(mut self, now: Moment) -> f32 {
        self.count(now, 0);
        let span = now.since(self.opened) + self.count_before.map_or(Duration::ZERO, |_| WINDOW);
        // Divide by at least a second, or the first few events would give a huge rate.
        let seconds = span.as_secs_f32().max(1.0);
        (self.count + self.count_before.unwrap_or(0)) as f32 / seconds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_shows_a_steady_rate_and_then_falls_to_nothing() {
        let mut rate = Rate::new(Moment(0));
        (0..100).for_each(|tenth| rate.count(Moment(tenth * 100_000), 5));
        assert_eq!(rate.per_second(Moment(10_000_000)), 50.0);
        assert_eq!(rate.per_second(Moment(16_000_000)), 0.0);
    }
}
