//! How long ago the hosts that a node knows were booted. This carries a place's steady clock through a
//! restart of all its replicas, without the time of day.
//!
//! A node reads the uptime of its own boot from its kernel, and hears those of its neighbours. It keeps
//! each running by its own clock, also once that boot has ended, and stores them now and then. So each is a
//! lower bound on the time since that boot began. It lacks only the time for which nobody was counting.

use serde::{Deserialize, Serialize};

use crate::ids::Moment;

/// Enough for a node's neighbours to reboot several times each. Forgetting one can only make a wait late.
const BOOTS_MAX: usize = 64;

/// A reading of the time since a host's kernel started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uptime {
    pub boot: u64,
    pub micros: i64,
}

impl Uptime {
    fn plus(self, micros: i64) -> Uptime {
        Uptime { micros: self.micros.wrapping_add(micros), ..self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uptimes {
    /// As of the node's moment 0. Its own boot is first, and then the one that it last heard from.
    known: Vec<Uptime>,
}

impl Uptimes {
    /// `stored` has the last [`Uptimes::readings`] that the node kept, if any.
    pub fn new(own: Uptime, stored: &[Uptime], now: Moment) -> Uptimes {
        // After another boot, the disk may have been moved to a host that was up long before.
        let then = stored.first().filter(|then| then.boot == own.boot);
        let since = then.map_or(0, |then| own.micros.saturating_sub(then.micros).max(0));
        let others = stored.iter().filter(|it| it.boot != own.boot).map(|it| it.plus(since));
        let all = [own].into_iter().chain(others).take(BOOTS_MAX);
        Uptimes { known: all.map(|it| at_start(it, now)).collect() }
    }

    /// The node's own boot comes first.
    pub fn readings(&self, now: Moment) -> impl Iterator<Item = Uptime> {
        self.known.iter().map(move |it| it.plus(now.0 as i64))
    }

    /// Takes in a neighbour's readings. It is the authority on its own boot.
    pub fn hear(&mut self, readings: &[Uptime], now: Moment) {
        for (position, heard) in readings.iter().take(BOOTS_MAX).enumerate() {
            let heard = at_start(*heard, now);
            match (position, self.known.iter().position(|it| it.boot == heard.boot)) {
                (_, Some(0)) | (1.., None) => {}
                (0, _) => {
                    self.known.retain(|it| it.boot != heard.boot);
                    self.known.insert(1, heard);
                    self.known.truncate(BOOTS_MAX);
                }
                (1.., Some(at)) => self.known[at].micros = self.known[at].micros.max(heard.micros),
            }
        }
    }
}

fn at_start(uptime: Uptime, now: Moment) -> Uptime {
    uptime.plus((now.0 as i64).wrapping_neg())
}
