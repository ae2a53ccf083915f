//! Keeping an outage of another place from failing agents at this one.
//!
//! An owner is *cut off* if its agents or letters are offered to a place that has not been heard from since it was
//! last probed. What that place would have taken piles up meanwhile, through no fault of the program. So the owner's
//! launches are not stopped for a lack of memory (`blame.rs`). They wait instead, within the same room as ever.
//!
//! A place that only puts offers off is not silent. It asks for them, or probes for its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::common::directory::Standing;
use crate::handoff::letter::Letter;
use crate::handoff::message::Cargo;
use crate::host::Context;
use crate::ids::{Moment, Name, PlaceId};

/// The silent places, each with its first unanswered probe, and the owners who wait for it.
#[derive(Clone, Default)]
pub struct Outages(BTreeMap<PlaceId, (Moment, BTreeSet<Name>)>);

impl Outages {
    pub fn note_probe(&mut self, now: Moment, to: PlaceId, cargo: &Cargo) {
        let owner = match cargo {
            Cargo::Agent(traveller) => traveller.terms.launch.owner(),
            Cargo::Launch(claimed) => claimed.launch.terms.launch.owner(),
            Cargo::Letter(letter) => match **letter {
                Letter::Posts(_) | Letter::Wakeup { .. } | Letter::TableCall { .. } => {
                    letter.owner()
                }
                _ => return,
            },
        };
        let (_, owners) = self.0.entry(to).or_insert_with(|| (now, BTreeSet::new()));
        if !owners.contains(owner) {
            owners.insert(owner.into());
        }
    }

    pub fn end(&mut self, place: PlaceId) {
        self.0.remove(&place);
    }

    /// The owners who wait for a place that has been silent for this long. A lost place does not count, because
    /// its loss recovery settles what waits for it.
    pub fn cut_off(&self, context: Context<'_>, least: Duration) -> impl Iterator<Item = &Name> {
        let outages = self.0.iter().filter(move |(place, (since, _))| {
            context.now.since(*since) >= least
                && !matches!(context.directory.standing(**place), Standing::Lost { .. })
        });
        outages.flat_map(|(_, (_, owners))| owners)
    }
}
