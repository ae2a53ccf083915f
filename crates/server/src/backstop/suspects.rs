//! The tenants whose steps a node isolates, and for how long.
//!
//! Isolation is slow, so it ends. A tenant can then make the node restart again, and so each restart lengthens it.

use std::time::{Duration, Instant};

/// Beyond this many, the oldest suspects are forgotten, because the environment's size is limited.
const SUSPECTS_MAX: usize = 64;
/// How long a suspect's steps are isolated, from its first restart or from the last step that was blamed.
const SUSPECTED_FOR: Duration = Duration::from_secs(600);
/// Each further restart multiplies that by this: to two hours, a day, and twelve days.
const GROWTH_PER_RESTART: u32 = 12;

/// The newest is last.
#[derive(Default)]
pub struct Suspects(Vec<Suspect>);

struct Suspect {
    tenant: String,
    restarts: u32,
    until: Instant,
}

impl Suspects {
    /// The inverse of [`Suspects::encode`].
    pub fn decode(text: &str, now: Instant) -> Option<Suspects> {
        let all: Vec<(String, u32, u32)> = serde_json::from_str(text).ok()?;
        let suspect = |(tenant, restarts, seconds): (_, _, u32)| Suspect {
            tenant,
            restarts,
            until: now + Duration::from_secs(seconds.into()),
        };
        Some(Suspects(all.into_iter().map(suspect).collect()))
    }

    /// The text that carries them through a restart.
    pub fn encode(&self, now: Instant) -> String {
        let left = |it: &Suspect| u32::try_from((it.until - now).as_secs()).unwrap_or(u32::MAX);
        let all = Vec::from_iter(self.0.iter().map(|it| (&it.tenant, it.restarts, left(it))));
        serde_json::json!(all).to_string()
    }

    /// Begins the tenant's time again.
    pub fn suspect(&mut self, tenant: &str, causes_restart: bool, now: Instant) {
        let earlier = self.0.extract_if(.., |it| it.tenant == tenant).next();
        let restarts = earlier.map_or(0, |it| it.restarts) + u32::from(causes_restart);
        let until = now + SUSPECTED_FOR * GROWTH_PER_RESTART.saturating_pow(restarts.max(1) - 1);
        self.0.push(Suspect { tenant: tenant.to_owned(), restarts, until });
        if self.0.len() > SUSPECTS_MAX {
            self.0.remove(0);
        }
    }

    /// The tenants that are isolated now.
    pub fn current(&self, now: Instant) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |it| now < it.until).map(|it| &*it.tenant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_owner_that_tries_every_minute_restarts_a_node_four_times_in_ten_days() {
        let (start, mut suspects, mut restarts) = (Instant::now(), Suspects::default(), Vec::new());
        suspects.suspect("ann", true, start);
        for minute in 0..10 * 24 * 60 {
            let now = start + Duration::from_secs(60 * minute);
            if suspects.current(now).all(|it| it != "eve") {
                suspects.suspect("eve", true, now);
                suspects = Suspects::decode(&suspects.encode(now), now).unwrap();
                restarts.push(minute);
            }
            assert_eq!(suspects.current(now).any(|it| it == "ann"), minute < 10);
        }
        assert_eq!(restarts, [0, 10, 130, 1570]);
    }
}
