//! Which steps could have been taken anywhere, and so which machines are lent to their homes.

use waypoint_machine::{Answer, Request};

use super::{AgentStep, Effects};
use crate::letter::{Loan, Post};
use crate::resident::{Boundary, Wait, Wakeup};

/// A step at the home may use this much. A longer one is better spread over the places.
pub const HOME_FUEL: u64 = 5_000;
/// The image is stored at the home after each step there, and crosses in letters that have no use for it.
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
        // What it drew may be why the attempt is dropped, and a second draw would load the dice.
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
    /// For a short step that made only placeless requests. If it led from one wait for the home to
    /// another, the next is likely to do so too, and the image goes along.
    pub(super) fn lend(&self, effects: &mut Effects) {
        let Effects { resident, posts, .. } = effects;
        let (Wait::Home { is_lent, .. }, Some(Post::Await { loan, .. })) =
            (&mut resident.wait, posts.last_mut())
        else {
            return;
        };
        let image = resident.form.bytes();
        // Nothing but the image is lent, so nothing else may have to come back.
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
