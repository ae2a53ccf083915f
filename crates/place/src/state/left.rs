//! The whole states that a home has no room for, which stay where their agents ended.
//!
//! A home must read the news of an agent's end, or the launch could never end and be forgotten. If the
//! letter does not fit, the home reads it without its bulk, and its verdict is a refusal. The source, which
//! held those bytes already, then keeps them until the batch is forgotten. Both places find the bulk with
//! [`Posts::take_bulk`], so they agree on what it is.
//!
//! A place that is short of disk does not even write the letter with the states. It keeps each as a delta from
//! the image that it has stored already, so a cancel needs next to no room.

use bytes::Bytes;
use waypoint_machine::{RefusalReason, SavedState};

use super::State;
use crate::agent::cancellation::Cancellation;
use crate::agent::post::{End, Post, Posts};
use crate::agent::resident::Resident;
use crate::command::Rejection;
use crate::common::delta::Delta;
use crate::handoff::letter::Letter;
use crate::ids::{AgentId, LaunchKey, PlaceId, ResidentId};
use crate::record::StateDelta;

/// A value or a message up to this size is never part of the bulk.
const SMALL_BYTES_MAX: usize = 16 << 10;

impl Posts {
    /// Takes out the whole states of failed agents, and drops their inboxes. `TooLarge` is only for a launch that is
    /// being stopped. It also drops large messages, and turns each large result into the state of a failed agent.
    pub(crate) fn take_bulk(&mut self, reason: RefusalReason) -> Vec<(AgentId, SavedState)> {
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

    /// For a launch whose home knows that it is being stopped, and so would only keep them as leftovers.
    pub(crate) fn drop_messages(&mut self) {
        let messages = self.posts.iter_mut().filter(|post| matches!(post, Post::Send { .. }));
        messages.for_each(|post| fail(post, self.address.place));
    }

    /// Takes out the whole states that are mostly what the resident stored before its step.
    pub(crate) fn take_stored_states(&mut self, before: &Resident) -> Vec<StateDelta> {
        let mut states = Vec::new();
        for post in &mut self.posts {
            if let Post::Ended { agent, end: End::Failed(report), .. } = post
                && let Some(saved) = &report.failure.saved
                && saved.program == before.terms.program
                && let bytes = Delta::between(before.form.bytes(), &saved.bytes)
                && bytes.size_bytes() < saved.bytes.len() / 2
            {
                states.push(StateDelta { agent: *agent, encoding: saved.encoding, bytes });
                (report.place, report.is_state_left) = (self.address.place, true);
                report.failure.saved = None;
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
        let key = terms.launch.clone();
        self.home_mut(self.id).keep_left(&key, state.agent, saved);
    }

    /// Applies the refusal of a letter.
    pub(super) fn keep_bulk(&mut self, letter: Letter, reason: RefusalReason) {
        let Letter::Posts(mut posts) = letter else { return };
        if self.forgotten.contains(&posts.launch.batch) {
            return;
        }
        let home = self.home_mut(self.id);
        for (agent, saved) in posts.take_bulk(reason) {
            home.keep_left(&posts.launch, agent, saved);
        }
    }

    /// The states that a home may expect to find here, although they are still in letters. A letter that has no verdict
    /// here may have been refused already.
    pub(super) fn states_in_letters(&self) -> Vec<(LaunchKey, AgentId, SavedState)> {
        let mut all = Vec::new();
        for (_, letter) in self.outbox.posts() {
            let bulk = letter.clone().take_bulk(RefusalReason::TooLarge).into_iter();
            all.extend(bulk.map(|(agent, it)| (letter.launch.clone(), agent, it)));
        }
        all
    }

    /// The state that an agent has left at the place `at`. That is busy until it has the home's verdict.
    pub(crate) fn left_state(
        &self,
        at: PlaceId,
        key: &LaunchKey,
        agent: AgentId,
    ) -> Result<Option<SavedState>, Rejection> {
        let saved = self.home_for(at, &key.batch)?.left_state(key, agent);
        let is_end = |post: &Post| matches!(post, Post::Ended { agent: it, .. } if *it == agent);
        let has_end = |(_, it): (_, &Posts)| it.launch == *key && it.posts.iter().any(is_end);
        match saved.is_none() && self.outbox.posts().any(has_end) {
            true => Err(Rejection::Busy),
            false => Ok(saved),
        }
    }
}
