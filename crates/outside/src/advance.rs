//! Running agents' code between two statements, within the host's memory.
//!
//! A quick rehearsal holds little, and runs on the driver's thread. Any other may use its agent's whole budget, so it needs one
//! of a few *turns*, and runs as a long step does. While it then waits for the database, it trades its turn for as many bytes
//! as its machine holds. If there are not so many, it keeps the turn.
//!
//! One that keeps a turn may wait for the lock of one that needs a turn. The lock timeout ends that.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use waypoint_place::{Cue, Name, Rehearsal};

type Task = Box<dyn FnOnce() + Send>;

pub struct Advance {
    run: Arc<dyn Fn(&mut Rehearsal) -> Cue + Send + Sync>,
    spawn: Box<dyn Fn(Name, Task) + Send + Sync>,
    turns: Arc<Semaphore>,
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
            turns: Semaphore::new(turns).into(),
            waiting_kib: Semaphore::new(waiting_bytes_max >> 10).into(),
        }
    }

    /// Fails only if the host has dropped the task.
    pub(crate) async fn next_cue(
        &self,
        mut rehearsal: Rehearsal,
    ) -> Result<(Cue, Rehearsal), oneshot::error::RecvError> {
        if rehearsal.is_quick() {
            return Ok(((self.run)(&mut rehearsal), rehearsal));
        }
        let held = rehearsal.attachment.as_ref().and_then(|it| it.downcast_ref());
        if !held.is_some_and(|it: &OwnedSemaphorePermit| Arc::ptr_eq(it.semaphore(), &self.turns)) {
            let turn = self.turns.clone().acquire_owned().await;
            rehearsal.attachment = Some(Box::new(turn.expect("the semaphore is never closed")));
        }
        let tenant = rehearsal.owners_work().map(|(launch, _)| launch.tenant().into());
        let (run, waiting_kib) = (self.run.clone(), self.waiting_kib.clone());
        let (sender, advanced) = oneshot::channel();
        let task = move || {
            // The attempt has been withdrawn.
            if sender.is_closed() {
                return;
            }
            let cue = run(&mut rehearsal);
            let kib = u32::try_from(rehearsal.held_bytes() >> 10).unwrap_or(u32::MAX);
            if let Ok(room) = waiting_kib.try_acquire_many_owned(kib) {
                rehearsal.attachment = Some(Box::new(room));
            }
            let _ = sender.send((cue, rehearsal));
        };
        (self.spawn)(tenant.unwrap_or_default(), Box::new(task));
        advanced.await
    }
}
