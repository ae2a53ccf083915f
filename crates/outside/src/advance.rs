//! Running agents' code between two statements, within the host's memory.
//!
//! A quick rehearsal runs on the driver's thread, and any other as a long step does. Both keep their machines while they wait for
//! the database. The connections limit the small ones. A large one needs as many bytes of an allowance, or one of a few *turns*.
//!
//! It never waits for those inside its transaction, because their holders may be waiting for its locks. It is rolled back, and
//! begins again once it has a turn. Only to get back the memory of its own turn does it wait there, since no holder keeps that for long.

use std::pin::pin;
use std::sync::Arc;

use futures_util::FutureExt;
use tokio::sync::{Semaphore, oneshot};
use waypoint_place::{Cue, Name, Rehearsal};

use crate::turns::{FirstTurn, Turn, Turns};

const SMALL_BYTES_MAX: usize = 16 << 20;

type Task = Box<dyn FnOnce() + Send>;

pub struct Advance {
    run: Arc<dyn Fn(&mut Rehearsal) -> Cue + Send + Sync>,
    spawn: Box<dyn Fn(Name, Task) + Send + Sync>,
    turns: Turns,
    waiting_kib: Arc<Semaphore>,
}

impl Advance {
    /// `run` calls [`Rehearsal::advance`], and keeps the agent's code from harming the host. `spawn` runs a tenant's task on
    /// a thread for long steps.
    pub fn new(
        run: impl Fn(&mut Rehearsal) -> Cue + Send + Sync + 'static,
        spawn: impl Fn(Name, Task) + Send + Sync + 'static,
        turns: usize,
        waiting_bytes_max: usize,
    ) -> Advance {
        Advance {
            run: Arc::new(run),
            spawn: Box::new(spawn),
            turns: Turns::new(turns),
            waiting_kib: Semaphore::new(waiting_bytes_max >> 10).into(),
        }
    }

    /// For a rehearsal that has not begun. It keeps the turn to its end.
    pub(crate) async fn give_turn(&self, rehearsal: &mut Rehearsal, first: &FirstTurn) {
        rehearsal.attachment = Some(Box::new(self.turns.take(first).await));
    }

    /// Awaits the database on the rehearsal's behalf.
    pub(crate) async fn await_database<T>(
        &self,
        rehearsal: &mut Rehearsal,
        work: impl Future<Output = T>,
    ) -> T {
        let mut work = pin!(work);
        if turn_of(rehearsal).is_some() {
            tokio::select! {
                biased;
                done = &mut work => return done,
                () = self.turns.demand() => free_memory(rehearsal),
            }
        }
        work.await
    }

    /// Gives [`Cue::TooLong`] if the rehearsal needs a turn. Fails only if the host has dropped the task.
    pub(crate) async fn next_cue(
        &self,
        mut rehearsal: Rehearsal,
        first: &FirstTurn,
    ) -> Result<(Cue, Rehearsal), oneshot::error::RecvError> {
        if rehearsal.is_quick() {
            return Ok(((self.run)(&mut rehearsal), rehearsal));
        }
        if let Some(Turn { memory: memory @ None, .. }) = turn_of(&mut rehearsal) {
            *memory = Some(self.turns.take_memory().await);
        }
        let has_turn = turn_of(&mut rehearsal).is_some();
        let tenant = rehearsal.owners_work().map(|(launch, _)| launch.tenant().into());
        let (run, turns, first, waiting_kib) =
            (self.run.clone(), self.turns.clone(), first.clone(), self.waiting_kib.clone());
        let (sender, advanced) = oneshot::channel();
        let task = move || {
            // The attempt has been withdrawn.
            if sender.is_closed() {
                return;
            }
            let mut cue = run(&mut rehearsal);
            if !has_turn && rehearsal.held_bytes() > SMALL_BYTES_MAX {
                let kib = u32::try_from(rehearsal.held_bytes() >> 10).unwrap_or(u32::MAX);
                rehearsal.attachment = None;
                if let Ok(room) = waiting_kib.try_acquire_many_owned(kib) {
                    rehearsal.attachment = Some(Box::new(room));
                } else if let Some(turn) = turns.take(&first).now_or_never() {
                    rehearsal.attachment = Some(Box::new(turn));
                } else {
                    rehearsal.free_machine();
                    cue = Cue::TooLong;
                }
            }
            let _ = sender.send((cue, rehearsal));
        };
        (self.spawn)(tenant.unwrap_or_default(), Box::new(task));
        advanced.await
    }
}

fn turn_of(rehearsal: &mut Rehearsal) -> Option<&mut Turn> {
    rehearsal.attachment.as_mut()?.downcast_mut()
}

/// If it has a turn.
pub(crate) fn free_memory(rehearsal: &mut Rehearsal) {
    if let Some(memory) = turn_of(rehearsal).and_then(|it| it.memory.take()) {
        rehearsal.free_machine();
        drop(memory);
    }
}
