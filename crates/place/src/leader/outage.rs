//! Keeping an outage of another place from failing agents at this one.
//!
//! An owner is *cut off* if its agents or letters are offered to a place that has not been heard from since it was
//! last probed. What that place would have taken piles up meanwhile, through no fault of the program. So the owner's
//! launches are not stopped for a lack of memory (`blame.rs`), and nothing is sent to their mailboxes that are half
//! full. They wait instead, within the same room as ever.
//!
//! A place that only puts offers off is not silent. It asks for them, or probes for its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Leader;
use crate::directory::Standing;
use crate::host::Context;
use crate::ids::{LaunchKey, Moment, Name, PlaceId};
use crate::letter::Letter;
use crate::message::Cargo;
use crate::post::Post;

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
    /// its loss recovery may need the letters that would be held back.
    pub fn cut_off(&self, context: Context<'_>, least: Duration) -> impl Iterator<Item = &Name> {
        let outages = self.0.iter().filter(move |(place, (since, _))| {
            context.now.since(*since) >= least
                && !matches!(context.directory.standing(**place), Standing::Lost { .. })
        });
        outages.flat_map(|(_, (_, owners))| owners)
    }
}

impl Leader {
    pub(super) fn is_cut_off(&self, context: Context<'_>, owner: &str) -> bool {
        self.transmitter.outages.cut_off(context, Duration::ZERO).any(|it| **it == *owner)
    }

    /// Whether these posts must wait for an outage to end, because it may be what fills a mailbox at this place.
    pub(super) fn floods_during_outage(
        &self,
        context: Context<'_>,
        (home, launch): (PlaceId, &LaunchKey),
        posts: &[Post],
    ) -> bool {
        let state = self.draft.state();
        self.is_cut_off(context, launch.owner())
            && state.cancellation_of_launch(launch).is_none()
            && state.homes.get(&home).and_then(|it| it.launch(launch)).is_some_and(|record| {
                !record.is_cancelled()
                    && posts.iter().filter_map(Post::receiver).any(|it| record.is_half_full(it))
            })
    }
}
