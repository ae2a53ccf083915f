//! Taking the steps of machines that have been lent to this home. The state's `loan` tells the story.

use std::sync::Arc;

use super::Leader;
use crate::letter::Post;
use crate::place::Context;
use crate::record::Change;
use crate::resident::{Boundary, Form, Resident, Terms, Wait};
use crate::step::{AgentStep, HOME_FUEL};
use crate::tables::Tables;
use crate::trace::Tracing;

/// Two lent machines could talk for ever. With [`HOME_FUEL`], this keeps what one letter can cost the
/// place's thread to about what an arrival can.
const STEPS_PER_LETTER_MAX: usize = 16;

impl Leader {
    /// Deals with every machine that the letter just read has woken, and with those that they wake.
    pub(super) fn run_woken_loans(&mut self, context: Context<'_>) {
        let mut attempts = 0..STEPS_PER_LETTER_MAX;
        while !self.draft.state().woken.is_empty() {
            match attempts.next().and_then(|_| self.attempt_at_home(context)) {
                Some(posts) => {
                    let counters = self.draft.counters();
                    counters.steps += 1;
                    counters.steps_at_home += 1;
                    self.draft.change(Change::StepAtHome(posts));
                }
                None => self.draft.change(Change::GiveBack),
            }
        }
    }

    /// What the oldest woken machine posts in its next step, if that step can be taken here.
    fn attempt_at_home(&self, context: Context<'_>) -> Option<Vec<Post>> {
        let state = self.draft.state();
        let (home, key, woken) = state.woken.front()?;
        let launch = state.homes.get(home)?.launch(key)?;
        if launch.is_doomed() || state.census.is_lost(woken.address.place) {
            return None;
        }
        // The loan may have been taken by a leader with a newer map, and `here()` needs the name.
        context.directory.listing(woken.address.place)?;
        let (program, limits) = (woken.loan.program, launch.limits());
        let tracing = launch.trace().map_or(Tracing::Off, |trace| trace.tracing);
        // A step that would notice what is made up here is dropped.
        let resident = Resident {
            terms: Arc::new(Terms { launch: key.clone(), program, limits, tables: None, tracing }),
            boundaries: [Boundary::new(woken.agent, woken.is_server)].into(),
            letters_sent: 0,
            form: Form::Image(woken.loan.image.clone()),
            wait: Wait::Over(woken.wakeup.clone()),
            since: None,
            refusals: None,
        };
        let step = AgentStep {
            place: woken.address.place,
            id: woken.address.resident,
            resident,
            program: context.programs.get(&program)?.clone(),
            directory: context.directory.clone(),
            tables: Tables::default(),
            clock: state.clock,
            seed: Default::default(),
            doom: None,
            is_at_home: true,
        };
        let (effects, _) = step.attempt(HOME_FUEL)?;
        matches!(effects.resident.wait, Wait::Home { is_lent: true, .. }).then_some(effects.posts)
    }
}
