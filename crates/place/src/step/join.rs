//! `join`, which a step *passes* if it has the answer already (`agent/joins.rs`).
//!
//! A `join` is a wait, so the agent must not be able to tell. It gets new fuel and a later time there. If it fails later on, the step
//! runs again and does end at that `join`, so that what came before is committed, and the report shows that state. It also gets a new seed there,
//! which the next step then has too. Otherwise a draw that led to the failure would be made again, and no other.

use waypoint_machine::{Answer, Problem};

use super::Dropped;
use super::run::{Next, Run};
use crate::agent::joins::{Ends, Siblings};
use crate::agent::post::{Awaited, Post};
use crate::agent::resident::{Wait, Wakeup};
use crate::agent::trace::Tracing;
use crate::common::version::VERSION_16;
use crate::ids::AgentId;

/// A parent of fewer children joins them one at a time.
const CHILDREN_MIN: u64 = 8;
/// A step passes no more joins once it has spent this much, or has this much to write and post.
const FUEL_MAX: u64 = 20_000_000;
const EFFECT_BYTES_MAX: usize = 256 << 10;
const POSTS_MAX: usize = 2000;
/// A parent asks for the siblings that are up to this many times as far off as it has come in its last step.
const REACH_FACTOR: u64 = 4;
const REACH_MIN: u64 = 64;
const REACH_MAX: u64 = 1 << 16;
/// It asks for a few times as many bytes as its image has, which a step costs anyway, but within these bounds.
const ASKED_BYTES_PER_IMAGE_BYTE: u64 = 8;
const ASKED_BYTES_MIN: u64 = 64 << 10;
const ASKED_BYTES_MAX: u64 = 8 << 20;
/// Siblings were worth sending if this many were used, or a quarter of them.
const USED_MIN: usize = 8;
/// Finding a child's number takes hashing, and no fuel pays for that. So it is in proportion to the image too.
const IMAGE_BYTES_PER_GUESS: usize = 32;

pub struct Joins {
    pub passed: Vec<AgentId>,
    pub passed_max: usize,
}

impl<'a> Run<'a> {
    pub(super) fn join(
        &mut self,
        agent: AgentId,
        timeout_seconds: Option<f64>,
    ) -> Result<Next, Dropped> {
        if self.effects.resident.boundaries.iter().any(|boundary| boundary.agent == agent) {
            let message = "that agent is waiting for this one to leave or end".to_owned();
            self.machine.resume(Answer::Error(Problem::Deadlock, message));
            return Ok(Next::Continue);
        }
        if let Some(answer) = self.ends().filter(|it| self.may_pass(it)).and_then(|it| it.of(agent))
            && self.has_time_left()
        {
            self.meters.joins.passed.push(agent);
            self.meters.random = None;
            self.note_passed_wait();
            self.refuel();
            self.machine.resume(answer.clone());
            return Ok(Next::Continue);
        }
        let Joins { passed, passed_max } = &self.meters.joins;
        if passed.len() == *passed_max {
            self.effects.next_seed = Some(self.seed_after(passed.len() + 1).into());
        }
        if let Some(seconds) = timeout_seconds {
            self.require_upgrade("`join(timeout=)`")?;
            self.note_timer(seconds);
            let seconds = self.with_lead(seconds);
            let may_ask = self.step.directory.cluster_version >= VERSION_16;
            return self.ask_home(match self.siblings_of(agent).filter(|_| may_ask) {
                Some(siblings) => Awaited::EndsWithin { siblings, seconds },
                None => Awaited::EndWithin { agent, seconds },
            });
        }
        self.ask_home(self.siblings_of(agent).map_or(Awaited::End { agent }, Awaited::Ends))
    }

    /// The seed of the part of the step that follows so many passed joins.
    pub(super) fn seed_after(&self, passed: usize) -> [u8; 32] {
        match passed as u64 {
            0 => self.step.seed,
            passed => blake3::keyed_hash(&self.step.seed, &passed.to_le_bytes()).into(),
        }
    }

    /// Tells the home which values the step has taken, before it hears of anything else.
    pub(super) fn post_passed_joins(&mut self) {
        let passed = std::mem::take(&mut self.meters.joins.passed);
        if !passed.is_empty() {
            self.effects.posts.insert(0, Post::Joined(passed));
        }
    }

    fn ends(&self) -> Option<&'a Ends> {
        if let Wait::Over(Wakeup::Ends(ends)) = &self.step.resident.wait {
            Some(ends)
        } else {
            None
        }
    }

    fn may_pass(&self, ends: &Ends) -> bool {
        let Joins { passed, passed_max } = &self.meters.joins;
        // An agent that joins one child again and again may be waiting for others to take steps.
        // Measuring the agent at each wait costs its whole state anyway, and no fuel pays for that.
        self.step.resident.terms.tracing != Tracing::Memory
            && passed.len() < ends.of_siblings.len().min(*passed_max)
            && self.machine.fuel_left() > 0
            && self.fuel_spent() < FUEL_MAX
            && self.meters.posted_bytes + self.transaction.written_bytes() < EFFECT_BYTES_MAX
            && self.effects.posts.len() < POSTS_MAX
            && self.effects.resident.boundaries.len() == self.first_depth
            && !self.effects.resident.is_out_of_credit()
    }

    fn siblings_of(&self, child: AgentId) -> Option<Siblings> {
        let parent = self.effects.resident.boundaries.last()?;
        let children = Some(parent.children).filter(|it| *it >= CHILDREN_MIN)?;
        let (last, image_bytes) =
            (self.ends().map(|it| it.number), self.step.resident.form.bytes().len());
        let near = last.unwrap_or(0);
        let guesses = |by| [near + by, near.wrapping_sub(by), (children + 1).wrapping_sub(by)];
        let number = (1..=children.min(1 + (image_bytes / IMAGE_BYTES_PER_GUESS) as u64))
            .flat_map(guesses)
            .find(|it| (1..=children).contains(it) && parent.agent.child(*it) == child)?;
        let reach = |last| (REACH_FACTOR * number.abs_diff(last)).clamp(REACH_MIN, REACH_MAX);
        let is_miss = |it: &&Ends| {
            self.meters.joins.passed.len() < (it.of_siblings.len() / 4).clamp(1, USED_MIN)
        };
        let misses = self.ends().filter(is_miss).map_or(0, |it| it.misses.wrapping_add(1));
        // A parent that gains little, as with large values in no order, asks ever more seldom.
        let reach = last.filter(|_| misses.count_ones() <= 1).map_or(0, reach);
        Some(Siblings {
            number,
            misses,
            lowest: number.saturating_sub(reach).max(1),
            highest: (number + reach).min(children),
            bytes_max: (ASKED_BYTES_PER_IMAGE_BYTE * image_bytes as u64)
                .clamp(ASKED_BYTES_MIN, ASKED_BYTES_MAX),
        })
    }
}
