//! Telling a response that a fault has broken from one that its service always sends so.
//!
//! One such response looks the same in both cases. But a fault seldom garbles it at the same byte again and again. An outage
//! may well cut each one short at the same byte, so there only time can tell. That also goes for a request to try again, such as
//! a conflict that a stored function raises.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// With a leader's pauses, so many attempts take over ten seconds.
const REPEATS_MAX: u32 = 12;
/// No streak of failures that may pass ends a call sooner. It is twice a binding's usual timeout.
pub const PATIENCE_MIN: Duration = Duration::from_secs(60);
/// Longer than the wait for a call's next attempt.
const LIFETIME: Duration = Duration::from_secs(60);

pub struct Flaws {
    /// By a call's key, how its latest responses were broken.
    calls: Mutex<HashMap<u128, Streak>>,
    patience: Duration,
}

struct Streak {
    began: Instant,
    responses: u32,
    /// How the latest was invalid, and how many in a row were invalid in that way.
    invalidity: Option<(String, u32)>,
    kept_until: Instant,
}

impl Flaws {
    pub fn new(patience: Duration) -> Flaws {
        Flaws { calls: Mutex::default(), patience: patience.max(PATIENCE_MIN) }
    }

    /// Notes a response that is invalid, or else one that may pass. Returns whether there is no use in asking again.
    pub fn is_lasting(&self, key: u128, invalidity: Option<&str>, timeout: Duration) -> bool {
        let (mut calls, now) = (self.calls.lock(), Instant::now());
        let new = Streak { began: now, responses: 0, invalidity: None, kept_until: now };
        let streak = calls.entry(key).or_insert(new);
        let alike = streak.invalidity.take().filter(|(it, _)| Some(&**it) == invalidity);
        let times = 1 + alike.map_or(0, |(_, times)| times);
        streak.invalidity = invalidity.map(|it| (it.to_owned(), times));
        streak.responses += 1;
        streak.kept_until = now + LIFETIME + timeout;
        times >= REPEATS_MAX
            || streak.responses >= REPEATS_MAX && now - streak.began >= self.patience
    }

    pub fn has_streak(&self, key: u128) -> bool {
        self.calls.lock().contains_key(&key)
    }

    /// The service is down, so the responses that it has cut short say nothing about it.
    pub fn note_outage(&self) {
        self.calls.lock().retain(|_, it| it.invalidity.is_some());
    }

    /// Returns whether any is left.
    pub fn forget_old(&self) -> bool {
        let (mut calls, now) = (self.calls.lock(), Instant::now());
        calls.retain(|_, it| it.kept_until > now);
        !calls.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    #[tokio::test(start_paused = true)]
    async fn unfinished_responses_count_from_the_end_of_the_last_outage() {
        let (flaws, began) = (Flaws::new(10 * TIMEOUT), Instant::now());
        while !flaws.is_lasting(0, None, TIMEOUT) {
            tokio::time::sleep(Duration::from_secs(2)).await;
            if began.elapsed().as_secs() == 200 {
                flaws.note_outage();
            }
        }
        assert_eq!(began.elapsed().as_secs(), 500);
    }
}
