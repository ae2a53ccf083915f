//! The gate: the one way in which a finished step gets into a record.
//!
//! A step changes nothing by itself, so the gate may discard it, and the step then runs again later. The
//! checks are the same for inline and long steps, and come in this order:
//!
//! | the step | what happens to it |
//! |---|---|
//! | is heavy, and its owner is resting | It is the first to run after the rest (`rest.rs`). |
//! | writes a locked row | It is blocked until a lock is released (`locks.rs`). |
//! | has read rows that have changed since | It runs again with a lock on them. |
//! | fails its agent because this host is small | It is blocked, while a larger host may take over. |
//! | adds to an outbox that is backed up | It is blocked until that drains. |
//! | does not fit | It is blocked until there is room (`room.rs`). |
//! | relies on a map that may be stale | It is blocked until the map is confirmed (`confirm.rs`). |

use std::time::Duration;

use super::blocked::Blocked;
use super::confirm::MapWait;
use crate::agent::resident::{Resident, Wait, Wakeup};
use crate::host::{Context, Output};
use crate::ids::ResidentId;
use crate::leader::Leader;
use crate::leader::fair::Tenant;
use crate::leader::locks::{Lock, LockWait};
use crate::leader::rest::HEAVY_ITEMS_MIN;
use crate::step::{Effects, MapUse, Reads};

/// A leader that finds itself too small for an agent's step waits this long for a larger one to take
/// over, before it fails the agent.
const LARGER_HOST_PATIENCE: Duration = Duration::from_secs(30);

/// A step that has reached its agent's next wait, or its end.
pub struct Finished<'a> {
    pub id: ResidentId,
    pub before: &'a Resident,
    pub effects: Effects,
    /// What a long step has read from its copy of the tables. Nothing can change under an inline step.
    pub reads: Option<Reads>,
}

/// Why an attempt at a step was not recorded.
pub enum Discarded {
    /// It did not finish inline.
    TooLong,
    /// It is heavy, and its owner is resting.
    Postponed,
    /// The rows that it has read, and now wants to lock, have changed.
    Conflict(Lock),
    Blocked(Blocked),
}

impl From<Blocked> for Discarded {
    fn from(reason: Blocked) -> Discarded {
        Discarded::Blocked(reason)
    }
}

impl Finished<'_> {
    fn is_long(&self) -> bool {
        self.reads.is_some()
    }

    fn is_heavy(&self) -> bool {
        let Effects { writes, posts, spawned, .. } = &self.effects;
        self.is_long() && writes.len() + posts.len() + spawned.len() >= HEAVY_ITEMS_MIN
    }

    fn tenant(&self) -> Tenant {
        Tenant::of(&self.before.terms.launch)
    }
}

impl Leader {
    /// Adds the step to the next record. If it may not be, pass the reason to `Leader::put_off`.
    pub(super) fn try_commit(
        &mut self,
        context: Context<'_>,
        step: Finished<'_>,
    ) -> Result<(), Discarded> {
        self.check(context, &step)?;
        self.draft.counters().long_steps += u64::from(step.is_long());
        if step.is_heavy() {
            self.draft.count_heavy(context.now, step.before.terms.launch.owner());
        }
        self.scheduler.note_step(step.id);
        self.locks.note_step(step.id, &mut self.blocked);
        self.shortage.note_step(step.id);
        self.record_step(context, step.id, step.effects);
        Ok(())
    }

    fn check(&self, context: Context<'_>, step: &Finished<'_>) -> Result<(), Discarded> {
        let Finished { id, before, ref effects, .. } = *step;
        let retry = self.scheduler.retries.get(&id);
        if step.is_heavy()
            && self.draft.rests.contains(step.tenant())
            && !self.scheduler.postponed.contains_key(&id)
        {
            return Err(Discarded::Postponed);
        }
        self.check_rows(step)?;
        if effects.needs_larger_host && context.has_other_nodes {
            let until = retry.and_then(|it| it.patient_until);
            let until = until.unwrap_or(context.now + LARGER_HOST_PATIENCE);
            if context.now < until {
                return Err(Blocked::LargerHost { until }.into());
            }
        }
        // A long step was asked this before it began, because it is too dear to discard for so little.
        if !effects.posts.is_empty() && !step.is_long() {
            let may_send = effects.posts.iter().any(|post| post.receiver().is_some());
            self.check_outbox(context, before, may_send)?;
        }
        if !effects.only_stops
            && let Some(obstacle) = self.lack_for_step(context, id, before, effects)
        {
            return Err(Blocked::Room(obstacle).into());
        }
        if effects.map_use > retry.map_or(MapUse::None, |it| it.confirmed)
            && let Some(wait) = MapWait::new(context.now, context.map_freshness, effects.map_use)
        {
            return Err(Blocked::Map(wait).into());
        }
        Ok(())
    }

    fn check_rows(&self, step: &Finished<'_>) -> Result<(), Discarded> {
        let (id, writes) = (step.id, &step.effects.writes);
        let lock_on = |reads: &Reads| Lock::new(id, step.tenant(), reads.footprint());
        if let Some(write) = self.locks.first_forbidden(id, &step.before.terms.launch, writes) {
            let wait = match &step.reads {
                Some(reads) => LockWait::Long(lock_on(reads)),
                None => LockWait::Inline { table: write.table.clone(), key: write.key.clone() },
            };
            return Err(Blocked::Locked(wait).into());
        }
        let Some(reads) = &step.reads else { return Ok(()) };
        let precedes_writers = writes.is_empty() && self.locks.has_lapsed(id);
        if !precedes_writers && !reads.still_hold(self.draft.tables()) {
            return Err(Discarded::Conflict(lock_on(reads)));
        }
        Ok(())
    }

    pub(super) fn check_outbox(
        &self,
        context: Context<'_>,
        resident: &Resident,
        may_send: bool,
    ) -> Result<(), Blocked> {
        let (home, owner) = (resident.terms.home, resident.terms.launch.owner());
        // Letters to a lost home drain only after the loss recovery, which waits for stranded agents.
        // Blocking a stranded agent would therefore deadlock.
        let is_stranded = resident.wait == Wait::Over(Wakeup::Stranded);
        let outbox = &self.draft.state().outbox;
        let is_backed_up = match may_send {
            true => outbox.is_backed_up(home, owner),
            false => outbox.is_backed_up_without_messages(home, owner),
        };
        match !is_stranded && is_backed_up && !self.may_add_to_backlog(context, resident) {
            true => Err(Blocked::Outbox(home, owner.into())),
            false => Ok(()),
        }
    }

    /// Arranges for a discarded step to run again.
    pub(super) fn put_off(&mut self, context: Context<'_>, id: ResidentId, why: Discarded) {
        if !matches!(why, Discarded::Conflict(_)) {
            self.locks.release(id, &mut self.blocked);
        }
        let tenant = self.tenant_of(id);
        match why {
            Discarded::TooLong => self.scheduler.long.push(tenant, id),
            Discarded::Postponed => {
                self.scheduler.postponed.insert(id, tenant);
                self.scheduler.long.push_front(tenant, id);
            }
            Discarded::Conflict(lock) => {
                if self.locks.handle_conflict(lock, &mut self.blocked) {
                    self.start_long(context, id, false);
                }
            }
            Discarded::Blocked(reason) => {
                match &reason {
                    Blocked::Locked(wait) => self.locks.note_wait(wait),
                    Blocked::Map(_) => self.outputs.push_back(Output::ConfirmMap),
                    _ => {}
                }
                self.blocked.insert(context.now, id, reason);
            }
        }
    }
}
