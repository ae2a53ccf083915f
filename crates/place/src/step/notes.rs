//! What a step of a traced launch tells its home: how its last wait ended, and which begins.

use waypoint_machine::{Answer, Extent, Request};

use super::run::{HOP_BYTES_MAX, Run};
use super::{AgentStep, Dropped};
use crate::agent::post::Post;
use crate::agent::resident::{Wait, Wakeup};
use crate::agent::trace::{Happening, Note, Tracing};

const NAME_BYTES_MAX: usize = 256;

impl AgentStep {
    fn is_traced(&self) -> bool {
        self.resident.terms.tracing != Tracing::Off
    }

    /// The note on how the last wait ended. It is posted even if the step is discarded, because an
    /// arrival has happened either way.
    pub(super) fn opening_note(&self) -> Option<Post> {
        let boundary = self.resident.boundaries.last().filter(|_| self.is_traced())?;
        let Wait::Over(wakeup) = &self.resident.wait else { return None };
        let happening = match wakeup {
            Wakeup::Start
            | Wakeup::Cancelled(_)
            | Wakeup::CallerCancelled(_)
            | Wakeup::Interrupted(..)
            | Wakeup::Stranded => {
                return None;
            }
            Wakeup::Answer(Answer::Arrived) => {
                Happening::Arrived { from: *boundary.trail.places().last()? }
            }
            Wakeup::Answer(Answer::Refused(reason)) => Happening::Refused(*reason),
            _ => Happening::Resumed,
        };
        Some(Post::Note(Box::new(Note { agent: boundary.agent, happening, whereabouts: None })))
    }
}

impl Run<'_> {
    pub(super) fn note_request(&mut self, request: &Request) -> Result<(), Dropped> {
        if !self.step.is_traced() {
            return Ok(());
        }
        let happening = match request {
            Request::Go { place, .. } => Happening::Going {
                to: place[..place.floor_char_boundary(NAME_BYTES_MAX)].to_owned(),
            },
            Request::Sleep { seconds } => Happening::Sleeping { seconds: *seconds },
            Request::Receive { .. } => Happening::Receiving,
            Request::Join { .. } => Happening::Joining,
            Request::Call { .. } | Request::RemoteTable { .. } | Request::Outside { .. } => {
                Happening::Calling
            }
            _ => return Ok(()),
        };
        if self.step.resident.terms.tracing == Tracing::Memory {
            self.note(Happening::Measured(self.measure(&self.machine, Extent::Agent)?));
        }
        self.note(happening);
        Ok(())
    }

    pub(super) fn note_passed_wait(&mut self) {
        if let Some(agent) = self.effects.resident.innermost().filter(|_| self.step.is_traced()) {
            let note = Note { agent, happening: Happening::Resumed, whereabouts: None };
            self.effects.posts.push(Post::Note(Box::new(note)));
        }
    }

    /// Notes why a hop is too large. Measuring costs less than making the image that has just been
    /// rejected.
    pub(super) fn note_too_large(&mut self, image_bytes: usize) -> Result<(), Dropped> {
        if self.step.is_traced() {
            let memory = self.measure(&self.machine, Extent::Agent)?;
            let (image_bytes, limit_bytes) = (image_bytes as u64, HOP_BYTES_MAX as u64);
            self.note(Happening::TooLarge { image_bytes, limit_bytes, memory });
        }
        Ok(())
    }

    /// Posts a note. Unlike other posts, it does not count against the budget, so tracing cannot fail
    /// an agent.
    fn note(&mut self, happening: Happening) {
        let Some(boundary) = self.effects.resident.boundaries.last() else { return };
        let whereabouts = self.machine.whereabouts();
        let note = Note { agent: boundary.agent, happening, whereabouts };
        self.effects.posts.push(Post::Note(Box::new(note)));
    }
}
