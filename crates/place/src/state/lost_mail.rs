//! Keeping messages from vanishing with a lost home.
//!
//! Only a launch's home has the messages from outside. A second place knows that there are some
//! ([`KnownLaunch::HAS_MAIL`]), so the stand-in of a lost home stops those launches. If two places were lost together,
//! any launch of that home may have had one. Each then runs on only until its `main` asks for a message.

use super::{Event, Item, State};
use crate::agent::launch::KnownLaunch;
use crate::agent::post::{Address, Awaited, Post};
use crate::agent::resident::Wakeup;
use crate::common::version::VERSION_14;
use crate::handoff::letter::Letter;
use crate::ids::{AgentId, LaunchKey, Name, PlaceId};

pub(super) fn awaits_owner(posts: &[Post]) -> bool {
    matches!(
        posts.last(),
        Some(Post::Await { agent: AgentId::FIRST, awaited: Awaited::Message { .. } })
    )
}

impl State {
    /// Like `answer`, for a home. Messages leave its mailbox here, so their letter must say whose they are.
    pub(super) fn deliver(
        &mut self,
        address: Address,
        launch: &LaunchKey,
        agent: AgentId,
        wakeup: Wakeup,
        events: &mut Vec<Event>,
    ) {
        let Address { place, resident } = address;
        if self.version < VERSION_14 || self.is_here(place) || wakeup.messages().is_empty() {
            return self.answer(address, launch, wakeup, events);
        }
        let letter = Letter::Delivery { resident, launch: launch.clone(), agent, wakeup };
        self.outbox.push(place, Item::letter(letter), events);
    }

    /// Whether the launch may have lost both its home and the second place that knew of a message.
    pub(super) fn may_have_lost_mail(&self, at: PlaceId, key: &LaunchKey) -> bool {
        self.version >= VERSION_14
            && self.homes.get(&at).is_some_and(|home| home.may_lack_launches_of(&key.batch))
    }

    pub(super) fn is_awaiting_owner(&self, at: PlaceId, key: &LaunchKey) -> bool {
        let launch = self.homes.get(&at).and_then(|home| home.whole_launch(key));
        launch.is_some_and(|it| {
            it.awaits_owner() || it.unread().any(|(_, posts)| awaits_owner(&posts))
        })
    }

    /// What a new witness must be told, because the place that knew of these messages may be gone.
    pub(super) fn launches_with_mail(&self) -> impl Iterator<Item = KnownLaunch> {
        self.homes_held().filter(|_| self.version >= VERSION_14).flat_map(|(id, home)| {
            let batches = home.batches.active().iter().filter(|(_, batch)| batch.senders > 0);
            let running = batches.flat_map(|(name, _)| home.records_in(name, Name::default()));
            let unread =
                running.filter(|(_, it)| home.with_parts(it).unreceived().next().is_some());
            unread.map(|(key, _)| KnownLaunch::with_mail(key, *id))
        })
    }
}
