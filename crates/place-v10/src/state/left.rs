//! The whole states that a home has no room for, which stay where their agents ended.

use bytes::Bytes;
use waypoint_machine::{RefusalReason, SavedState};

use super::State;
use crate::agent::cancellation::Cancellation;
use crate::agent::post::{End, Post, Posts};
use crate::agent::resident::Resident;
use crate::letter::Letter;
use crate::record::StateDelta;
use waypoint_primitives::ids::{AgentId, PlaceId, ResidentId};

/// A value or a message up to this size is never part of the bulk.
const SMALL_BYTES_MAX: usize = 16 << 10;

impl Posts {
    /// Takes out the whole states of failed agents, and drops their inboxes. `TooLarge` is only for a launch that is
    /// being stopped. It also drops large messages, and turns each large result into the state of a failed agent.
    pub fn take_bulk(&mut self, reason: RefusalReason) -> Vec<(AgentId, SavedState)> {
        let (place, mut states) = (self.address.place, Vec::new());
        for post in &mut self.posts {
            if let Post::Ended { inbox, answer, .. } = post {
                inbox.clear();
                answer.iter_mut().for_each(Bytes::clear);
            }
            if reason == RefusalReason::TooLarge && post.size_bytes() > SMALL_BYTES_MAX {
                fail(post, place);
            }
            if let Post::Ended { agent, end: End::Failed(report), .. } = post
                && let Some(saved) = report.failure.saved.take()
            {
                (report.place, report.is_state_left) = (place, true);
                states.push((*agent, *saved));
            }
        }
        states
    }
}

fn fail(post: &mut Post, place: PlaceId) {
    match post {
        // Nobody in a launch that is being stopped receives anything.
        Post::Send { message, .. } => *message = Bytes::new(),
        Post::Ended { end, .. } => {
            let own = std::mem::replace(end, End::Closed);
            if let Some(report) = own.into_report(Cancellation::OutOfRoom, place) {
                *end = End::Failed(Box::new(report));
            }
        }
        _ => {}
    }
}

impl State {
    /// Applies `KeepState`. Every replica has the image: none has been elided so far, since the resident is still
    /// here, and from now on none will be.
    pub(super) fn keep_state(&mut self, id: ResidentId, state: StateDelta) {
        let residents = &mut self.residents;
        residents.first_elidable = residents.first_elidable.max(ResidentId(id.0 + 1));
        let is_wanted = |it: &&Resident| !self.forgotten.contains(&it.terms.launch.batch);
        // Only a replica of a place that has lost committed data can find it hollow.
        let resident = residents.get(id).filter(is_wanted).filter(|it| !it.is_hollow());
        let Some(Resident { terms, form, .. }) = resident else { return };
        let (encoding, bytes) = (state.encoding, state.bytes.apply(form.bytes()));
        let saved = SavedState { program: terms.program, encoding, bytes };
        self.homes.entry(self.id).or_default().keep_left(&terms.launch, state.agent, saved);
    }

    /// Applies the refusal of a letter.
    pub(super) fn keep_bulk(&mut self, letter: Letter, reason: RefusalReason) {
        let Letter::Posts(mut posts) = letter else { return };
        if self.forgotten.contains(&posts.launch.batch) {
            return;
        }
        let home = self.homes.entry(self.id).or_default();
        for (agent, saved) in posts.take_bulk(reason) {
            home.keep_left(&posts.launch, agent, saved);
        }
    }
}
