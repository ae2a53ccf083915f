//! Random walks through the model, for bounds at which its states are too many to visit.
//!
//! If every action were equally likely, a walk would use up its faults before anything was committed,
//! and no node would stay cut off for long. So each kind of action, at each node or link, gets a random
//! weight, and the weights are drawn again every so often.

use std::collections::HashMap;
use std::mem::discriminant;
use std::ops::Range;

use fastrand::Rng;
use stateright::Model;

use super::{Action, RecoveryModel};
use crate::{Report, Violation};

const STEPS: usize = 200;
/// The average number of steps for which the weights last.
const PHASE_STEPS: u32 = 15;

impl RecoveryModel {
    /// Takes one walk for each seed, and stops at the first violation. The report counts a state each
    /// time that it is reached.
    pub fn walk(&self, seeds: Range<u64>) -> Report {
        let mut report = Report { states: 0, violation: None };
        for seed in seeds {
            report.violation = self.walk_once(&mut Rng::with_seed(seed), &mut report.states);
            if report.violation.is_some() {
                break;
            }
        }
        report
    }

    fn walk_once(&self, random: &mut Rng, states: &mut usize) -> Option<Violation> {
        let mut state = random.choice(self.init_states())?;
        let (properties, mut weights, mut history) =
            (self.properties(), HashMap::new(), Vec::new());
        for _ in 0..STEPS {
            if random.u32(..PHASE_STEPS) == 0 {
                weights.clear();
            }
            let mut actions = Vec::new();
            self.actions(&state, &mut actions);
            // An action is the first to be due with a probability in proportion to its weight.
            let due = |action: Action| {
                let kind = (discriminant(&action), action.nodes());
                let weight = *weights.entry(kind).or_insert_with(|| action.draw_weight(random));
                (-random.f64().ln() / weight, action)
            };
            let (_, action) = actions.into_iter().map(due).min_by(|a, b| a.0.total_cmp(&b.0))?;
            let next = self.next_state(&state, action.clone());
            let Some(next) = next.filter(|next| *next != state) else { continue };
            (state, *states) = (next, *states + 1);
            history.push(action);
            if let Some(broken) = properties.iter().find(|it| !(it.condition)(self, &state)) {
                let actions = history.iter().map(|action| format!("{action:?}")).collect();
                return Some(Violation { property: broken.name, actions });
            }
        }
        None
    }
}

impl Action {
    fn nodes(&self) -> (u8, u8) {
        match *self {
            Action::Send(ref packet, _)
            | Action::Negotiate(ref packet, _)
            | Action::Plead(ref packet, _) => (packet.from, packet.to),
            Action::Adopt(me, _)
            | Action::Campaign(me)
            | Action::Read(me)
            | Action::Forget(me, ..) => (me, me),
            _ => (0, 0),
        }
    }

    fn draw_weight(&self, random: &mut Rng) -> f64 {
        let usual = match self {
            Action::Send(..) | Action::Adopt(..) | Action::Move(_) | Action::Grow => 1.0,
            Action::Excuse(_) | Action::LearnRemoval(_) | Action::Refill(_) => 1.0,
            Action::Negotiate(..) | Action::Read(_) | Action::Skip(..) => 0.3,
            Action::Plead(..) => 0.2,
            Action::Campaign(_) | Action::Deliver(..) | Action::Propose(_) => 0.1,
            _ => 0.01,
        };
        usual * if random.u8(..3) == 0 { 0.01 } else { 1.0 }
    }
}
