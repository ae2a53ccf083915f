//! Deciding which machines are lent to their homes: those whose last step was *placeless*, which means
//! that it would have had the same effect at any place. `state/loan.rs` explains loans.

use waypoint_machine::{Answer, Request};

use super::{AgentStep, Effects};
use crate::post::{Loan, Post};
use crate::resident::{Boundary, Wait, Wakeup};

/// The fuel for a step at the home. Longer steps run at the agents' own places, which spreads the load.
pub const HOME_FUEL: u64 = 5_000;
/// Only small images are lent, because the home stores the image after each step there, and letters
/// carry it even when it turns out not to be needed.
const LENT_BYTES_MAX: usize = 2 << 10;

/// Whether the answer is the same at any place, and granting it changes nothing at this one.
pub fn is_placeless(request: &Request) -> bool {
    match request {
        // The home knows the name of the machine's own place.
        Request::Here
        | Request::Send { .. }
        | Request::Reply { .. }
        | Request::Receive { .. }
        | Request::Join { .. }
        | Request::Call { .. }
        | Request::TakeCall => true,
        // The number that was drawn may be why an attempt is discarded, so drawing again would bias the
        // result.
        Request::Random { .. } => false,
        Request::Places
        | Request::Now
        | Request::SteadyClock
        | Request::Table { .. }
        | Request::RemoteTable { .. }
        | Request::NewHandle
        | Request::Spawn { .. }
        | Request::Go { .. }
        | Request::Sleep { .. } => false,
    }
}

impl AgentStep {
    /// Lends the machine to its home if that is likely to help. Call this after a short step that made
    /// only placeless requests. If the step led from one wait for the home to another, the next step
    /// will probably do so too.
    pub(super) fn lend(&self, effects: &mut Effects) {
        let Effects { resident, posts, .. } = effects;
        let (Wait::Home { is_lent, .. }, Some(Post::Await { loan, .. })) =
            (&mut resident.wait, posts.last_mut())
        else {
            return;
        };
        let image = resident.form.bytes();
        // Only the image is lent, so the machine must have one boundary and an empty inbox.
        let [Boundary { hops, trail, .. }] = &self.resident.boundaries[..] else { return };
        let is_all_in_image = resident.boundaries.iter().all(|boundary| boundary.inbox.is_empty());
        if is_all_in_image && image.len() <= LENT_BYTES_MAX && self.begins_with_an_answer() {
            let (program, is_ahead) = (resident.terms.program, self.is_at_home);
            let (image, hops, trail) = (image.clone(), *hops, trail.clone());
            *loan = Some(Box::new(Loan { program, image, is_ahead, hops, trail }));
            *is_lent = true;
        }
    }

    fn begins_with_an_answer(&self) -> bool {
        matches!(
            self.resident.wait,
            Wait::Over(Wakeup::Messages(_) | Wakeup::Answer(Answer::Parcel(_) | Answer::Json(_)))
        )
    }
}
