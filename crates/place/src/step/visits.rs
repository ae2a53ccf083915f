//! What a step adds to its agents' visits. An arrival is added before the step, by the leader.

use super::Dropped;
use super::run::Run;
use crate::agent::post::Post;
use crate::agent::resident::Boundary;
use crate::common::version::VERSION_15;
use crate::ids::AgentId;

impl Run<'_> {
    fn keeps_visits(&self) -> bool {
        self.step.directory.cluster_version >= VERSION_15
    }

    /// The boundary of an agent that is born here.
    pub(super) fn new_boundary(&self, agent: AgentId, is_server: bool) -> Boundary {
        let mut boundary = Boundary::new(agent, is_server);
        if self.keeps_visits() {
            boundary.trail.begin(self.step.place, self.step.time_of_day);
        }
        boundary
    }

    /// Notes the line at which the innermost agent asks for a hop.
    pub(super) fn note_going(&mut self) {
        if self.keeps_visits()
            && let Some(Boundary { trail, hops, .. }) = self.effects.resident.boundaries.last_mut()
        {
            trail.go_by(*hops, self.step.place, self.machine.innermost_line());
        }
    }

    /// Tells the home of the visits of `main`, which is about to return. If it fails, its report has them.
    pub(super) fn post_visits(&mut self) -> Result<(), Dropped> {
        if self.keeps_visits() {
            let place = self.step.place;
            let Boundary { trail, hops, .. } = self.innermost()?;
            let post = Post::Visited(trail.visits(*hops, place));
            // Like a note, it does not count against the budget.
            self.effects.posts.push(post);
        }
        Ok(())
    }
}
